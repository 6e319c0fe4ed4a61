package votingsim

import (
	"fmt"
	"testing"

	"holdout/internal/voting/policy"
	"holdout/internal/voting/quorum"
)

// A leader says how many more sites can be lost. Here that many are lost.
func TestTheLeadersOutlookComesTrue(t *testing.T) {
	seeds := uint64(150)
	if testing.Short() {
		seeds = 20
	}
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(seed, Options{})
			if err := w.play(func() { w.tryOutlook(seed%3 == 0) }); err != nil {
				t.Error(err)
			}
		})
	}
}

// tryOutlook loses all that the outlook allows, and demands writes. With whole
// links the outlook is exact too, so the rest of its downfall must stop them.
func (w *world) tryOutlook(cuts bool) {
	w.startCluster()
	w.ail(cuts)
	if w.serving() == 0 {
		return
	}
	covers := func(sites quorum.HostSet) bool { return sites&^w.holed() != 0 }
	downfall := policy.Downfall(w.hosts[listed(w.serving())[0]].site.node.Survey(), covers)
	w.tracef("the downfall is %v", downfall)
	exact := !cuts && w.oneIn(2)
	for i, victim := range downfall {
		last := i == len(downfall)-1
		switch {
		case last && !exact:
			return
		case !exact:
			victim = listed(w.pick(w.up() & allSites))[0]
		}
		w.hosts[victim].kill()
		w.run(spacing - maxGap/2)
		from := w.now
		w.run(maxGap / 2)
		if writable := w.clients.newestCall > from && covers(w.up()&allSites); writable == last {
			w.fail(expected, "the downfall was %v, but after loss %d, of %v, writable is %v", downfall, i+1, victim, writable)
		}
	}
}

// ail does a few kinds of lasting harm, and lets the cluster settle after each.
func (w *world) ail(cuts bool) {
	harms := []func(){
		func() { w.each(w.pick(w.up()&allWitnesses), (*host).kill) },
		func() { w.each(w.pick(w.up()&allWitnesses), (*host).kill) },
		func() { w.each(w.pick(w.up()&allSites&^w.leader()), (*host).kill) },
		func() { w.each(w.pick(w.up()&allSites&^w.leader()), (*host).killStore) },
	}
	if cuts {
		// The core judges an entry point's links by its witness, so those stay alive.
		cut := func() { w.cut(w.pick(w.up()&allSites), w.pick(w.up())) }
		harms = append(harms[2:], cut, cut, cut, cut)
	}
	for range w.dice.IntN(8) {
		oneOf(w, harms...)()
		w.run(spacing)
	}
}

func (w *world) holed() quorum.HostSet {
	return where(w.up()&allSites, func(h quorum.Host) bool { return w.hosts[h].site.stores.dead })
}
