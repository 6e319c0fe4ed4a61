package checkpoint

import (
	"cmp"
	"context"
	"holdout/internal/logpos"
	"slices"
	"time"

	"holdout/internal/api/storeapi"
	"holdout/internal/clock"
	"holdout/internal/cluster"
	"holdout/internal/store/db"
	"holdout/internal/store/storedir"
)

// Writes are refused long before a store's disk is full: see wire.Report.ShortOfSpace. What is still free then is the
// reserve for the checkpoints and the redo log. They stay small as long as they advance, because a store that is low
// on space makes a checkpoint at every flush, and drops the previous one when its neighbours have passed it.
//
// Deletions must be able to free space, so the checkpoints and the redo log are given up in two cases:
//   - The reserve itself is nearly used up, as when another program fills the disk.
//   - They cannot advance, as when a neighbour is down, and they are the only reason why writes are refused.
//
// While fewer than three sites vote they may have the cluster's only whole state. They then go only if the disk is full, or
// if they are stuck and take the last of the reserve, and never while a neighbour may stand before the store's last flush.
// Until it has room for a checkpoint again, the store then writes only what its neighbours have flushed.
//
// journal/bug-no-common-position.md has the alternatives.

// Both are multiples of FlushEvery.
const (
	// LowSpaceFlushes is how long a disk may be short of space before the checkpoints go.
	LowSpaceFlushes = 3
	// StuckFlushes is how long the oldest checkpoint may stay. It covers a large store's flush and then its neighbour's.
	StuckFlushes = 18
)

// reserveWatch remembers when each reason to give up the checkpoints was last absent.
type reserveWatch struct {
	ampleAt  time.Duration // the disk was not short of space, or the checkpoints took none to speak of
	movingAt time.Duration // the store was not low on space, or its oldest checkpoint went
	oldest   logpos.Index
}

// mustGiveUp reports whether the space of the set is needed.
func (k *Keeper) mustGiveUp(ctx context.Context, w *reserveWatch, d *db.DB, shortOfSpace bool) bool {
	now, every := k.Clock.Monotonic(), k.Tuning.FlushEvery
	if !shortOfSpace {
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
	scarce, stuck := now-w.ampleAt > LowSpaceFlushes*every, now-w.movingAt > StuckFlushes*every
	if s.indispensable.Load() {
		return scarce && (stuck || d.IsDiskFull()) && (s.outOfSpace.Load() || k.neighboursHavePassed(ctx, d))
	}
	return scarce || stuck && k.Dir.Room()+taken >= int64(k.host.Report().Headroom())
}

// neighboursHavePassed reports whether no recovery could need the store to go back before its last flush.
func (k *Keeper) neighboursHavePassed(ctx context.Context, d *db.DB) bool {
	return k.flushedByNeighbours(ctx, d) >= d.FlushedIndex()
}

// flushedByNeighbours is how far the site's other stores could come after a crash, with all the partitions that this one lacks.
// A neighbour that does not answer may stand anywhere, so that is zero unless the site is whole without it.
func (k *Keeper) flushedByNeighbours(ctx context.Context, d *db.DB) logpos.Index {
	lacking, through := cluster.AllPartitions().Without(d.DurablePartitions().Readable(d.FlushedIndex())), db.Latest
	var newest []storeapi.RecoverableRange
	for _, ranges := range k.host.NeighbourRanges(ctx) {
		newest = append(newest, ranges[len(ranges)-1])
	}
	slices.SortFunc(newest, func(a, b storeapi.RecoverableRange) int { return cmp.Compare(b.Through.Index, a.Through.Index) })
	for _, r := range newest {
		if lacking.Len() > 0 {
			lacking, through = lacking.Without(r.Partitions), r.Through.Index
		}
	}
	if lacking.Len() > 0 {
		return 0
	}
	return through
}

// stayBehindNeighbours keeps a store that has no room for a checkpoint from writing what its neighbours have not flushed.
// It could not go back to them, but they can go back to it.
func (k *Keeper) stayBehindNeighbours(ctx context.Context, d *db.DB) {
	s := Of(d)
	if !s.indispensable.Load() || d.Partitions().Rebuilding || len(s.List()) > 0 || !s.outOfSpace.Load() && d.FreeSpace() >= leastFreeForCheckpoint {
		d.WriteOnlyThrough(0)
	} else if through := k.flushedByNeighbours(ctx, d); through == db.Latest {
		d.WriteOnlyThrough(0)
	} else {
		d.WriteOnlyThrough(max(through, db.Genesis))
	}
}

// hasRoomToBegin reports whether a set that was given up should be kept again.
func (s *Set) hasRoomToBegin() bool {
	free := s.db.FreeSpace()
	return !s.db.IsLowOnSpace(free) || s.indispensable.Load() && free >= leastFreeForCheckpoint
}

// SetIndispensable takes the log's word on whether the set must be kept even if writes are refused for want of its room.
func (s *Set) SetIndispensable(is bool) { s.indispensable.Store(is) }

// exclusiveBytes is the space that only the set takes: the redo log, and the files that the database has replaced.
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

// AwaitSmaller delays a compaction while the set takes more space than is left. Checkpoints keep every table that the
// compaction replaces, so it would otherwise use up the reserve faster than they can advance. It reports false if it
// has waited in vain.
func (s *Set) AwaitSmaller(ctx context.Context) bool {
	d := s.db
	deadline := d.Clock.Monotonic() + StuckFlushes*d.Tuning.FlushEvery
	for s.exclusiveBytes() > max(d.FreeSpace(), storedir.LeastFree) {
		if d.Clock.Monotonic() > deadline && !s.indispensable.Load() || !clock.Sleep(ctx, d.Tuning.FlushEvery/10) {
			return false
		}
	}
	return true
}
