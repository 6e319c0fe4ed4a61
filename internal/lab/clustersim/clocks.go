package clustersim

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"holdout/internal/clock"
	"holdout/internal/cluster"
	"holdout/internal/lab/oracle"
)

const (
	// clockTolerance is how early a key may end once some clock has erred: see internal/voting/ARGUMENT.md. Until then it is none.
	clockTolerance = 200 * time.Millisecond
	// learnWithin covers the time in which a leader learns of a change, and the grain of the looks.
	learnWithin = 2 * time.Second
)

// timekeeping knows when the log's time may rightly have been wrong. Only what no design can avoid excuses it.
type timekeeping struct {
	// wallsWere means that half the wall clocks in touch are behind or most are ahead, or were so when the log's last entry was made.
	wallsWere bool
	servedAt  time.Duration
	rightFor  time.Duration // a leader has served, and they have not been wrong

	// Any goroutine may read these. A lifetime that began before one of the times may end late, or early.
	lateBefore, earlyBefore atomic.Int64
	erred                   atomic.Bool
}

// mayEndEarly is by how much a key that began at some time may end early.
func (k *timekeeping) mayEndEarly(began time.Duration) time.Duration {
	switch {
	case k.unmeasurable(began):
		return never
	case k.erred.Load():
		return clockTolerance
	}
	return 0
}

// unmeasurable reports that wrong wall clocks may have measured an outage since some time. Nothing else excuses an early hold.
func (k *timekeeping) unmeasurable(since time.Duration) bool {
	return since < time.Duration(k.earlyBefore.Load())
}

func (k *timekeeping) mayEndLate(began time.Duration) bool {
	return began < time.Duration(k.lateBefore.Load())
}

// lookAtClocks is told for how long it has not looked, and whether a leader admits writes.
func (w *world) lookAtClocks(passed time.Duration, writable bool) {
	k, until := &w.timekeeping, int64(w.now()+learnWithin)
	wallsAre, fresh := false, false
	for _, n := range w.nodes {
		if writable && w.leader != nil && w.inTouch(w.leader, n) {
			n.seen.tiedAt = w.now()
		}
	}
	for _, log := range w.inRole(cluster.RoleLog) {
		if log == w.leader || !writable && log.Up() {
			// A tie goes to the earlier time, so half that are ahead excuse nothing.
			mostAhead := !w.halfInTouch(log, func(n *node) bool { return n.Clock.Ahead() <= 0 }) && w.halfInTouch(log, func(n *node) bool { return n.Clock.Ahead() > 0 })
			wallsAre = wallsAre || mostAhead || w.halfInTouch(log, func(n *node) bool { return n.Clock.Ahead() < 0 })
			fresh = fresh || w.halfInTouch(log, func(n *node) bool { return n.seen.tiedAt == 0 || n.seen.tiedAt < k.servedAt || n.Clock.Rate() != 1 })
			if w.halfInTouch(log, func(n *node) bool { return n.Clock.Rate() < 1 }) {
				w.countIf("runs in which half the clocks in touch were slow", k.lateBefore.Swap(until) == 0)
			}
		}
	}
	if writable {
		k.servedAt = w.now()
	}
	if k.rightFor += passed; wallsAre || !writable {
		k.rightFor = 0
	}
	if k.wallsWere = wallsAre || k.wallsWere && k.rightFor < learnWithin; k.wallsWere && fresh {
		// Half the clocks have not run through the vacancy, so only the time of day can tell its length.
		w.countIf("runs in which wrong wall clocks may have measured an outage", k.earlyBefore.Swap(until) == 0)
		k.lateBefore.Store(until)
	}
	if w.clocksErred || wallsAre {
		k.erred.Store(true)
	}
}

// halfInTouch reports whether half or more of the places that can tell a log the time have such a clock. One that has stopped has no vote.
func (w *world) halfInTouch(log *node, such func(*node) bool) bool {
	inTouch, counted, are := map[string]bool{}, map[string]bool{}, map[string]bool{}
	for _, n := range w.nodes {
		if w.inTouch(log, n) {
			if inTouch[n.Name.Place()] = true; n.Clock.Rate() > 0 {
				counted[n.Name.Place()] = true
				if such(n) {
					are[n.Name.Place()] = true
				}
			}
		}
	}
	return len(inTouch) > 1 && 2*len(are) >= len(counted)
}

func (w *world) inTouch(log, n *node) bool {
	return n == log || n.Name.Role() != cluster.RoleStore && n.Up() && !n.frozen &&
		w.network.Passes(string(n.Name), string(log.Name)) && w.network.Passes(string(log.Name), string(n.Name))
}

// playClocks does to the leader's clock, and then to all, what once ended holds early or kept them open.
// With an odd seed it first comes down to as few sites as still owe service.
func (w *world) playClocks() {
	w.run(lookEvery)
	w.demandService("its start")
	w.run(5 * time.Second)
	for _, log := range w.inRole(cluster.RoleLog)[1:] {
		if site := w.at(log.Name.Place()); w.seed%2 == 1 && w.owesService(w.standingWithout(site)) {
			w.inflict((*world).cutPower, site)
			w.run(spacing)
		}
	}
	upset := func(what string, lasting time.Duration, victims []*node, how func(*node)) {
		w.tracef("schedule", "FAULT: %s, %v", what, names(victims))
		w.clocksErred = true
		w.calmSince.Store(int64(w.now() + 3*time.Second))
		for _, n := range victims {
			how(n)
		}
		w.run(lasting)
	}
	mend := func(victims []*node) {
		setRight(victims)
		w.demandService("the repair of the clocks")
		w.run(2 * time.Second)
	}
	leader := []*node{w.awaitLeader()}
	disperse := w.crowd()
	w.run(500 * time.Millisecond)
	struck := w.now()
	upset("the leader's clock stops", 0, leader, func(n *node) { n.Clock.SetRate(0) })
	if w.members().Voters.Sites.Len() > 1 {
		w.calmSince.Store(int64(never))
		replaced := w.await(oracle.ResumeWithin, func() bool { return w.leader != nil && w.leader != leader[0] && w.leader.seen.log.Writable })
		if !replaced && w.members().Voters.Sites.Len() > 2 {
			w.failWithStatus(Resumes, "%s has not been replaced, though its clock stands still", leader[0].Name)
		}
		w.tracef("schedule", "replaced: %v, after %v", replaced, w.now()-struck)
		w.calmSince.Store(int64(w.now() + time.Second))
	}
	disperse()
	w.run(8 * time.Second)
	mend(leader)
	leader = []*node{w.awaitLeader()}
	others := w.members().Voters.Sites &^ w.hostsOf(leader)
	upset("the leader's clock races", 9*time.Second, leader, func(n *node) { n.Clock.SetRate(10) })
	if others&^w.members().Voters.Sites != 0 {
		w.failWithStatus(Resumes, "%s, whose clock races, has cost another site its seat", leader[0].Name)
	}
	mend(leader)
	leader = []*node{w.awaitLeader()}
	upset("the leader's clock leaps", 3*time.Second, leader, func(n *node) { n.Clock.Jump(14 * time.Second); n.Clock.SetWall(14 * time.Second) })
	mend(leader)
	for _, ahead := range []time.Duration{time.Hour, -time.Hour} {
		all := slices.Clone(w.nodes)
		upset("every clock is set, as the leader's leaps", 4*time.Second, all, func(n *node) {
			if n.Clock.SetWall(ahead); n == w.leader {
				n.Clock.Jump(time.Minute) // which costs an election
			}
		})
		mend(all)
	}
	w.calmSince.Store(int64(never))
	w.recoverAll("the last episode")
}

// awaitLeader is for a plot that strikes the leader. The lead may be on its way back to the best site, and then nobody has it.
func (w *world) awaitLeader() *node {
	if !w.await(oracle.ResumeWithin, func() bool { return w.leader != nil }) {
		w.failWithStatus(Resumes, "nobody has led for %v", oracle.ResumeWithin)
	}
	return w.leader
}

// crowd writes so steadily that entries leave no gap for an election.
func (w *world) crowd() (disperse func()) {
	ctx, disperse := context.WithCancel(context.Background())
	for range 32 {
		teller := w.newTeller(w.dialCrowd)
		go func() {
			for clock.Sleep(ctx, upTo(teller.dice, 20*time.Millisecond)) {
				_, _ = teller.call("SET", "crowd", "v") // only its entry matters
			}
		}()
	}
	return disperse
}
