package clustersim

import (
	"slices"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/lab/oracle"
)

const (
	// playFor is when the last episode may begin.
	playFor = 45 * time.Second
	// recoverWithin is for a cluster that could not serve, once all that can be repaired has been.
	recoverWithin = 30 * time.Second
	// healWithin covers the longest wait for a seat, and a rebuild.
	healWithin = 90 * time.Second
)

// play is a series of episodes. Each begins with a cluster that serves, though
// faults of earlier ones may still be in force, and ends with one that serves again.
func (w *world) play() {
	w.run(lookEvery)
	w.demandService("its start")
	w.disturbed = -spacing
	w.calmSince.Store(int64(w.now()))
	w.run(time.Second + upTo(w.dice, 2*time.Second))
	calm := w.oneIn(2)               // only failures that are far apart, so that they pile up
	if w.harms = harms; w.oneIn(2) { // a run with few kinds of fault meets each several times
		w.harms = append(someOf(w.dice, harms, 3), (*world).cutPower)
	}
	for w.now() < playFor {
		w.takeSnapshots()
		if w.oneIn(3) {
			w.doUpkeep()
		}
		switch n := w.dice.IntN(10); {
		case calm || n < 3:
			w.failOne()
		case n < 9:
			w.storm()
		default:
			w.blackout()
		}
	}
	w.recoverAll("the last episode")
	if w.oneIn(8) {
		w.demandHealth()
	}
}

func (w *world) takeSnapshots() {
	for _, n := range w.nodes {
		n.snapshots = append(n.snapshots, snapshot{n.Snapshot(), w.now()})
	}
}

// failOne is a failure that comes 15 s or more after the last. It is often never repaired.
func (w *world) failOne() {
	w.run(spacing - (w.now() - w.disturbed))
	var f *fault
	for f == nil {
		if whole, holed := w.votersByCopy(); len(whole) > 0 && len(holed) > 0 && w.oneIn(2) {
			f = w.inflict((*world).cutPower, w.at(oneOf(w.dice, whole...))) // the hardest case for a site with a store down
		} else if victims := w.victims(); victims[0].hampered == 0 || len(victims) > 1 {
			f = w.inflict(oneOf(w.dice, w.harms...), victims)
		}
	}
	before, filling := w.standingWithout(nil), w.aLogIsFilling()
	if !filling {
		w.considerDestroying(f, before)
	}
	struck, owed := w.now(), w.owesService(before)
	if f.otherEnd != nil {
		owed = owed && w.owesService(w.standingWithout(f.otherEnd))
	}

	if f.brief || w.oneIn(6) {
		w.run(upTo(w.dice, 2500*time.Millisecond))
		w.repair(f)
	}
	if !owed {
		w.run(upTo(w.dice, 2*spacing))
		w.recoverAll(f.String())
		return
	}
	if f.otherEnd == nil {
		w.calmSince.Store(int64(struck + oracle.ResumeWithin))
	}
	w.run(6*time.Second + upTo(w.dice, 4*time.Second) - (w.now() - struck))
	w.repairSome()
	w.run(spacing - (w.now() - struck))
	// A change that was under way may have come to light since.
	// One that can never commit shows only in a refusal, and may follow only from two failures at once.
	twoAtOnce := filling || w.hostsOf(f.victims).Len() > 1
	if w.hasQuorum(before) && !(twoAtOnce && w.someLogSays(unfinishedChange)) {
		w.demandNoPause(f, struck, before)
	} else {
		w.recoverAll(f.String())
	}
	if f.otherEnd != nil || !f.crashed && slices.ContainsFunc(f.victims, w.seated) {
		w.repair(f) // it has kept its seat, so the next failure would be a second one at once
		w.demandService(f.String())
	}
}

// considerDestroying makes the loss of a whole site, or of one store, final, if promise 1 allows for that.
func (w *world) considerDestroying(f *fault, s standing) {
	site := f.victims[0].Name.Place()
	_, isSite := w.layout.Site(site)
	wholeSite := isSite && len(f.victims) == len(w.at(site)) && !w.oneIn(4)
	oneStore := len(f.victims) == 1 && f.victims[0].Name.Role() == cluster.RoleStore && w.oneIn(4)
	if (wholeSite || oneStore) && f.crashed && !f.brief && w.hasQuorum(s) && w.sparesAVoter(site) && w.settled() {
		w.tracef("schedule", "DESTROYED, disks and all: %v", names(f.victims))
		w.countIf("sites destroyed", wholeSite)
		w.countIf("stores destroyed", !wholeSite)
		for _, n := range f.victims {
			n.destroyed = true
		}
	}
}

// settled reports whether no change of membership was under way at the last look.
func (w *world) settled() bool { return w.members().Outgoing.Sites == 0 }

// repairSome brings back some earlier victims that have no seat, so that the next failure may meet them on their way in.
func (w *world) repairSome() {
	for _, f := range slices.Clone(w.faults) {
		if w.oneIn(4) && !slices.ContainsFunc(f.victims, w.seated) && f.otherEnd == nil {
			w.repair(f)
		}
	}
}

// demandNoPause is promise 5, at each gateway that the failure spared.
func (w *world) demandNoPause(f *fault, since time.Duration, s standing) {
	for i, name := range w.served {
		if !slices.Contains(s.able, w.node(name)) || !w.layout.Has(name) {
			continue
		}
		pause := w.tickets.longestPause(i, since, w.now())
		w.count("checks that writes resume", 1)
		if w.notePause(pause); pause > oracle.ResumeWithin {
			w.failWithStatus(Resumes, "%s acknowledged no write for %.1f s after this fault at %.3f s: %v", name, pause.Seconds(), since.Seconds(), f)
		}
	}
}

// storm is several faults within seconds. The cluster may refuse until they are repaired, but must not be wrong.
// Then it must serve again, even if the faults of earlier episodes still stand.
func (w *world) storm() {
	var standing []*fault
	w.look()
	wasSound := w.owesService(w.standingWithout(nil)) && len(w.where(func(n *node) bool { return n.hampered > 0 && w.seated(n) })) == 0
	disksLost := w.disksLost
	w.storming, w.lostSeats, w.lostLastSite = true, nil, false
	defer func() { w.storming = false }()
	for range 2 + w.dice.IntN(6) {
		h, victims := oneOf(w.dice, w.harms...), w.victims()
		if w.oneIn(4) {
			h, victims = oneOf(w.dice, (*world).isolate, (*world).isolate, (*world).cutPower), w.somePlaces(victims)
		}
		if f := w.inflict(h, victims); f != nil && f.brief {
			w.repair(f)
		} else if f != nil {
			standing = append(standing, f)
		}
		w.run(upTo(w.dice, oneOf(w.dice, 100*time.Millisecond, time.Second, 4*time.Second)))
		if len(standing) > 0 && w.oneIn(3) {
			w.repair(oneOf(w.dice, standing...))
		}
		if w.oneIn(8) {
			w.doUpkeep()
		}
	}
	w.run(upTo(w.dice, 5*time.Second))
	for _, f := range someOf(w.dice, standing, len(standing)) {
		w.repair(f)
		w.run(upTo(w.dice, time.Second))
	}
	if w.lostSeats != nil {
		w.recoverFromLostSeat()
	} else if wasSound && w.disksLost == disksLost && len(w.faults) > 0 {
		w.count("storms after which earlier faults still stand", 1)
		w.demandService("a storm")
	} else {
		w.recoverAll("a storm")
	}
}

// recoverFromLostSeat follows the limits, by which a lost disk and another fault within seconds can stop
// writes. Nothing wrong may be answered, and an operator's word must help wherever status asks for it.
func (w *world) recoverFromLostSeat() {
	w.repairAll()
	since := w.now()
	served := func() bool { return w.tickets.lastSent(0) >= since }
	if !w.await(oracle.ResumeWithin, served) && w.someLogSays(askingForVouch) && w.aSeatIsEmptied() {
		w.vouchForAll()
		since = w.now()
	}
	// Only the loss of a log's disk can leave a marker beyond every log.
	lostLog := slices.ContainsFunc(w.lostSeats, func(n *node) bool { return n.Name.Role() == cluster.RoleLog })
	if !w.await(since+recoverWithin-w.now(), served) && (lostLog && w.markerPassesAllVoters() || w.aSeatIsEmptied() && (w.someLogSays(unfinishedChange) || w.changeNeedsAnEmptiedSeat() || w.growthNeedsTheLastSite())) {
		w.count("runs that end early, since the site that was ahead lost its disk", 1)
		w.finish()
	}
	w.demandServiceSince(since, "a storm in which a disk was lost")
	w.recoverAll("a storm in which a disk was lost")
}

// somePlaces is the place of some nodes, and about half of the others.
func (w *world) somePlaces(with []*node) []*node {
	chosen := map[string]bool{with[0].Name.Place(): true}
	for _, n := range w.where(func(n *node) bool { return w.hostOf(n) != 0 }) {
		chosen[n.Name.Place()] = chosen[n.Name.Place()] || w.oneIn(3)
	}
	return w.where(func(n *node) bool { return chosen[n.Name.Place()] })
}

// blackout takes every site, or everything, often for longer than ids are remembered.
func (w *world) blackout() {
	entriesToo := w.oneIn(2)
	w.inflict((*world).cutPower, w.where(func(n *node) bool {
		_, atSite := w.layout.Site(n.Name.Place())
		return atSite || entriesToo
	}))
	w.count("blackouts", 1)
	w.run(upTo(w.dice, 3*w.settings.IDRetention))
	w.recoverAll("a blackout")
}

// repairAll repairs all that is not destroyed.
func (w *world) repairAll() {
	for len(w.faults) > 0 {
		w.repair(oneOf(w.dice, w.faults...))
	}
}

func (w *world) recoverAll(after string) {
	w.repairAll()
	w.demandService(after)
	w.calmSince.Store(int64(w.now() + oracle.ResumeWithin))
}

// demandService waits for a new write at each gateway that is able. Without one,
// what was acknowledged cannot be had: that is promise 1.
func (w *world) demandService(after string) { w.demandServiceSince(w.now(), after) }

func (w *world) demandServiceSince(since time.Duration, after string) {
	for i, name := range w.served {
		if w.node(name).hampered == 0 && !w.await(since+recoverWithin-w.now(), func() bool { return w.tickets.lastSent(i) >= since || !w.layout.Has(name) }) {
			if w.aLonerWentBack() {
				w.count("runs that end early, since a site that is a quorum by itself went back", 1)
				w.finish()
			}
			w.failWithStatus(Durable, "%s has acknowledged no write in the %v since the repairs after %s", name, recoverWithin, after)
		}
	}
}

// needsOperator reports whether a site has lost a store for good that no hot spare will replace in time.
func (w *world) needsOperator(site string) bool {
	lost, spares := false, 0
	for _, name := range w.layout.Stores(site) {
		if store, _ := w.layout.Store(name); w.node(name).destroyed {
			lost = true
		} else if !store.Draining {
			spares++
		}
	}
	return lost && (spares == 0 || w.settings.RebuildAfter > healWithin)
}

// demandHealth waits until every site that is left votes, with all its stores in service.
func (w *world) demandHealth() {
	var ailing []*node
	healthy := func() bool {
		ailing = w.where(func(n *node) bool {
			switch n.Name.Role() {
			case cluster.RoleLog:
				return !w.members().Voters.Sites.Has(w.hostOf(n)) && !w.standsBy(n) && !w.needsOperator(n.Name.Place())
			case cluster.RoleStore:
				return !n.seen.store.Serving || n.seen.store.Missing > 0
			}
			return false
		})
		return len(ailing) == 0
	}
	if w.count("checks that all heals", 1); !w.await(healWithin, healthy) {
		w.failWithStatus(Heals, "%v are not back in service %v after the last repair", names(ailing), healWithin)
	}
}
