package acceptance

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"holdout/internal/api/storeapi"
	"holdout/internal/cluster"
	"holdout/internal/lab/demotest"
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
	mustRun(t, "backup", saved, "--plain", "--leaderless", "--dir", d.Dir)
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
	// The recovered cluster and a restore of that backup have the same gap, behind the postings of the OPENs and HOLDs.
	expectGap := func() {
		client = d.Client("nyc")
		var before []redis.XMessage
		demotest.Await(t, "the feed", func() (err error) {
			before, err = client.XRange(t.Context(), "postings", "-", "+").Result()
			return err
		})
		if len(before) < 1+3*accounts {
			t.Fatalf("the feed begins with %d postings, want at least %d", len(before), 1+3*accounts)
		}
		var from, until int64
		refusal := d.Do("XREAD STREAMS postings " + before[len(before)-1].ID)
		if _, err := fmt.Sscanf(refusal, "FORKED the feed has a gap from the time %d until %d", &from, &until); err != nil {
			t.Fatalf("the feed goes on with %.100s", refusal)
		}
		expectBooks := func() {
			if report := mustRun(t, "audit", "--dir", d.Dir, "--work", filepath.Join(t.TempDir(), "work")); !strings.Contains(report, "The replay begins at") {
				t.Errorf("the audit does not name the gap: %s", report)
			}
			mustRun(t, "export", "balances", filepath.Join(t.TempDir(), "now.csv"), "--dir", d.Dir)
			expectRefusal(t, "the feed has a gap", "export", "postings", filepath.Join(t.TempDir(), "all.csv"), "--dir", d.Dir)
		}
		expectBooks()
		afterGap := make([]string, accounts)
		for n := range afterGap {
			afterGap[n] = strings.NewReplacer(" floor:0", "", " state:open", "").Replace(d.Do(fmt.Sprint("ACCOUNT account-", n)))
		}
		mustRun(t, "resume-expiry", "--dir", d.Dir)
		awaitExpiry()
		expectBooks()
		mustRun(t, "export", "balances", filepath.Join(t.TempDir(), "then.csv"), "--at", fmt.Sprint(until), "--dir", d.Dir)
		for n, want := range afterGap {
			account := fmt.Sprint("account-", n)
			expectPast(t, d, account, before[3*accounts].ID, "map[asset: available:65 held:35]")
			expectPast(t, d, account, until-1, "FORKED the feed has a gap")
			expectPast(t, d, account, until, want)
		}
		expectPast(t, d, "shop", until-1, "map[asset: available:0 held:0]")
		openAgain := (held - accounts*5) / 30
		if got := strings.Count(d.Do(fmt.Sprintf("XRANGE postings %d +", until)), "[kind expire "); got != openAgain {
			t.Errorf("%d holds have expired since the gap, but the feed has %d such postings", openAgain, got)
		}
		inStatements := 0
		for n := range accounts {
			statement := d.Do(fmt.Sprint("STATEMENT account-", n))
			if inStatements += strings.Count(statement, "[kind expire "); strings.Contains(statement, "[kind hold ") {
				t.Fatalf("a statement passes the gap: %s", statement)
			}
		}
		if inStatements != openAgain {
			t.Errorf("%d holds have expired since the gap, but the statements have %d such postings", openAgain, inStatements)
		}
	}
	expectGap()
	d.Stop(syscall.SIGTERM)
	d = demotest.Start(t, "--no-delay", "--stores=1", "--restore", saved)
	expectGap()
}
