package store

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"holdout/internal/codec"
	"holdout/internal/voting"
)

// durableState is what a crash would leave: Pebble has no log, so only what it has flushed.
type durableState struct {
	mark      mark
	holdings  *holdings // nil in a new database
	manifests manifests
}

func (r *replica) readDurable() (d durableState, err error) {
	it, err := r.db.NewIter(&pebble.IterOptions{OnlyReadGuaranteedDurable: true})
	if err != nil {
		return d, err
	}
	read := func(key []byte, decode func(*codec.Reader)) (found bool) {
		if found = it.SeekPrefixGE(key); found {
			in := codec.NewReader(it.Value())
			decode(in)
			err = errors.Join(err, in.Finish())
		}
		err = errors.Join(err, it.Error()) // the next seek would forget it
		return found
	}
	if read(markKey, func(in *codec.Reader) { d.mark = readMark(in) }) &&
		!read(holdingsKey, func(in *codec.Reader) { d.holdings = readHoldings(in) }) && err == nil {
		err = damaged("the holdings are gone")
	}
	for i := range datasets {
		read(manifestKey(i), func(in *codec.Reader) { d.manifests[i] = bytes.Clone(in.Rest()) })
	}
	return d, errors.Join(err, it.Close())
}

func (r *replica) flushedIndex() voting.Index { return voting.Index(r.flushed.Load()) }

// flushIfDue learns how far Pebble has flushed, and asks for a flush if the
// last is too long ago. It returns the time of the last.
func (r *replica) flushIfDue(now, last time.Duration, u urgency) (time.Duration, error) {
	if r.flushEnded.Swap(false) {
		err := r.noteFlush()
		m := r.db.Metrics()
		r.pacer.behind.Store(m.Levels[0].Sublevels >= hurryAtRuns)
		r.tableBytes.Store(uint64(m.Total().TablesSize))
		return now, err
	}
	if u == flushLate && !r.hurry.Load() && !r.deletionsAreDue(now-last) || u != flushNow && now-last < r.flushInterval() || !r.unflushed.Swap(false) {
		return last, nil
	}
	r.deletionsUnflushed = false
	_, err := r.db.AsyncFlush()
	return now, err
}

// deletionsAreDue reports whether deletions have waited long enough for a flush on a disk that is short of room.
//
// That flush cannot be left to reclaim. It waits for as long as Pebble retries a compaction of its own, which
// has no room until it sees the deletions. Each flush adds a run, and yieldAtRuns of those stop the writer.
// So the wait doubles with each run that could not be compacted, and the last run is never added.
func (r *replica) deletionsAreDue(sinceFlush time.Duration) bool {
	if !r.deletionsUnflushed || sinceFlush < r.flushInterval() {
		return false
	}
	runs := r.db.Metrics().Levels[0].Sublevels
	return runs+1 < yieldAtRuns && sinceFlush >= r.flushInterval()<<max(0, runs-compactAtRuns)
}

// noteFlush reads what a crash would leave, and lets the archive delete what that leaves out.
func (r *replica) noteFlush() error {
	d, err := r.readDurable()
	if err != nil {
		return err
	}
	if d.holdings == nil {
		return damaged("the mark is gone")
	}
	if err := r.vouchFor(d); err != nil {
		return err
	}
	r.durable.Store(d.holdings)
	for i, archive := range r.archives.all {
		if err := archive.Durable(d.manifests[i]); err != nil {
			return err
		}
	}
	return nil
}

// vouchFor lets the log hear of a flush. A half-made database has nothing that is worth a receipt.
func (r *replica) vouchFor(d durableState) error {
	receipt := d.mark.Position
	if d.holdings.rebuilding {
		receipt = voting.Position{}
	}
	if err := r.shelf.writeReceipt(receipt); err != nil {
		return err
	}
	r.flushed.Store(uint64(d.mark.Index))
	return nil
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

// equal reports whether two states are those of the same flush.
func (d durableState) equal(other durableState) bool {
	return d.mark == other.mark && bytes.Equal(d.holdings.append(nil), other.holdings.append(nil)) &&
		slices.EqualFunc(d.manifests[:], other.manifests[:], bytes.Equal)
}
