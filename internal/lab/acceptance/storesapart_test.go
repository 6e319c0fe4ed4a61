package acceptance

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"holdout/internal/api/storeapi"
	"holdout/internal/cluster"
	"holdout/internal/lab/demotest"
	"holdout/internal/lab/known"
	"holdout/internal/net/adminrpc"
	"holdout/internal/operator/admin"
)

// Holds expire after one store of chi has stopped, and before the other does. Then all else is lost.
// Each store has its own half of many an expiry, and neither can go back.
func TestStoresThatStandAnExpiryApartAreBackedUpAndRecovered(t *testing.T) {
	t.Parallel()
	const accounts, lifetime = 100, 10 * time.Second
	d := demotest.Start(t, "--no-delay")
	operate(t, d, "drain --yes chi", "is drained")
	client := d.Client("nyc")
	expect(t, client, "OPEN shop 0", 1)
	holding := client.Pipeline()
	for n := range accounts {
		holding.Do(t.Context(), "OPEN", fmt.Sprint("account-", n), 100)
		holding.Do(t.Context(), "HOLD", fmt.Sprint("brief-", n), fmt.Sprint("account-", n), "shop", 30, "EX", int(lifetime.Seconds()))
		holding.Do(t.Context(), "HOLD", fmt.Sprint("lasting-", n), fmt.Sprint("account-", n), "shop", 5, "EX", 3600)
	}
	_, err := holding.Exec(t.Context())
	must(t, err)
	stopWhenCurrent := func(name cluster.Process) {
		last := logStatus(t, d, d.AwaitStatus("a leader", func(s admin.Status) bool { return s.Writable }).Leader).Voting.Released
		demotest.Await(t, "the store to catch up", func() error {
			remains, err := storeapi.Survey.Call(t.Context(), adminrpc.NewClient(d.Cluster()), name, struct{}{})
			if err == nil && remains.At.Index < last.Index {
				err = fmt.Errorf("it is at index %d", remains.At.Index)
			}
			return err
		})
		d.Fault("stop", string(name))
		must(t, os.RemoveAll(filepath.Join(d.Process(name).Dir, "data", "past")))
	}
	awaitExpiry := func() {
		for n := range accounts {
			demotest.Await(t, "the brief holds to expire", func() error {
				if got, err := client.Do(t.Context(), "BALANCE", fmt.Sprint("account-", n)).Result(); fmt.Sprint(got) != "[[95 5]]" {
					return fmt.Errorf("account %d has %v (%v)", n, got, err)
				}
				return nil
			})
		}
	}
	stopWhenCurrent("chi/store-1")
	awaitExpiry()
	stopWhenCurrent("chi/store-0")
	d.AwaitVoters("ash", "dal", "sjc", "sea")
	killAtOnce(t, d, "ash", "dal", "sjc", "sea")
	d.Fault("kill chi/log")
	must(t, os.RemoveAll(d.Process("chi/log").Dir))
	d.Fault("start chi")
	awaitStores(t, d, "chi")

	saved := filepath.Join(t.TempDir(), "backup")
	mustRun(t, "backup", saved, "--leaderless", "--dir", d.Dir)
	output, err := demotest.Run(t, "backup", "verify", saved)
	must(t, err)
	var available, held int
	_, sums, _ := strings.Cut(output, "money ")
	if _, err := fmt.Sscanf(sums, "%d available and %d held", &available, &held); err != nil || available+held != accounts*100 || held <= accounts*5 || held >= accounts*35 {
		t.Fatalf("the backup should have all the money, and some of the brief holds, but: %s", output)
	}

	if forceRecoveryWithout(t, d, "ash,dal,sjc", "recover from chi", "Start the log or witness of sea.") == nil {
		t.Fatal("it went ahead, though sea was not named as destroyed")
	}
	must(t, forceRecoveryWithout(t, d, "ash,dal,sjc,sea", "recover from chi", "money moves between held and available"))
	mustRun(t, "resume-expiry", "--dir", d.Dir)
	client = d.Client("nyc")
	awaitExpiry()

	var seen error
	if feed := d.Do("XRANGE postings - +"); strings.Count(feed, "[kind expire ") != accounts {
		seen = fmt.Errorf("%d holds have expired, but the feed has %d such postings: %.100s", accounts, strings.Count(feed, "[kind expire "), feed)
	}
	known.Bug(t, "recovery-miscounts-expiries", "such postings", seen)
}
