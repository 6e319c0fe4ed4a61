package store

import (
	"errors"
	"runtime"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"holdout/internal/clock"
	"holdout/internal/cluster"
	"holdout/internal/voting"
)

const (
	// salvageBytesPerSecond gets through 200 GB in under four hours.
	salvageBytesPerSecond = 16 << 20
	tidyRestPerWork       = 2
	// duesPerBatch bounds the deletions from the due index that are held in memory.
	duesPerBatch = 8192
)

// tidy does what follows from a change of holdings, behind the readers' backs: it
// clears stale partitions, warms the cache for new ones, and compacts the archives.
// One goroutine does all three, so none can bring back what another has removed.
func (r *replica) tidy() {
	defer close(r.tidied)
	var warm cluster.PartitionSet
	warmers, warmersRest := min(maxWarmers, runtime.GOMAXPROCS(0)), 0
	for pause := time.Duration(0); clock.Sleep(r.closing, pause) && r.condemned() == nil; {
		h := r.holdings()
		// The window may have effects on a stale partition until Pebble has passed the drop.
		passed := voting.Index(r.committed.Load())
		if ripe := where(h.stale, func(p cluster.Partition) bool { return h.since[p] <= passed }); ripe.Len() > 0 {
			if warm = warm.Without(ripe); r.check(r.clear(ripe)) != nil {
				return
			}
		}
		// A rebuild warms each partition as it arrives. The site votes as soon as the last
		// has, and may have to lead at once, so the cache must not be empty then.
		if cold := h.readable(r.applied().Index).Without(warm); cold.Len() > 0 {
			r.warm(cold, h.held.Union(h.assigned).Len(), warmers, warmersRest)
			warm = warm.Union(cold)
		}
		if warm.Len() > 0 && !h.rebuilding {
			warmers, warmersRest = 1, 1 // what arrives later must not take the cores from the readers
		}
		r.warmed.Store(new(warm))
		read, err := r.compactArchives()
		if r.check(err) != nil {
			return
		}
		if pause = pollEvery; read > 0 {
			pause = time.Duration(read) * time.Second / salvageBytesPerSecond
		}
	}
}

// clear removes every trace of stale partitions, after which they may arrive again.
func (r *replica) clear(partitions cluster.PartitionSet) error {
	if !r.cacheUsers.outwait(r.closing.Done()) {
		return errClosing
	}
	r.cache.Forget(partitions, newStride(r.clock, tidyRestPerWork).pause)
	if err := r.seal(); err != nil { // so that no crash leaves them held, with a part gone
		return err
	}
	for p := range partitions.All() {
		if err := r.clearDues(p); err != nil {
			return err
		}
	}

	r.committing.Lock()
	defer r.committing.Unlock()
	b, filters := r.newBatch(0), *r.holdFilters.Load()
	for p := range partitions.All() {
		filters[p] = nil
		if err := r.deleteSpan(b, wholeSpan(p)); err != nil {
			return err
		}
	}
	r.holdFilters.Store(&filters)
	for _, archive := range r.archives.all {
		archive.Drop(partitions)
	}
	if err := r.commitLocked(b, true); err != nil {
		return err
	}
	r.deleted.Store(true)
	r.amend(func(h *holdings) { h.stale = h.stale.Without(partitions) })
	return nil
}

// clearDues deletes a partition's entries in the index of what is due. The sweep
// would too, but only once they are due, which may be years away.
func (r *replica) clearDues(p cluster.Partition) error {
	v, err := r.view(latest)
	if err != nil {
		return err
	}
	defer v.close()
	b := r.db.NewBatch()
	defer b.Close()
	var key []byte
	var failed error
	stride := newStride(r.clock, tidyRestPerWork)
	err = v.walk(partitionSpan(p), func(path []byte, found record) bool {
		if stride.step(); found.due != 0 {
			key = appendDueKey(key[:0], queueOf(path, found), found.due, path)
			_ = b.Delete(key, nil)
		}
		if b.Count() >= duesPerBatch {
			failed = b.Commit(pebble.NoSync)
			b.Reset()
		}
		return failed == nil && r.closing.Err() == nil
	})
	if err != nil || failed != nil {
		return errors.Join(err, failed)
	}
	return b.Commit(pebble.NoSync)
}

// compactArchives does one step of each archive's compaction, and returns how many bytes it has read.
func (r *replica) compactArchives() (sum int, err error) {
	for number := range datasets {
		read, err := r.compactArchive(number)
		if err != nil {
			return 0, err
		}
		sum += read
	}
	return sum, nil
}

func (r *replica) compactArchive(number int) (int, error) {
	archive := &r.archives.each[number]
	r.committing.Lock()
	needed := archive.NeedsCompaction(r.roomLeft)
	r.committing.Unlock()
	if !needed {
		return 0, nil
	}
	records, read, done, err := archive.Compact()
	if err != nil {
		return 0, err
	}
	r.committing.Lock()
	defer r.committing.Unlock()
	archive.milestones.forget()
	b := r.newBatch(0)
	b.archived[number] = records
	if err := r.commitLocked(b, false); err != nil {
		return 0, err
	}
	done()
	r.unsealed.Store(true)
	return read, nil
}
