package acceptance

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/lab/demotest"
	"holdout/internal/operator/admin"
)

const disputedRefusal = "UNAVAILABLE the copies of this data disagree"

// refusalsIn excuses that refusal only for a payment whose id, payer or payee lies in one of the partitions.
func refusalsIn(d *demotest.Demo, disputed cluster.PartitionSet) func(args []any, err error) bool {
	secret := d.Cluster().HashSecret
	isDisputed := func(namespace byte, name any) bool {
		return disputed.Has(cluster.PartitionOf(secret, fmt.Append([]byte{namespace}, name)))
	}
	return func(args []any, err error) bool {
		return strings.HasPrefix(err.Error(), disputedRefusal) &&
			(isDisputed(engine.NamespaceID, args[1]) || isDisputed(engine.NamespaceAccount, args[2]) || isDisputed(engine.NamespaceAccount, args[3]))
	}
}

// Two sites are left, under load, and sea has a forged copy of a few partitions.
func TestADisputedPartitionIsRefusedUntilAnOperatorChooses(t *testing.T) {
	t.Parallel()
	d, planted := startWithForgedSite(t, "sea")
	client, secret := d.Client("nyc"), d.Cluster().HashSecret
	keyIn := func(disputed bool) string {
		for n := 0; ; n++ {
			if planted.Has(cluster.PartitionOf(secret, fmt.Append(nil, "k", n))) == disputed {
				return fmt.Sprint(n)
			}
		}
	}
	tellers := startTellersExcusing(t, client, "after", refusalsIn(d, planted))
	expectRefusal(t, "holdout scrub --trust", "scrub", "--dir", d.Dir)

	isRefused := func() {
		t.Helper()
		d.AwaitStatus("the way out", func(s admin.Status) bool {
			return s.Entries["nyc"].Writable && slices.ContainsFunc(s.Concerns, func(c admin.Concern) bool { return strings.Contains(c.Text, "holdout scrub --trust") })
		})
		for _, command := range []string{"TRANSFER paid alice bob 30", "SET " + keyIn(true) + " v", "BALANCE account-idle", "LOOKUP paid", "GET stowaway", "WATCH stowaway"} {
			expectError(t, client, command, disputedRefusal)
		}
		if keys, err := scanEverything(t, client); !strings.HasPrefix(fmt.Sprint(err), disputedRefusal) || slices.Contains(keys, "stowaway") {
			t.Errorf("a scan gave %v, %v", keys, err)
		}
		expect(t, client, "SET "+keyIn(false)+" v", "OK")
		pipeline := client.Pipeline()
		pipeline.Get(t.Context(), "stowaway")
		beside := pipeline.Get(t.Context(), keyIn(false))
		if pipeline.Exec(t.Context()); beside.Val() != "v" {
			t.Errorf("a read beside a refused one gave %v", beside)
		}
		expectRefusal(t, "disagree", "backup", filepath.Join(t.TempDir(), "b"), "--plain", "--dir", d.Dir)
	}
	isRefused()
	tellers.await(100)
	tellers.stop()

	places := []string{"chi", "sea", "nyc", "den", "lax"}
	killAtOnce(t, d, places...)
	faultEach(d, "start", places...)
	isRefused()

	// A site that returns empty gets no copy of the partitions, so it cannot pass for a third opinion.
	must(t, os.RemoveAll(d.Process("ash/store-0").Dir))
	d.Fault("start", "ash")
	time.Sleep(5 * time.Second)
	if d.Status().Sites["ash"].Whole {
		t.Error("a disputed partition was copied")
	}

	mustRun(t, "backup", filepath.Join(t.TempDir(), "evidence"), "--plain", "--dir", d.Dir, "--from", "sea", "--disputed")
	expectRefusal(t, "no site or store with a disputed copy", "scrub", "--dir", d.Dir, "--trust", "ash", "--yes")
	tellers = startTellersExcusing(t, client, "after-more", refusalsIn(d, planted))
	mustRun(t, "scrub", "--dir", d.Dir, "--trust", "chi", "--yes")
	demotest.Await(t, "the partitions to be served", func() error { return client.Do(t.Context(), "BALANCE", "account-idle").Err() })
	isRight := func() {
		t.Helper()
		expect(t, client, "BALANCE account-idle", "[[7 0]]")
		expect(t, client, "TRANSFER paid alice bob 30", 70)
		if keys, err := scanEverything(t, client); err != nil || slices.Contains(keys, "stowaway") || !slices.Contains(keys, "lasting") {
			t.Errorf("a scan gave %v, %v", keys, err)
		}
	}
	isRight()
	d.AwaitStatus("the repair of sea", func(s admin.Status) bool {
		for _, f := range s.Scrub.Findings {
			if slices.Contains(f.Stores, "sea/store-0") {
				return false
			}
		}
		return s.Writable && s.Scrub.Disputed == 0 && s.Sites["ash"].Whole && slices.Contains(s.Voters, "sea")
	})
	tellers.stop()
	mustRun(t, "drain", "chi", "--dir", d.Dir, "--yes")
	killAtOnce(t, d, "chi", "ash")
	isRight()
	expectMoneyConserved(t, client)
}

// startWithForgedSite gives a restored demo in which only chi and the victim run, and the partitions in which their copies differ.
func startWithForgedSite(t *testing.T, victim string) (*demotest.Demo, cluster.PartitionSet) {
	old, backup := demotest.Start(t, "--no-delay", "--stores", "1"), filepath.Join(t.TempDir(), "backup")
	client := old.Client("nyc")
	for n := range tellerAccounts {
		expect(t, client, fmt.Sprintf("OPEN account-%d %d", n, openingBalance), 1)
	}
	for _, command := range []string{"OPEN alice 100", "OPEN bob 0", "TRANSFER paid alice bob 30", "OPEN account-idle 7", "SET lasting v"} {
		old.Do(command)
	}
	mustRun(t, "backup", backup, "--plain", "--dir", old.Dir)
	old.Stop(syscall.SIGTERM)

	d := demotest.Start(t, "--no-delay", "--stores", "1", "--restore", backup)
	forged, planted := forge(t, backup)
	c, file := d.Cluster(), filepath.Join(t.TempDir(), "cluster.toml")
	c.RestoredFrom = forged.ID
	text, err := c.Marshal()
	store := cluster.StoreAt(victim, 0)
	dir := d.Process(store).Dir
	d.Fault("kill", string(store))
	must(t, errors.Join(err, os.WriteFile(file, text, 0o644), os.RemoveAll(dir)))
	mustRun(t, "restore", string(store), "--from", forged.Dir, "--cluster", file, "--dir", dir)
	must(t, os.Remove(filepath.Join(dir, "restored-from"))) // or the store would refuse to start
	d.Fault("start", string(store))
	mustRun(t, "safe-to-stop", "nyc/gateway", "--dir", d.Dir, "--wait", "80s")
	for _, site := range []string{"ash", "dal", "sjc"} {
		mustRun(t, "drain", site, "--dir", d.Dir, "--yes")
		d.Fault("kill", site)
	}
	return d, planted
}

func scanEverything(t *testing.T, client *redis.Client) (keys []string, err error) {
	for cursor := uint64(0); ; {
		page, next, err := client.Scan(t.Context(), cursor, "", 100).Result()
		if keys, cursor = append(keys, page...), next; err != nil || cursor == 0 {
			return keys, err
		}
	}
}
