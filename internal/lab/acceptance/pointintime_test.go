package acceptance

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"holdout/internal/lab/demotest"
	"holdout/internal/lab/s3test"
	"holdout/internal/operator/admin"
	"holdout/internal/posting"
)

func TestAnyMomentIsRestoredAfterFaultsAndTheLossOfTheCluster(t *testing.T) {
	t.Parallel()
	server, key := s3test.Start(t), filepath.Join(t.TempDir(), "backup.key")
	location, recipient := server.URL("kestrel"), strings.TrimSpace(mustRun(t, "backup", "keygen", key))
	d := demotest.Start(t, "--no-delay", "--backup-to", location, "--recipient", recipient)
	sites := []string{"ash", "chi", "dal", "sea", "sjc"}
	d.AwaitVoters(sites...)
	clerks := startClerks(t, d)
	clerks.awaitMore()
	first := cursorIn(t, mustRun(t, "backup", "--dir", d.Dir))

	loseArchiver := func() {
		lost := d.AwaitStatus("a site to archive", func(s admin.Status) bool { return slices.Contains(sites, s.Backup.Archiver) }).Backup.Archiver
		d.AwaitVoters(sites...) // A stall may have left it as the only voter.
		sites = slices.DeleteFunc(sites, func(site string) bool { return site == lost })
		d.Fault("kill", lost)
		d.AwaitVoters(sites...)
		clerks.awaitMore()
	}
	loseArchiver()

	server.SetAway(true)
	d.AwaitStatus("the outage to be reported", func(s admin.Status) bool {
		return slices.ContainsFunc(s.Concerns, func(c admin.Concern) bool { return c.Runbook == "HoldoutBackupFailing" })
	})
	d.Fault("kill", sites[0])
	sites = sites[1:]
	d.AwaitVoters(sites...)
	clerks.awaitMore() // payments go on
	server.SetAway(false)

	// The site that a second snapshot is reading dies. The outage keeps that snapshot from ending first.
	second := demotest.Background(t, "backup", "--dir", d.Dir)
	var read []string
	demotest.Await(t, "the snapshot to begin", func() error {
		if read = findAll(`from the stores of (\w+)`, second.Output()); len(read) == 0 {
			return errors.New(second.Output())
		}
		return nil
	})
	server.SetAway(true)
	d.Fault("kill", read[0])
	server.SetAway(false)
	sites = slices.DeleteFunc(sites, func(site string) bool { return site == read[0] })
	if err := second.Wait(); err != nil {
		t.Fatal(second.Output())
	}
	t.Log(second.Output())
	d.AwaitVoters(sites...)
	loseArchiver()

	clerks.stop()
	feed := wholeFeed(t, d)
	last := parseCursor(t, feed[len(feed)-1].ID)
	status := d.AwaitStatus("the last site to archive everything", func(s admin.Status) bool {
		return s.Backup.Restorable.UnixMilli() > int64(last.Time) && strings.HasSuffix(mustRun(t, "backup", "list", location), " to "+last.String()+"\n")
	})
	if listed := mustRun(t, "backup", "list", location); status.Backup.Gap || strings.Contains(listed, "GAP") {
		t.Errorf("there is a gap: %+v\n%s", status.Backup, listed)
	}
	d.Stop(syscall.SIGTERM)
	for _, place := range d.Cluster().Places() {
		must(t, os.RemoveAll(filepath.Join(d.Dir, place)))
	}
	t.Log(mustRun(t, "backup", "verify", location, "--identity", key))

	for i, stores := range []string{"1", "3", "1"} {
		third := (last.Number - first.Number) / 3
		target := parseCursor(t, feed[first.Number+uint64(i)*third+third/8+rand.N(third*7/8)].ID)
		until := target.String()
		if i != 1 {
			until = time.UnixMilli(int64(target.Time)).Format(time.RFC3339Nano)
			for target != last && parseCursor(t, feed[target.Number].ID).Time == target.Time {
				target.Number++
			}
		}
		restored := demotest.Start(t, "--no-delay", "--stores", stores, "--restore", location, "--identity", key, "--until", until)
		// An entry of the log is restored whole or not at all, and has at most one posting of each clerk.
		reached := cursorIn(t, restored.Output())
		if reached.Number > target.Number || reached.Number+clerkCount < target.Number || i == 1 && strings.Contains(restored.Output(), "EARLIER") != (reached != target) {
			t.Errorf("--until %s is at posting %v, but the restore says:\n%s", until, target, restored.Output())
		}
		t.Logf("--until %s reaches %v", until, reached)
		clerks.checkRestored(restored, feed[:reached.Number])
		restored.Stop(syscall.SIGTERM)
	}
}

func parseCursor(t *testing.T, text string) posting.Cursor {
	t.Helper()
	cursor, ok := posting.ParseCursor([]byte(text), 0)
	if !ok {
		t.Fatalf("%q is no cursor", text)
	}
	return cursor
}

func cursorIn(t *testing.T, output string) posting.Cursor {
	t.Helper()
	return parseCursor(t, strings.Join(findAll(`up to the cursor (\d+-\d+)`, output), " "))
}

func wholeFeed(t *testing.T, d *demotest.Demo) (feed []redis.XMessage) {
	client := d.Client("nyc")
	demotest.Await(t, "the feed", func() error {
		for from := "-"; ; {
			if len(feed) > 0 {
				from = "(" + feed[len(feed)-1].ID
			}
			page, err := client.XRangeN(t.Context(), "postings", from, "+", 1000).Result()
			if feed = append(feed, page...); err != nil || len(page) == 0 {
				return err
			}
		}
	})
	return feed
}

const (
	clerkCount = 4
	// A clerk ends each hold, and deletes each key, this many steps after it made it.
	clerkMemory = 202
)

// A clerk works on two accounts and some keys of its own, one step at a time. Each step makes exactly one
// posting. So the clerk's record says what the state is after any number of steps, without asking the cluster.
type clerk struct {
	name    string
	replies []any // to the money command of each step that was acknowledged
	steps   atomic.Int64
}

// step returns the money command of a step.
func (c *clerk) step(n int) []any {
	switch hold := n - clerkMemory; {
	case n%4 == 0:
		return []any{"HOLD", c.id(n), c.name + "-payer", c.name + "-payee", n%97 + 1, "REF", c.name}
	case hold >= 0 && hold%4 == 0:
		return []any{[]string{"CAPTURE", "RELEASE"}[hold/4%2], c.id(hold)}
	}
	return []any{"TRANSFER", c.id(n), c.name + "-payer", c.name + "-payee", n%97 + 1}
}

func (c *clerk) id(n int) string { return fmt.Sprint(c.name, "-", n) }

// after returns the balances of the payer and the payee, and the state of each id, after some steps.
func (c *clerk) after(steps int) (balances string, states map[string]string) {
	available, held, paid := 1_000_000_000, 0, 0
	states = map[string]string{}
	for n := range steps {
		command, amount, ofHold := c.step(n), n%97+1, (n-clerkMemory)%97+1
		switch id := command[1].(string); command[0] {
		case "TRANSFER":
			available, paid, states[id] = available-amount, paid+amount, "posted"
		case "HOLD":
			available, held, states[id] = available-amount, held+amount, "held"
		case "CAPTURE":
			held, paid, states[id] = held-ofHold, paid+ofHold, "captured"
		case "RELEASE":
			held, available, states[id] = held-ofHold, available+ofHold, "released"
		}
	}
	return fmt.Sprintf("[[%d %d] [%d 0]]", available, held, paid), states
}

type clerks struct {
	t       *testing.T
	all     []*clerk
	stopped atomic.Bool
	running sync.WaitGroup
}

func startClerks(t *testing.T, d *demotest.Demo) *clerks {
	office := &clerks{t: t}
	for i := range clerkCount {
		c, client := &clerk{name: fmt.Sprint("clerk", i)}, d.Client("nyc")
		expect(t, client, "OPEN "+c.name+"-payer 1000000000", 1)
		expect(t, client, "OPEN "+c.name+"-payee 0", 1)
		office.all = append(office.all, c)
		office.running.Go(func() {
			for n := 0; !office.stopped.Load() && t.Context().Err() == nil; time.Sleep(10 * time.Millisecond) {
				transaction := client.TxPipeline()
				money := transaction.Do(t.Context(), c.step(n)...)
				transaction.Do(t.Context(), "MSET", c.name, n+1, c.id(n), n)
				transaction.Do(t.Context(), "DEL", c.id(n-clerkMemory))
				if _, err := transaction.Exec(t.Context()); err == nil { // otherwise the step is sent again
					c.replies, n = append(c.replies, money.Val()), int(c.steps.Add(1))
				}
			}
		})
	}
	t.Cleanup(office.stop)
	return office
}

func (o *clerks) stop() {
	o.stopped.Store(true)
	o.running.Wait()
}

// awaitMore waits until every clerk has made some more steps.
func (o *clerks) awaitMore() {
	var want []int64
	for _, c := range o.all {
		want = append(want, c.steps.Load()+50)
	}
	demotest.Await(o.t, "more payments", func() error {
		for i, c := range o.all {
			if c.steps.Load() < want[i] {
				return fmt.Errorf("%s has made %d steps", c.name, c.steps.Load())
			}
		}
		return nil
	})
}

// checkRestored compares a cluster with what the clerks had done by the end of some postings.
func (o *clerks) checkRestored(d *demotest.Demo, postings []redis.XMessage) {
	t, client := o.t, d.Client("nyc")
	if feed := wholeFeed(t, d); !reflect.DeepEqual(feed, postings) {
		t.Fatalf("the restored feed has %d postings, and differs from the first %d of the old one", len(feed), len(postings))
	}
	d.AwaitStatus("expiry to be paused", func(s admin.Status) bool { return s.ExpiryPaused })
	for _, c := range o.all {
		var cursors, ofHolds []string
		for _, p := range postings {
			if p.Values["from"] == c.name+"-payer" {
				cursors = append(cursors, p.ID)
			}
			if p.Values["from"] == c.name+"-payer" && p.Values["kind"] != "transfer" {
				ofHolds = append(ofHolds, p.ID)
			}
		}
		steps := len(cursors)
		balances, states := c.after(steps)
		want := map[string]string{
			fmt.Sprintf("BALANCE %s-payer %[1]s-payee", c.name): balances,
			"GET " + c.name: fmt.Sprint(steps),
		}
		for n := range len(c.replies) + 1 {
			want["LOOKUP "+c.id(n)] = states[c.id(n)]
			if want["GET "+c.id(n)] = ""; n < steps && n+clerkMemory >= steps {
				want["GET "+c.id(n)] = fmt.Sprint(n)
			}
			if command := c.step(n); n < min(steps, len(c.replies)) && command[0] == "TRANSFER" { // a repeat gets its first outcome
				want[fmt.Sprintln(command...)] = fmt.Sprint(c.replies[n])
			}
		}
		expectAll(t, client, want)
		demotest.Await(t, "the statement", func() error {
			statement, err := client.Do(t.Context(), "STATEMENT", c.name+"-payer", "COUNT", min(steps, 1000)).Result()
			if got := findAll(`\b(\d{13}-\d+)`, fmt.Sprint(statement)); err == nil && !slices.Equal(got, slices.Sorted(slices.Values(cursors[max(0, steps-1000):]))) {
				t.Errorf("the statement of %s has %d postings, which are not its newest", c.name, len(got))
			}
			return err
		})
		demotest.Await(t, "the postings of the reference", func() error {
			found, err := client.Do(t.Context(), "FIND", c.name, "ASC", "COUNT", 10_000).Result()
			if got := findAll(`\b(\d{13}-\d+)`, fmt.Sprint(found)); err == nil && !slices.Equal(got, slices.Sorted(slices.Values(ofHolds))) {
				t.Errorf("FIND %s gives %d postings, and its holds have made %d", c.name, len(got), len(ofHolds))
			}
			return err
		})
	}
}

// expectAll sends commands whose order does not matter, and again any that the cluster has no answer to for now.
// A nil reply counts as empty, and that of a LOOKUP as its state.
func expectAll(t *testing.T, client *redis.Client, want map[string]string) {
	t.Helper()
	demotest.Await(t, "the replies", func() (last error) {
		pipeline, sent := client.Pipeline(), map[string]*redis.Cmd{}
		for command := range want {
			var args []any
			for word := range strings.FieldsSeq(command) {
				args = append(args, word)
			}
			sent[command] = pipeline.Do(t.Context(), args...)
		}
		_, _ = pipeline.Exec(t.Context()) // each command has its own error
		for command, reply := range sent {
			got, err := reply.Result()
			if errors.Is(err, redis.Nil) {
				got = ""
			} else if fields, ok := got.(map[any]any); ok {
				got = fields["state"]
			} else if err != nil {
				last = fmt.Errorf("%s: %w", command, err)
				continue
			}
			if fmt.Sprint(got) != want[command] {
				t.Fatalf("%s gave %q, want %q", command, fmt.Sprint(got), want[command])
			}
			delete(want, command)
		}
		return last
	})
}
