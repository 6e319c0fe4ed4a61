package votingsim

import (
	"fmt"
	"testing"
	"time"

	"holdout/internal/logpos"
	"holdout/internal/voting"
	"holdout/internal/voting/quorum"
)

const twoHistorySeeds = 40

// A fork is a run that goes on after three sites have been vouched for on old disks, behind a cut. No design keeps the
// promises then. What must still hold is that the histories are never mixed, that no site loses what it has
// committed, and that nobody serves once they have met.
type fork struct {
	*telling
	old, kept quorum.HostSet // the sides
	writes    uint64
	entries   map[logpos.Position]step
	committed [hostSlots]logpos.Position
}

// step is what every log must agree on, for one position.
type step struct {
	before logpos.Position
	data   string
}

func TestTwoHistories(t *testing.T) {
	runSeeds(t, func(seed uint64, options Options) (Outcome, error) {
		options.Porcupine = false
		f := &fork{telling: &telling{world: newWorld(seed, options)}, entries: map[logpos.Position]step{}}
		f.clients.idle = true
		return Outcome{}, f.play(f.script)
	}, twoHistorySeeds)
}

func (f *fork) script() {
	f.keepEntries = oneOf[logpos.Index](f.world, 0, 16)
	var backups [hostSlots]image
	backUp := func() { f.each(allSites, func(h *host) { backups[h.id] = h.disk.backup() }) }
	backUp() // from before the first election, disks skip no terms, and so both histories have the same
	f.startCluster()
	if f.dice.IntN(2) == 0 {
		backUp()
	}
	f.watch()
	f.shrinkTo(2, 3)
	f.old, f.kept = allSites&^f.up(), f.up()
	f.judge.dismissed = true
	f.cut(f.old, f.kept)
	f.each(f.old, func(h *host) {
		h.replaceDisk(backups[h.id])
		f.committed[h.id] = logpos.Position{}
		h.start()
	})
	f.write(f.old, "the old disks, once vouched for,", 1+f.dice.IntN(60))
	for range f.dice.IntN(4) {
		side := oneOf(f.world, f.old, f.kept)
		f.each(f.pick(side&allSites), (*host).restart)
		f.write(side, "a side", 1+f.dice.IntN(60))
	}
	f.write(f.kept, "the true side", 1+f.dice.IntN(60))

	// They meet a link at a time, and may not hear each other's probes at first.
	for range f.dice.IntN(6) {
		a, b := f.pick(f.old), f.pick(f.kept)
		if f.heal(a, b); f.dice.IntN(2) == 0 {
			f.lose(kindsByName["probes"], a|b, a|b)
		}
		f.offer(allSites, upTo(f.dice, 3*time.Second))
	}
	f.healNetwork()
	f.dropFilters()
	f.run(time.Second)
	if taken := f.offer(allSites, 10*time.Second); taken > 0 {
		f.fail(oneLeader, "%d writes are taken after the histories have met", taken)
	}

	// The remedy that status gives.
	f.each(f.old, (*host).kill)
	f.run(maxGap)
	f.each(f.kept&allSites, (*host).restart)
	f.write(f.kept, "the true side, left alone,", 1)
}

// offer has every site of a set take what writes it will, for a while.
func (f *fork) offer(sites quorum.HostSet, d time.Duration) (taken int) {
	for end := f.now + d; f.now < end; f.run(2 * voting.TickEvery) {
		f.each(sites&f.elected(), func(h *host) {
			h.input(func() {
				f.writes++
				if _, ok := h.site.propose(payload(f.writes, 0)); ok {
					taken++
				}
			})
		})
	}
	return taken
}

// write demands that a side takes so many writes. Its operator vouches for whoever asks.
func (f *fork) write(side quorum.HostSet, who string, count int) {
	for end := f.now + 3*maxGap; count > 0; count -= f.offer(side, 100*time.Millisecond) {
		if f.now > end {
			f.fail(resumes, "%s takes no writes", who)
		}
		f.each(side&f.old, func(h *host) { _ = h.process.VouchForDisk(h.site.node.Status(h.now()).Start) })
	}
	f.run(time.Second)
}

func (f *fork) watch() {
	f.each(allSites, f.inspect)
	f.after(voting.TickEvery/2, f.watch)
}

func (f *fork) inspect(h *host) {
	d := &h.disk
	before := d.state.Lineage.Marked(d.base)
	committed := before
	for _, e := range d.entries {
		at, entry := d.state.Lineage.Marked(positionOf(e)), step{before, string(e.Data)}
		if first, known := f.entries[at]; known && first != entry {
			f.fail(oneEntry, "%v has another entry at %#v, or another before it, than the first to have one", h, at)
		}
		if f.entries[at], before = entry, at; at.Index <= d.state.Commit {
			committed = at
		}
	}
	had, at := f.committed[h.id], committed
	for at.Index > had.Index && had.Index > 0 {
		at = f.entries[at].before
	}
	if had.Index > 0 && at != had {
		f.fail(durable, "%v had committed %s, and is now at %s, which does not go on from that", h, spelled(had), spelled(committed))
	}
	f.committed[h.id] = committed
}

func spelled(p logpos.Position) string { return fmt.Sprintf("%v, marked %x", p, uint64(p.Mark)) }
