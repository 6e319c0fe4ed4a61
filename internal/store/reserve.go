package store

import (
	"context"
	"slices"
	"time"

	"holdout/internal/clock"
	"holdout/internal/voting"
)

// A store is cramped, and writes are refused, long before its disk is full: see room.go. What is still
// free then is the reserve for its checkpoints and its redo log. Those stay small as long as they move on,
// because a cramped store makes a checkpoint at every flush, and drops the last when its neighbours have passed it.
//
// Deletions must always be able to free room, so the past is given up in two cases:
//   - The reserve itself is nearly used up, as when another program fills the disk.
//   - The past cannot move on, as when a neighbour is down, and it alone keeps the store cramped.
//
// journal/bug-no-common-position.md has the alternatives.

// Both are multiples of flushEvery.
const (
	// crampedFlushes is how long a disk may be short of room before the past goes.
	crampedFlushes = 3
	// stuckFlushes is how long the oldest checkpoint may stay. It covers a large store's flush and then its neighbour's.
	stuckFlushes = 18
)

// reserveWatch remembers when each reason to give up the past was last absent.
type reserveWatch struct {
	ampleAt  time.Duration // the disk was not short of room, or the past took none to speak of
	movingAt time.Duration // the store was not cramped, or its oldest checkpoint went
	oldest   voting.Index
}

// pastMustGo reports whether the room of the past is needed.
func (k *keeper) pastMustGo(w *reserveWatch, r *replica, cramped bool) bool {
	now, every := k.clock.Monotonic(), k.tuning.flushEvery
	if !cramped {
		w.ampleAt, w.movingAt = now, now
		return false
	}
	p := pastOf(r)
	if all := p.list(); len(all) > 0 && all[0].at.Index != w.oldest {
		w.oldest, w.movingAt = all[0].at.Index, now
	}
	taken := p.pastBytes()
	if !r.isDiskFull() && (!r.isShort(r.roomLeft()) || taken < leastFree) {
		w.ampleAt = now
	}
	stuck := now-w.movingAt > stuckFlushes*every
	return now-w.ampleAt > crampedFlushes*every || stuck && k.shelf.room()+taken >= int64(k.host.report().Headroom())
}

// pastBytes is the room that only the past takes: the redo log, and the files that the database has replaced.
func (p *past) pastBytes() (sum int64) {
	p.mu.Lock()
	for _, s := range p.segments {
		sum += s.bytes
	}
	p.mu.Unlock()
	counted := map[string]bool{}
	inUse, _ := p.files.List(p.of.shelf.current())
	for _, name := range inUse {
		counted[name] = true
	}
	for _, c := range p.list() {
		names, _ := p.files.List(p.path(c.name()))
		for _, name := range slices.DeleteFunc(names, func(name string) bool { return counted[name] }) {
			if info, err := p.files.Stat(p.path(c.name(), name)); err == nil {
				sum, counted[name] = sum+info.Size(), true
			}
		}
	}
	return sum
}

// awaitSmallerPast holds up a compaction while the past takes more room than is left. Checkpoints keep every
// table that the compaction replaces, so it would otherwise use up the reserve faster than they can move on.
// It reports false if it has waited in vain.
func (p *past) awaitSmallerPast(ctx context.Context) bool {
	r := p.of
	deadline := r.clock.Monotonic() + stuckFlushes*r.tuning.flushEvery
	for p.pastBytes() > max(r.roomLeft(), leastFree) {
		if r.clock.Monotonic() > deadline || !clock.Sleep(ctx, r.tuning.flushEvery/10) {
			return false
		}
	}
	return true
}
