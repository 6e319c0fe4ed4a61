package acceptance

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"holdout/internal/cluster"
	"holdout/internal/lab/demotest"
	"holdout/internal/operator/admin"
	"holdout/internal/storage/backupfile"
)

// One story, since each part needs what the one before has made.
func TestBackupRestoreAndScrub(t *testing.T) {
	t.Parallel()
	old := demotest.Start(t, "--no-delay")
	stepClocks(old, "30m") // so the restored cluster's clocks are behind its log
	client := old.Client("nyc")
	for n := range tellerAccounts {
		expect(t, client, fmt.Sprintf("OPEN account-%d %d", n, openingBalance), 1)
	}
	for _, step := range [][2]string{
		{"OPEN alice 100", "1"}, {"OPEN bob 0", "1"}, {"TRANSFER paid alice bob 30", "70"},
		{"HOLD expiring alice bob 20 EX 600", "50"}, {"HOLD open alice bob 5", "45"},
		{"OPEN account-idle 7", "1"}, {"SET lasting v", "OK"},
		{"SET brief v EX 600", "OK"}, {"SET empty-soon v", "OK"}, {"DEL empty-soon", "1"},
	} {
		expect(t, client, step[0], step[1])
	}
	expectError(t, client, "TRANSFER refused bob alice 31", "NOFUNDS")

	tellers := startTellers(t, client, "before")
	acknowledged := tellers.await(300)
	dir := filepath.Join(t.TempDir(), "backup")
	before := old.Status()
	if printed := mustRun(t, "backup", dir, "--plain", "--dir", old.Dir); strings.Contains(printed, "stores of "+before.Leader) && before.Leader != "" && old.Status().Term == before.Term {
		t.Errorf("the backup read the leader's site:\n%s", printed)
	}
	tellers.stop()
	expectRefusal(t, "not empty", "backup", dir, "--plain", "--dir", old.Dir)
	expectRefusal(t, "this very cluster", "restore", "chi/store-0", "--from", dir, "--cluster", filepath.Join(old.Dir, "cluster.toml"), "--dir", t.TempDir())
	old.Stop(syscall.SIGTERM)
	mustRun(t, "backup", "verify", dir)

	restored := demotest.New(t)
	refuseDamage(t, restored, dir)
	restored.Start("--no-delay", "--stores", "3", "--restore", dir)
	mustRun(t, "resume-expiry", "--dir", restored.Dir)
	checkRestored(t, restored, acknowledged)
	checkScrub(t, restored, dir)
}

func stepClocks(d *demotest.Demo, by string) {
	for _, place := range d.Cluster().Places() {
		d.Fault("clock", place, "--step="+by)
	}
	d.AwaitStatus("writes at nyc", func(s admin.Status) bool { return s.Entries["nyc"].Writable })
}

func expectError(t *testing.T, client *redis.Client, command, code string) {
	t.Helper()
	var args []any
	for word := range strings.FieldsSeq(command) {
		args = append(args, word)
	}
	if got, err := client.Do(t.Context(), args...).Result(); err == nil || !strings.HasPrefix(err.Error(), code) {
		t.Fatalf("%s gave %v, %v; want %s", command, got, err, code)
	}
}

func refuseDamage(t *testing.T, d *demotest.Demo, dir string) {
	b, err := backupfile.Open(dir)
	must(t, err)
	path := b.Path(cluster.PartitionOf(b.HashSecret, []byte("aalice")))
	whole, err := os.ReadFile(path)
	must(t, err)
	changed := bytes.Clone(whole)
	changed[bytes.Index(whole, []byte("aalice"))+len("aalice")+1] ^= 2 // her balance
	for why, content := range map[string][]byte{"cut short": whole[:len(whole)-1], "fails its checksum": changed} {
		must(t, os.WriteFile(path, content, 0o600))
		expectRefusal(t, why, "backup", "verify", dir)
		expectRefusal(t, why, d.Args("--stores", "1", "--restore", dir)...)
	}
	must(t, os.WriteFile(path, whole, 0o600))
}

func checkRestored(t *testing.T, d *demotest.Demo, acknowledged map[string]int64) {
	client := d.Client("nyc")
	expectMoneyConserved(t, client)
	lookups, repeats := client.Pipeline(), client.Pipeline()
	var first []int64
	for command, reply := range acknowledged {
		words := strings.Fields(command)
		lookups.Do(t.Context(), "LOOKUP", words[1])
		repeats.Do(t.Context(), words[0], words[1], words[2], words[3], words[4])
		first = append(first, reply)
	}
	_, err := lookups.Exec(t.Context()) // an unknown id is an error here
	must(t, err)
	replies, err := repeats.Exec(t.Context())
	must(t, err)
	for i, reply := range replies {
		if reply.(*redis.Cmd).Val() != first[i] {
			t.Fatalf("%v; its first outcome was %d", reply, first[i])
		}
	}
	expect(t, client, "TRANSFER paid alice bob 30", 70)
	expectError(t, client, "TRANSFER refused bob alice 31", "NOFUNDS")
	expect(t, client, "BALANCE alice bob", "[[45 25] [30 0]]")
	expect(t, client, "EXISTS empty-soon brief", 1)
	if left := client.TTL(t.Context(), "brief").Val(); left <= 0 || left > 600*time.Second {
		t.Errorf("a key of 600 s has %v left: the log's time has gone back", left)
	}

	// Setting the clocks moves no deadline, but an outage that no clock runs through is counted by them.
	places := d.Cluster().Places()
	killAtOnce(t, d, places...)
	for _, place := range places {
		d.Fault("clock", place, "--step=45m")
	}
	faultEach(d, "start", places...)
	demotest.Await(t, "the hold to expire", func() error {
		if got := fmt.Sprint(client.Do(t.Context(), "BALANCE", "alice").Val()); got != "[[65 5]]" {
			return errors.New(got)
		}
		return nil
	})
	expect(t, client, "CAPTURE open", 5)
}

const tellerAccounts, openingBalance = 40, 1_000_000

func expectMoneyConserved(t *testing.T, client *redis.Client) {
	t.Helper()
	args := []any{"BALANCE"}
	for n := range tellerAccounts {
		args = append(args, fmt.Sprint("account-", n))
	}
	balances, err := client.Do(t.Context(), args...).Slice()
	must(t, err)
	var sum int64
	for _, pair := range balances {
		sum += pair.([]any)[0].(int64) + pair.([]any)[1].(int64)
	}
	if sum != tellerAccounts*openingBalance {
		t.Fatalf("the accounts add up to %d, not %d", sum, tellerAccounts*openingBalance)
	}
}

// tellers make transfers and holds without a pause, and keep what was acknowledged.
type tellers struct {
	t       *testing.T
	stopped atomic.Bool
	running sync.WaitGroup
	replies sync.Map // by command
}

// startTellers fails the test on any error.
func startTellers(t *testing.T, client *redis.Client, prefix string) *tellers {
	return startTellersExcusing(t, client, prefix, func([]any, error) bool { return false })
}

// startTellersExcusing fails the test on any error that is not excused for its command.
func startTellersExcusing(t *testing.T, client *redis.Client, prefix string, excused func(args []any, err error) bool) *tellers {
	all := &tellers{t: t}
	t.Cleanup(all.stop)
	for teller := range 8 {
		all.running.Go(func() {
			for n := 0; !all.stopped.Load(); n++ {
				from := rand.IntN(tellerAccounts)
				args := []any{[]string{"TRANSFER", "TRANSFER", "HOLD"}[n%3], fmt.Sprint(prefix, teller, "-", n),
					fmt.Sprint("account-", from), fmt.Sprint("account-", (from+1+rand.IntN(tellerAccounts-1))%tellerAccounts), 1 + rand.IntN(99)}
				reply, err := client.Do(t.Context(), args...).Int64()
				if err != nil && excused(args, err) {
					continue
				} else if err != nil {
					t.Errorf("%v: %v", args, err)
					return
				}
				all.replies.Store(fmt.Sprintln(args...), reply)
			}
		})
	}
	return all
}

// await returns all that is acknowledged, once that is at least so much.
func (all *tellers) await(count int) map[string]int64 {
	replies := map[string]int64{}
	demotest.Await(all.t, "some load", func() error {
		for command, reply := range all.replies.Range {
			replies[command.(string)] = reply.(int64)
		}
		if len(replies) < count {
			return fmt.Errorf("%d writes", len(replies))
		}
		return nil
	})
	return replies
}

func (all *tellers) stop() {
	all.stopped.Store(true)
	all.running.Wait()
}
