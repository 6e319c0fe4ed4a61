package acceptance

import (
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"holdout/internal/lab/demotest"
	"holdout/internal/operator/admin"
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
	for _, site := range []string{"sea", "sjc", "dal", "ash"} {
		operate(t, d, "drain --yes "+site, "is drained")
	}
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

	operate(t, d, "drain --yes ash", "is drained")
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
