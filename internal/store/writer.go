package store

import (
	"errors"
	"math/rand/v2"
	"time"

	"holdout/internal/clock"
	"holdout/internal/engine"
	"holdout/internal/voting"
)

const writerTick = 25 * time.Millisecond

// writeLayers moves retired layers into Pebble, and has Pebble flush by time;
// by size it flushes unasked. Each layer is one batch with its mark, and
// Pebble flushes batches in order, so a crash leaves the state of one position.
func (r *replica) writeLayers() {
	defer close(r.written)
	ticker := time.NewTicker(writerTick)
	defer ticker.Stop()
	lastFlush := r.clock.Monotonic() - rand.N(r.tuning.flushEvery) // so that stores which start together do not flush in step
	var nextCheck time.Duration
	var flush urgency
	for r.closing.Err() == nil && r.condemned() == nil {
		now := r.clock.Monotonic()
		if now >= nextCheck {
			flush, nextCheck = r.checkRoom(), now+measureEvery/2
		}
		if r.redo != nil && (r.diskFull.Load() || r.redo.isStarved()) {
			r.redo.closeSegment() // so that its room can be had
		}
		if r.diskFull.Load() {
			clock.Sleep(r.closing, writerTick)
			continue
		}
		wrote, err := r.writeOldest(now, false)
		if err == nil && (r.unsealed.Load() || r.saved.Load() != r.holdings()) {
			err = r.seal()
		}
		if err == nil {
			lastFlush, err = r.flushIfDue(now, lastFlush, flush)
		}
		if err == nil {
			err = r.renewHoldFilters()
		}
		if r.check(err) != nil {
			return
		}
		if wrote {
			r.fitBlockCache()
			nextCheck = now
		} else {
			select {
			case <-ticker.C:
			case <-r.crowded:
			case <-r.closing.Done():
			}
		}
	}
}

// save writes and flushes the whole window, once the writer has ended.
func (r *replica) save() error {
	for {
		wrote, err := r.writeOldest(0, true)
		if err != nil {
			return err
		}
		if !wrote {
			return errors.Join(r.seal(), r.db.Flush())
		}
	}
}

func (r *replica) writeOldest(now time.Duration, everything bool) (wrote bool, err error) {
	before, _ := r.window.reach()
	l := r.window.retire(now, everything)
	if l == nil {
		return false, nil
	}
	if r.redo != nil {
		if err := r.redo.logRedo(l); err != nil {
			return false, err
		}
	}
	b := r.newBatch(len(l.data) + l.largeBytes + 16*len(l.versions))
	arriving, deletes := r.holdings().arriving, false
	outcome := r.divert(b, l).outcome()
	for _, v := range l.prefetching(len(outcome), func(i int) *version { return outcome[i] }) {
		path, record := l.path(v), l.record(v)
		deletes = deletes || kindOfPath(path) == scannedKind && engine.IsDeletion(keyOfPath(path), record.value)
		if b.put(path, record); record.value == nil && arriving.Has(partitionOfPath(path)) {
			b.scratch = appendGrave(b.scratch[:0], path)
			b.set(b.scratch, nil)
		}
	}
	b.set(markKey, l.last().append(nil))
	b.extendLineage(before.Position, l)
	if err := r.commitLayer(b, l.last().Index); err != nil {
		return false, err
	}
	if deletes {
		r.deletionsUnflushed = true
		r.deleted.Store(true)
	}
	r.window.drop()
	signal(r.room)
	return true, nil
}

func (r *replica) commitLayer(b *batch, last voting.Index) error {
	r.committing.Lock()
	defer r.committing.Unlock()
	if err := r.commitLocked(b, true); err != nil {
		return err
	}
	r.committed.Store(uint64(last))
	for _, archive := range r.archives.all {
		archive.milestones.add(milestone{last, archive.End()})
	}
	return nil
}

// A redoLog is given each layer before Pebble is. Only one goroutine calls it at a time.
type redoLog interface {
	// logRedo makes the layer durable if it can. An error stops the store.
	logRedo(*layer) error
	// isStarved reports whether the redo log's room is needed for other things.
	isStarved() bool
	// closeSegment closes the open file, so that it can be deleted.
	closeSegment()
}

// attachedRedoLog returns what the database was opened with, or nil.
func (r *replica) attachedRedoLog() redoLog { return r.redo }
