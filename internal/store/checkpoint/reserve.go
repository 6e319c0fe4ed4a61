package checkpoint

import (
	"context"
	"slices"
	"time"

	"holdout/internal/clock"
	"holdout/internal/store/db"
	"holdout/internal/store/storedir"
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

// Both are multiples of FlushEvery.
const (
	// LowSpaceFlushes is how long a disk may be short of room before the past goes.
	LowSpaceFlushes = 3
	// StuckFlushes is how long the oldest checkpoint may stay. It covers a large store's flush and then its neighbour's.
	StuckFlushes = 18
)

// reserveWatch remembers when each reason to give up the past was last absent.
type reserveWatch struct {
	ampleAt  time.Duration // the disk was not short of room, or the past took none to speak of
	movingAt time.Duration // the store was not cramped, or its oldest checkpoint went
	oldest   voting.Index
}

// mustGiveUp reports whether the room of the past is needed.
func (k *Keeper) mustGiveUp(w *reserveWatch, d *db.DB, cramped bool) bool {
	now, every := k.Clock.Monotonic(), k.Tuning.FlushEvery
	if !cramped {
		w.ampleAt, w.movingAt = now, now
		return false
	}
	s := Of(d)
	if all := s.List(); len(all) > 0 && all[0].At.Index != w.oldest {
		w.oldest, w.movingAt = all[0].At.Index, now
	}
	taken := s.exclusiveBytes()
	if !d.IsDiskFull() && (!d.IsLowOnSpace(d.FreeSpace()) || taken < storedir.LeastFree) {
		w.ampleAt = now
	}
	stuck := now-w.movingAt > StuckFlushes*every
	return now-w.ampleAt > LowSpaceFlushes*every || stuck && k.Dir.FreeSpace()+taken >= int64(k.host.Report().Headroom())
}

// exclusiveBytes is the room that only the past takes: the redo log, and the files that the database has replaced.
func (set *Set) exclusiveBytes() (sum int64) {
	set.mu.Lock()
	for _, s := range set.redoFiles {
		sum += s.bytes
	}
	set.mu.Unlock()
	counted := map[string]bool{}
	inUse, _ := set.files.List(set.db.Dir.Current())
	for _, name := range inUse {
		counted[name] = true
	}
	for _, c := range set.List() {
		names, _ := set.files.List(set.Path(c.Name()))
		for _, name := range slices.DeleteFunc(names, func(name string) bool { return counted[name] }) {
			if info, err := set.files.Stat(set.Path(c.Name(), name)); err == nil {
				sum, counted[name] = sum+info.Size(), true
			}
		}
	}
	return sum
}

// AwaitSmaller holds up a compaction while the past takes more room than is left. Checkpoints keep every
// table that the compaction replaces, so it would otherwise use up the reserve faster than they can move on.
// It reports false if it has waited in vain.
func (s *Set) AwaitSmaller(ctx context.Context) bool {
	d := s.db
	deadline := d.Clock.Monotonic() + StuckFlushes*d.Tuning.FlushEvery
	for s.exclusiveBytes() > max(d.FreeSpace(), storedir.LeastFree) {
		if d.Clock.Monotonic() > deadline || !clock.Sleep(ctx, d.Tuning.FlushEvery/10) {
			return false
		}
	}
	return true
}
