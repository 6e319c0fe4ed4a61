package store

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"holdout/internal/codec"
	"holdout/internal/engine"
	"holdout/internal/store/ids"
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
	lastFlush := r.clock.Monotonic()
	for r.closing.Err() == nil && r.condemned() == nil {
		now := r.clock.Monotonic()
		wrote, err := r.writeOldest(now, false)
		if err == nil && (r.unsealed.Load() || r.saved.Load() != r.holdings()) {
			err = r.commitWithIDs(r.newBatch(0), true)
		}
		if err == nil {
			lastFlush, err = r.flushIfDue(now, lastFlush)
		}
		if err == nil {
			err = r.renewHoldFilters()
		}
		if r.check(err) != nil {
			return
		}
		if wrote {
			r.fitBlockCache()
		} else {
			select {
			case <-ticker.C:
			case <-r.crowded:
			case <-r.closing.Done():
			}
		}
	}
}

// flushIfDue learns how far Pebble has flushed, and asks for a flush if the
// last is too long ago. It returns the time of the last.
func (r *replica) flushIfDue(now, last time.Duration) (time.Duration, error) {
	if r.flushEnded.Swap(false) {
		err := r.noteFlush()
		m := r.db.Metrics()
		r.pacer.behind.Store(m.Levels[0].Sublevels >= hurryAtRuns)
		r.tableBytes.Store(uint64(m.Total().TablesSize))
		return now, err
	}
	if now-last < r.flushInterval() || !r.unflushed.Swap(false) {
		return last, nil
	}
	_, err := r.db.AsyncFlush()
	return now, err
}

// noteFlush reads what a crash would leave, and lets the archive delete what that leaves out.
func (r *replica) noteFlush() error {
	var m mark
	var h *holdings
	_, markErr := r.readDurable(markKey, func(in *codec.Reader) { m = readMark(in) })
	_, holdingsErr := r.readDurable(holdingsKey, func(in *codec.Reader) { h = readHoldings(in) })
	manifest, err := r.durableManifest()
	if err = errors.Join(markErr, holdingsErr, err); err != nil {
		return err
	}
	if h == nil {
		return damaged("the holdings are gone")
	}
	r.flushed.Store(uint64(m.Index))
	r.durable.Store(h)
	return r.settled.Durable(manifest)
}

// flushInterval is longer for a large database. Every flush brings the next
// compaction nearer, and that costs by the size of the database, not of the flush.
func (r *replica) flushInterval() time.Duration {
	const bytesPerStep, maxSteps = 32 << 20, 6
	h, durable := r.holdings(), r.durable.Load()
	// A partition's old store may drop it only once it is durable here.
	awaited := h.heldIn(durable).Intersect(durable.readable(r.flushedIndex())) != h.held || durable.rebuilding != h.rebuilding
	if r.hurry.Load() || awaited && h.arriving.Len() == 0 {
		return r.tuning.flushEvery / 10
	} else if awaited {
		return r.tuning.flushEvery
	}
	return r.tuning.flushEvery * time.Duration(min(1+r.tableBytes.Load()/bytesPerStep, maxSteps))
}

// save writes and flushes the whole window, once the writer has ended.
func (r *replica) save() error {
	for {
		wrote, err := r.writeOldest(0, true)
		if err != nil {
			return err
		}
		if !wrote {
			return errors.Join(r.commitWithIDs(r.newBatch(0), true), r.db.Flush())
		}
	}
}

func (r *replica) writeOldest(now time.Duration, everything bool) (wrote bool, err error) {
	l := r.window.retire(now, everything)
	if l == nil {
		return false, nil
	}
	b := r.newBatch(len(l.data) + 16*len(l.versions))
	arriving := r.holdings().arriving
	for _, v := range r.divertSettled(b, l).outcome() {
		path, record := l.path(v), l.record(v)
		if b.put(path, record); record.value == nil && arriving.Has(partitionOfPath(path)) {
			b.scratch = appendGrave(b.scratch[:0], path)
			b.set(b.scratch, nil)
		}
	}
	b.set(markKey, l.last().append(nil))
	if err := r.commitLayer(b, l.last().Index); err != nil {
		return false, err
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
	r.settled.milestones.add(milestone{last, r.settled.End()})
	return nil
}

// batch writes records together with their entries in the index of what is due.
// Pebble's batches fail only when indexed, and ours are not.
type batch struct {
	pebble  *pebble.Batch
	dues    []dueEntry
	settled []ids.Record // for commitWithIDs
	scratch []byte
}

type dueEntry struct {
	queue queue
	due   engine.Time
	path  []byte
}

func (r *replica) newBatch(bytes int) *batch { return &batch{pebble: r.db.NewBatchWithSize(bytes)} }

func (b *batch) set(key, value []byte) { _ = b.pebble.Set(key, value, nil) }

// put writes or deletes a record. The path must stay as it is until the commit.
// The index entry of the record it replaces is left for the sweep to find,
// since to delete it here we would have to read.
func (b *batch) put(path []byte, r record) {
	if r.value == nil {
		_ = b.pebble.Delete(path, nil)
		return
	}
	b.scratch = r.append(b.scratch[:0])
	b.set(path, b.scratch)
	if r.due != 0 {
		b.dues = append(b.dues, dueEntry{queueOf(path, r), r.due, path})
	}
}

func (r *replica) commit(b *batch) error {
	defer b.pebble.Close()
	// A memtable takes keys in order several times faster than at random.
	slices.SortFunc(b.dues, func(x, y dueEntry) int {
		if order := cmp.Or(cmp.Compare(x.queue, y.queue), cmp.Compare(x.due, y.due)); order != 0 {
			return order
		}
		return bytes.Compare(x.path, y.path)
	})
	for _, d := range b.dues {
		b.scratch = appendDueKey(b.scratch[:0], d.queue, d.due, d.path)
		b.set(b.scratch, nil)
	}

	r.due.mu.Lock()
	defer r.due.mu.Unlock()
	for _, d := range b.dues {
		r.due.cleanBefore[d.queue] = min(r.due.cleanBefore[d.queue], d.due)
	}
	defer r.unflushed.Store(true)
	return b.pebble.Commit(pebble.NoSync)
}
