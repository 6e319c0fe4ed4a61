package whole

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"time"

	"holdout/internal/lab/check"
	"holdout/internal/lab/load"
	"holdout/internal/lab/whole/simnet"
)

// HugeWrite has one follower's links become thin, a client send one huge write, and another site die.
var HugeWrite Plot = (*world).playHugeWrite

// playHugeWrite demands that sound links serve the write at once, and that thin ones neither stop writes nor cost their voter.
func (w *world) playHugeWrite() {
	kbits, values := oneOf(w.dice, 1200, 2000, 2000, 2000, 5000, 8000, 20_000), oneOf(w.dice, 1, 2, 4, 4, 4)
	scripted, delay := w.oneIn(4), upTo(w.dice, 5*time.Second)
	if scripted {
		values = 1 // it may make no more
	}
	w.run(lookEvery)
	w.demandService("its start")
	w.demandHealth()
	w.run(12 * time.Second) // the lead may yet move for speed
	w.calmSince.Store(int64(never))

	host := w.network.Attach(w.gateways[0].Entry + "/huge")
	client := check.NewClient(w.gateways[0], func(g load.Gateway) (net.Conn, error) { return host.Dial(context.Background(), g.Address) })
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
	if err := outcome(write("sound:")); err != nil {
		w.failWithStatus(Floods, "on sound links a huge write got %v", err)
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
		if w.notePause(pause); pause > check.ResumeWithin {
			w.failWithStatus(Resumes, "after %s, gateway %d went %.1f s without a write", what, i, pause.Seconds())
		}
	}
	err := outcome(done)
	// A successor sends a write that was still crossing from its start again, which can pass the lag bound of promise 1.
	if unseated && (!led || check.NoEffect(err)) {
		w.failWithStatus(Floods, "%s has cost a copy", what)
	}
	w.countIf("voters lost with the leader", unseated)
	w.countIf("huge writes that were served", err == nil)
	if w.countIf("huge writes that were refused", check.NoEffect(err)); check.NoEffect(err) {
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

// HugeWriteInherited has the leader die while a huge write has reached only one follower, whose links to the others are thin.
var HugeWriteInherited Plot = (*world).playHugeWriteInherited

func (w *world) playHugeWriteInherited() {
	w.run(lookEvery)
	w.demandService("its start")
	w.demandHealth()
	w.run(12 * time.Second) // the lead may yet move for speed
	w.calmSince.Store(int64(never))

	leader := w.leader.Name.Place()
	near := oneOf(w.dice, slices.DeleteFunc(w.livingSites(), func(site string) bool { return site == leader })...)
	limit := func(from, not string, bytesPerSecond int) func() {
		return w.network.Impose(simnet.Fault{BytesPerSecond: bytesPerSecond, Between: func(a, b string) bool {
			_, toSite := w.layout.Site(placeOf(b))
			return placeOf(a) == from && toSite && placeOf(b) != from && placeOf(b) != not
		}})
	}
	healLeaders, healNears := limit(leader, near, 1_000_000), limit(near, leader, oneOf(w.dice, 150_000, 250_000, 350_000))
	w.run(spacing)

	host := w.network.Attach(w.gateways[0].Entry + "/huge")
	client := check.NewClient(w.gateways[0], func(g load.Gateway) (net.Conn, error) { return host.Dial(context.Background(), g.Address) })
	value, done := strings.Repeat("x", 1_000_000), make(chan error, 1)
	go func() {
		_, err := client.Call("MSET", "huge:0", value, "huge:1", value, "huge:2", value, "huge:3", value)
		done <- err
	}()
	w.run(3500 * time.Millisecond)
	struck := w.now()
	w.inflict((*world).kill, w.at(leader))
	w.run(spacing)
	for i := range w.gateways {
		pause := w.tickets.longestPause(i, struck, w.now())
		if w.notePause(pause); pause > check.ResumeWithin {
			w.failWithStatus(Resumes, "after the loss of %s under a huge write that only %s had, gateway %d went %.1f s without a write", leader, near, i, pause.Seconds())
		}
	}
	w.await(time.Minute, func() bool { return len(done) > 0 })
	w.countIf("huge writes that were refused", check.NoEffect(<-done))
	healLeaders()
	healNears()
	w.recoverAll("the loss of " + leader)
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
