package db

import (
	"bytes"
	"sync"
	"sync/atomic"
	"time"

	"holdout/internal/clock"
	"holdout/internal/store/keyspace"
)

// A hold that ends leaves a tombstone in each of the two indexes, and Pebble compacts by size alone: see lsm.Options.
// That is harmless while they lie far apart. But those of one payer, or of one deadline, lie side by side, and a
// reader passes them all. So they are counted by payer and by deadline, and a long run of them is compacted away.

const (
	// longPayerRun takes a few tens of milliseconds to pass, for every page.
	longPayerRun = 32 << 10
	// longDeadlineRun is longer, since the search for what is due passes it only once.
	longDeadlineRun = 256 << 10
	// leastCountedRun keeps the count of a write-back small, when its deletions are spread over many payers.
	leastCountedRun = 256
	maxCountedRuns  = 4096
)

// A tombstoneRun is a span of one index that has some tombstones.
type tombstoneRun struct {
	span
	count int
}

// groupOfEntry is the start of an index's key that names its payer, or its deadline to within four seconds.
func groupOfEntry(entry []byte) []byte {
	if entry[0] == keyspace.HoldTag {
		return entry[:keyspace.HoldHeadBytes]
	}
	return entry[:expiryHeadBytes-4]
}

func (r tombstoneRun) isLong() bool {
	return r.count >= longDeadlineRun || r.count >= longPayerRun && r.Low[0] == keyspace.HoldTag
}

// deleteEntry deletes a key of one of the indexes, and counts it. Calls must come in the order of their keys.
func (b *batch) deleteEntry(entry []byte) {
	_ = b.pebble.Delete(entry, nil)
	if len(b.deleted) == 0 {
		b.deleted = append(b.deleted, tombstoneRun{})
	}
	run := &b.deleted[len(b.deleted)-1]
	if run.count == 0 || !bytes.HasPrefix(entry, groupOfEntry(run.Low)) {
		if run.count >= leastCountedRun {
			b.deleted = append(b.deleted, tombstoneRun{})
			run = &b.deleted[len(b.deleted)-1]
		}
		run.Low, run.count = append(run.Low[:0], entry...), 0
	}
	run.High, run.count = append(append(run.High[:0], entry...), 0), run.count+1
}

// tombstoneRuns has the runs that have not been compacted yet, by their groups. It is safe for concurrent use.
type tombstoneRuns struct {
	mu      sync.Mutex // is taken last
	byGroup map[string]tombstoneRun

	grown, compacting atomic.Bool
}

func (t *tombstoneRuns) add(run tombstoneRun) {
	if run.count < leastCountedRun {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.byGroup == nil {
		t.byGroup = map[string]tombstoneRun{}
	}
	group := string(groupOfEntry(run.Low))
	if known, ok := t.byGroup[group]; ok {
		if run.Low, run.count = lowerOf(run.Low, known.Low), run.count+known.count; bytes.Compare(known.High, run.High) > 0 {
			run.High = known.High
		}
	}
	if t.byGroup[group] = run; run.isLong() {
		t.grown.Store(true)
	}
	for len(t.byGroup) > maxCountedRuns { // the longest stay
		for group, run := range t.byGroup {
			run.count -= leastCountedRun
			if t.byGroup[group] = run; run.count <= 0 {
				delete(t.byGroup, group)
			}
		}
	}
}

func (t *tombstoneRuns) long() (runs []tombstoneRun) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, run := range t.byGroup {
		if run.isLong() {
			runs = append(runs, run)
		}
	}
	return runs
}

// take forgets the group of a run, and returns it as it is now.
func (t *tombstoneRuns) take(run tombstoneRun) tombstoneRun {
	t.mu.Lock()
	defer t.mu.Unlock()
	group := string(groupOfEntry(run.Low))
	if now, ok := t.byGroup[group]; ok {
		run = now
	}
	delete(t.byGroup, group)
	return run
}

// compactTombstones starts the goroutine that compacts long runs, if there is work for it. Only the writer may call it.
func (d *DB) compactTombstones() {
	const restPerWork, longestRest = 4, 10 * time.Second
	t := &d.tombstones
	if t.compacting.Load() || !t.grown.Swap(false) {
		return
	}
	t.compacting.Store(true)
	d.users.RLock() // keeps Pebble open; Close asks for this lock only after the writer has ended
	go func() {
		defer d.users.RUnlock()
		defer t.compacting.Store(false)
		for _, run := range t.long() {
			began := d.Clock.Monotonic()
			if d.compactRun(run); !clock.Sleep(d.closing, min(restPerWork*(d.Clock.Monotonic()-began), longestRest)) {
				return
			}
		}
	}()
}

// compactRun leaves a run for later if it is a small part of its span, since a reader then meets few tombstones for each live entry.
// So each tombstone pays for the rewriting of a few entries at most. Pebble reports an error in the background too.
func (d *DB) compactRun(run tombstoneRun) {
	const entriesPerTombstone = 8
	bytes, err := d.pebble.EstimateDiskUsage(run.Low, run.High)
	if err != nil || bytes > uint64(entriesPerTombstone*run.count*len(run.High)) || d.IsLowOnSpace(d.FreeSpace()) {
		return
	}
	run = d.tombstones.take(run)
	_ = d.pebble.Compact(d.closing, run.Low, run.High, false)
}
