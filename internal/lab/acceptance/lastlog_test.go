package acceptance

import (
	"errors"
	"fmt"
	"holdout/internal/logpos"
	"math/rand/v2"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"holdout/internal/api/storeapi"
	"holdout/internal/cluster"
	"holdout/internal/lab/demotest"
	"holdout/internal/net/adminrpc"
	"holdout/internal/operator/admin"
	"holdout/internal/store"
)

// The last site's log is lost twice: under load, and then for an old copy of itself, with a restart
// of its stores. Each time the operator does what status and "The last log is lost" say, and no more.
func TestTheLastSiteGoesOnFromItsStores(t *testing.T) {
	t.Parallel()
	d := demotest.Start(t, "--no-delay")
	client := d.Client("nyc")
	for n := range tellerAccounts {
		expect(t, client, fmt.Sprintf("OPEN account-%d %d", n, openingBalance), 1)
	}
	drainOnto(t, d, "chi", "sea", "sjc", "dal", "ash")
	faultEach(d, "kill", "sea", "sjc", "dal", "ash")
	expect(t, client, "SET only-at chi", "OK")
	dir := d.Process("chi/log").Dir
	followTheRunbook := func() {
		t.Helper()
		d.AwaitStatus("the remedy", func(s admin.Status) bool {
			return strings.Contains(s.Remedy, "`holdout recover` goes on from the stores")
		})
		awaitStores(t, d, "chi")
		must(t, forceRecovery(t, d, "recover from chi", "goes on from the stores", "has begun at chi"))
		d.AwaitStatus("the gateway to open again", func(s admin.Status) bool { return s.Entries["nyc"].Writable })
		client = d.Client("nyc")
		expectMoneyConserved(t, client)
		expect(t, client, "GET only-at", "chi")
	}

	var paying sync.WaitGroup
	var paid atomic.Int64
	var stopped atomic.Bool
	for teller := range 8 {
		paying.Go(func() {
			for n := 0; !stopped.Load(); n++ {
				from := rand.IntN(tellerAccounts)
				client.Do(t.Context(), []string{"TRANSFER", "HOLD"}[n%2], fmt.Sprint(teller, "-", n), fmt.Sprint("account-", from), fmt.Sprint("account-", (from+1)%tellerAccounts), 1)
				paid.Add(1)
			}
		})
	}
	d.AwaitStatus("some load", func(admin.Status) bool { return paid.Load() > 200 })
	d.Fault("kill chi/log")
	stopped.Store(true)
	client.Close()
	paying.Wait()
	must(t, os.RemoveAll(dir))
	faultEach(d, "start", "chi/log", "ash") // which has an older copy
	followTheRunbook()
	d.AwaitVoters("ash", "chi")
	mustRun(t, "scrub", "--dir", d.Dir)

	drainOnto(t, d, "chi", "ash")
	d.Fault("kill ash")
	d.Fault("pause chi/log")
	old := t.TempDir()
	must(t, os.CopyFS(old, os.DirFS(dir)))
	d.Fault("resume chi/log")
	expect(t, client, "OPEN alice 100", 1)
	expect(t, client, "OPEN bob 0", 1)
	expect(t, client, "TRANSFER late alice bob 30", 70)
	d.AwaitStatus("the stores to have that", func(s admin.Status) bool { return s.Writable && s.Sites["chi"].LagWrites == 0 })
	faultEach(d, "stop", "chi/store-0", "chi/store-1") // one after the other, while the log goes on
	d.Fault("kill chi/log")
	must(t, os.RemoveAll(dir))
	must(t, os.CopyFS(dir, os.DirFS(old)))
	d.Fault("start chi")
	followTheRunbook()
	expect(t, client, "TRANSFER late alice bob 30", 70)
	expect(t, client, "BALANCE alice bob", [][]int{{70, 0}, {30, 0}})
}

// The last site is killed under load, one store first, and its log's disk is gone. Its stores are left
// seconds apart. The operator does what "The last log is lost" says, and no more.
func TestTheLastSiteIsKilledUnderLoadAndLosesItsLog(t *testing.T) {
	t.Parallel()
	d := demotest.Start(t, "--no-delay")
	client := d.Client("nyc")
	for n := range tellerAccounts {
		expect(t, client, fmt.Sprintf("OPEN account-%d %d", n, openingBalance), 1)
	}
	drainOnto(t, d, "chi", "sea", "sjc", "dal", "ash")
	faultEach(d, "kill", "sea", "sjc", "dal", "ash")

	// One payer repeats each transfer until it is answered, so the log has them in their order.
	transfer := func(n int64) (from, to int64) { return n % tellerAccounts, (n + 1 + n%7) % tellerAccounts }
	var paid, repeats atomic.Int64 // a repeat may count as a write too
	var stopped atomic.Bool
	var paying sync.WaitGroup
	defer stopped.Store(true)
	paying.Go(func() {
		for !stopped.Load() {
			n := paid.Load()
			if from, to := transfer(n); client.Do(t.Context(), "TRANSFER", n, fmt.Sprint("account-", from), fmt.Sprint("account-", to), 1+n%100).Err() == nil {
				paid.Add(1)
			} else {
				repeats.Add(1)
			}
			time.Sleep(2 * time.Millisecond)
		}
	})
	d.AwaitStatus("some load", func(admin.Status) bool { return paid.Load() > 50 })
	storeStatus := func(i int) (status store.Status) {
		demotest.Await(t, "a store's status", func() error {
			return admin.Ask(t.Context(), adminrpc.NewClient(d.Cluster()), cluster.StoreAt("chi", i), &status)
		})
		return status
	}
	safe := paid.Load()
	var after logpos.Index
	d.AwaitStatus("the log to say how far that is", func(admin.Status) bool { after = logStatus(t, d, "chi").Voting.Last.Index; return after > 0 })
	d.AwaitStatus("a store to have flushed that", func(admin.Status) bool { return storeStatus(1).Flushed >= after })
	d.Fault("kill chi/store-1") // with its last seconds in memory, which the other then puts on its disk
	after = max(after, storeStatus(0).Applied.Index)
	d.AwaitStatus("the other to have flushed more", func(admin.Status) bool { return storeStatus(0).Flushed >= after })
	faultEach(d, "kill", "chi/store-0", "chi/log")
	stopped.Store(true)
	client.Close()
	paying.Wait()
	must(t, os.RemoveAll(d.Process("chi/log").Dir))

	d.Fault("start chi")
	d.AwaitStatus("the remedy", func(s admin.Status) bool {
		return strings.Contains(s.Remedy, "`holdout recover` goes on from the stores")
	})
	awaitStores(t, d, "chi")
	left := [2]store.Status{storeStatus(0), storeStatus(1)}
	var reached [2]uint64 // writes, by each store's disk
	for i := range reached {
		remains, err := storeapi.Survey.Call(t.Context(), adminrpc.NewClient(d.Cluster()), cluster.StoreAt("chi", i), struct{}{})
		must(t, err)
		for _, reach := range remains.Past {
			reached[i] = max(reached[i], reach.Through.Writes)
		}
	}
	words := []string{"goes on from the stores", "has begun at chi"}
	common := min(reached[0], reached[1])
	if apart := max(reached[0], reached[1]) - common; apart > 0 {
		words = append(words, fmt.Sprintf("the last %d writes. Those are dropped whole", apart))
	}
	must(t, forceRecovery(t, d, "recover from chi", words...))
	d.AwaitStatus("the gateway to open again", func(s admin.Status) bool { return s.Entries["nyc"].Writable })
	client = d.Client("nyc")
	expectMoneyConserved(t, client)

	// The ids that are known are the first so many, and the balances are what just those have made them.
	var kept, counted int64 = 0, int64(common) - tellerAccounts
	var moved [tellerAccounts]int64
	for n := range paid.Load() + 1 {
		err := client.Do(t.Context(), "LOOKUP", n).Err()
		if errors.Is(err, redis.Nil) {
			continue
		} else if must(t, err); n != kept {
			t.Fatalf("transfer %d is kept, and %d is not", n, kept)
		}
		from, to := transfer(n)
		kept, moved[from], moved[to] = kept+1, moved[from]-1-n%100, moved[to]+1+n%100
	}
	if t.Logf("%d of %d transfers are kept; the stores had %d and %d writes", kept, paid.Load(), left[0].Writes, left[1].Writes); kept < safe || kept > counted || kept < counted-repeats.Load() {
		t.Fatalf("both stores had flushed %d transfers, and reached %d writes", safe, common)
	}
	for n, amount := range moved {
		expect(t, client, fmt.Sprint("BALANCE account-", n), [][]int64{{openingBalance + amount, 0}})
	}
	expect(t, client, "SET afterwards 1", "OK")
}
