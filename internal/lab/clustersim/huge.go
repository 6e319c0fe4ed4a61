package clustersim

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"time"

	"holdout/internal/lab/load"
	"holdout/internal/lab/oracle"
	"holdout/internal/lab/simnet"
)

// HugeWrite has one follower's links fall to the minimum rate, a client send one huge write, and another site die.
var HugeWrite Plot = (*world).playHugeWrite

// playHugeWrite demands that the write is served if that rate allows it, and that it neither stops writes nor costs a voter.
func (w *world) playHugeWrite() {
	kbits, values := oneOf(w.dice, 1200, 2000, 2000, 2000, 5000, 8000, 20_000), oneOf(w.dice, 1, 2, 4, 4, 4)
	scripted, delay := w.oneIn(4), upTo(w.dice, 5*time.Second)
	if scripted {
		values = 1 // it may make no more
	}
	w.stateLinkRate(max(kbits, 2000) * 1000 / 8) // the cluster file takes no less
	w.demandService("its start")
	w.demandHealth()
	w.run(12 * time.Second) // the lead may yet move for speed
	w.calmSince.Store(int64(never))

	host := w.network.Attach(w.gateways[0].Entry + "/huge")
	client := oracle.NewClient(w.gateways[0], func(g load.Gateway) (net.Conn, error) { return host.Dial(context.Background(), g.Address) })
	write := func(key string) <-chan error {
		command, done := []any{"MSET"}, make(chan error, 1)
		if scripted { // nothing in it tells its size
			command = []any{"EVAL", `for _, k in ipairs(KEYS) do redis.call("SETRANGE", k, 999999, "x") end return "OK"`, values}
		}
		for v := range values {
			if command = append(command, fmt.Sprint(key, v)); !scripted {
				command = append(command, strings.Repeat("x", 1_000_000))
			}
		}
		go func() {
			reply, err := client.Call(command...)
			if w.tracef("huge", "%v, %v", reply, err); err == nil && reply != "OK" {
				w.fail(Floods, "a huge write got %v", reply)
			}
			done <- err
		}()
		return done
	}
	outcome := func(done <-chan error) error {
		w.await(time.Minute, func() bool { return len(done) > 0 })
		return <-done
	}
	fits := uint64(values)*1_000_000 < w.settings.Timing().Backlog()
	if err := outcome(write("sound:")); fits && err != nil || !fits && !oracle.NoEffect(err) {
		w.failWithStatus(Floods, "on ample links a huge write that fits (%v) got %v", fits, err)
	}
	w.run(6 * time.Second) // a host's huge writes are spaced out

	others := slices.DeleteFunc(w.livingSites(), func(site string) bool { return site == w.leader.Name.Place() })
	thin := oneOf(w.dice, others...)
	lost := oneOf(w.dice, slices.DeleteFunc(w.livingSites(), func(site string) bool { return site == thin })...)
	what := fmt.Sprintf("a write of %d MB (by script: %v), with %d kbit/s to %s of %d sites, and the loss of %s", values, scripted, kbits, thin, len(others)+1, lost)
	w.tracef("schedule", "%s", what)
	heal := w.limitSites(thin, kbits*1000/8)
	w.run(time.Second)
	sent, done := w.now(), write("thin:")
	w.run(delay)
	led := w.leader != nil && w.leader.Name.Place() == lost
	w.inflict((*world).kill, w.at(lost))
	var unseated bool
	w.await(spacing, func() bool {
		unseated = unseated || !w.members().Voters.Sites.Has(w.layout.HostOf(thin))
		return false
	})
	for i := range w.gateways {
		pause := w.tickets.longestPause(i, sent, w.now())
		if w.notePause(pause); pause > oracle.ResumeWithin {
			w.failWithStatus(Resumes, "after %s, gateway %d went %.1f s without a write", what, i, pause.Seconds())
		}
	}
	err := outcome(done)
	// A successor sends a write that was still crossing from its start again, which can pass the lag bound of promise 1.
	if unseated && (!led || oracle.NoEffect(err)) {
		w.failWithStatus(Floods, "%s has cost a copy", what)
	}
	w.countIf("voters lost with the leader", unseated)
	w.countIf("huge writes that were served", err == nil)
	if w.countIf("huge writes that were refused", oracle.NoEffect(err)); oracle.NoEffect(err) {
		exists := make(chan error, 1)
		go func() {
			if reply, err := client.Call("EXISTS", "thin:0"); err == nil && fmt.Sprint(reply) != "0" {
				w.fail(Linearizable, "%s was refused, and took effect", what)
			}
			exists <- nil
		}()
		_ = outcome(exists) // it has none
	}
	heal()
	w.recoverAll(what)
}

// stateLinkRate begins a plot. It starts every process again, with a minimum link rate in its cluster file.
func (w *world) stateLinkRate(bytesPerSecond int) {
	w.run(lookEvery)
	down := w.inflict((*world).kill, w.nodes)
	w.settings.MinLinkRate = uint64(bytesPerSecond)
	layout := *w.layout
	layout.Settings, w.layout = w.settings, &layout
	for _, n := range w.nodes {
		n.file = w.layout
	}
	w.repair(down)
	w.run(lookEvery)
}

// limitSites limits the links between one site and the others, or with no name, between all.
func (w *world) limitSites(thin string, bytesPerSecond int) (heal func()) {
	return w.network.Impose(simnet.Fault{BytesPerSecond: bytesPerSecond, Between: func(from, to string) bool {
		from, to = placeOf(from), placeOf(to)
		_, fromSite := w.layout.Site(from)
		_, toSite := w.layout.Site(to)
		return fromSite && toSite && from != to && (thin == "" || from == thin || to == thin)
	}})
}
