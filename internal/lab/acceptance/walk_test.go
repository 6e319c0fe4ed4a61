package acceptance

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"

	"holdout/internal/lab/demotest"
	"holdout/internal/lab/topology"
	"holdout/internal/operator/admin"
)

// bank moves money between two accounts, and knows what they must hold.
type bank struct {
	t         *testing.T
	demo      *demotest.Demo
	transfers int
}

const (
	opening = 1000
	amount  = 10
)

func openBank(t *testing.T, d *demotest.Demo) *bank {
	client := d.Client("nyc")
	expect(t, client, fmt.Sprint("OPEN alice ", opening), 1)
	expect(t, client, "OPEN bob 0", 1)
	return &bank{t: t, demo: d}
}

// move makes a transfer through each entry point, then checks.
func (b *bank) move() {
	b.t.Helper()
	for _, entry := range topology.Entries() {
		b.transfers++
		b.transfer(entry, b.transfers)
	}
	b.check()
}

// transfer has the same reply whether it is new or a repeat.
func (b *bank) transfer(entry string, n int) {
	b.t.Helper()
	expect(b.t, b.demo.Client(entry), fmt.Sprintf("TRANSFER payment-%d alice bob %d", n, amount), opening-n*amount)
}

// check repeats the first transfer, which must move nothing, and reads the balances everywhere.
func (b *bank) check() {
	b.t.Helper()
	b.transfer("den", 1)
	paid := b.transfers * amount
	for _, entry := range topology.Entries() {
		expect(b.t, b.demo.Client(entry), "BALANCE alice bob", [][]int{{opening - paid, 0}, {paid, 0}})
	}
}

// The walk that the demo suggests to a new user, losing the leader each time.
func TestFiveSitesToOneAndBack(t *testing.T) {
	t.Parallel()
	d := demotest.Start(t)
	changes := countChanges(t, d)
	b := openBank(t, d)
	b.move()

	alive, dead := topology.Sites(), []string{}
	for len(alive) > 1 {
		victim := d.AwaitVoters(alive...).Leader
		changes.willRemove(victim)
		d.Fault("kill", victim)
		alive, dead = slices.DeleteFunc(alive, func(site string) bool { return site == victim }), append(dead, victim)
		b.move() // at once: the client sees a pause, not an error
		status := d.AwaitVoters(alive...)
		if site := status.Sites[victim]; site.State != admin.Down || site.LagWrites == 0 {
			t.Fatalf("after killing %v:\n%v", dead, status)
		}
		changes.expect(len(dead))
		b.move()
	}

	for _, site := range dead {
		d.Fault("start", site)
	}
	d.AwaitVoters(topology.Sites()...)
	changes.expect(2 * len(dead))
	b.move()

	if code := d.Stop(syscall.SIGINT); code != 0 {
		t.Errorf("the demo's exit code was %d", code)
	}
	d.Start()
	b.check()
	b.move()
}

func TestDroppedSitesNeverTakeOver(t *testing.T) {
	t.Parallel()
	d := demotest.Start(t, "--no-delay", "--stores", "1")
	b := openBank(t, d)
	d.Fault("kill sea")
	d.AwaitVoters("ash", "chi", "dal", "sjc")
	d.Fault("kill sjc")
	d.AwaitVoters("ash", "chi", "dal")
	b.move()
	d.AwaitVoters("ash", "chi", "dal")
	d.Fault("kill dal")
	d.AwaitVoters("ash", "chi")
	b.move()

	// Three of five are a majority, and they all remember being voters.
	d.AwaitVoters("ash", "chi")
	killAtOnce(t, d, "ash", "chi")
	faultEach(d, "start", "dal", "sjc", "sea")
	if reply, err := d.Client("lax").Do(t.Context(), "BALANCE", "alice").Result(); err == nil || !strings.HasPrefix(err.Error(), "UNAVAILABLE") {
		t.Fatalf("the dropped sites answered %v, %v", reply, err)
	}
	d.AwaitStatus("the status to say that ash and chi are needed", func(s admin.Status) bool {
		if s.Writable || s.Leader != "" {
			t.Fatalf("the dropped sites have taken over:\n%v", s)
		}
		return slices.Equal(s.Voters, []string{"ash", "chi"}) && strings.Contains(s.Reason, "ash, chi") && s.Sites["dal"].State == admin.CatchingUp
	})

	d.Fault("start ash")
	d.Fault("start chi")
	d.AwaitStatus("writes", func(s admin.Status) bool { return s.Writable })
	b.move()
}
