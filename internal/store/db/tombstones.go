package db

import (
	"bytes"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"holdout/internal/store/keyspace"
	"holdout/internal/store/lsm"
)

// A hold that ends leaves a tombstone in each of the two indexes, and Pebble compacts by size alone: see lsm.Options.
// That is harmless while they lie far apart. But those of one payer, or of one deadline, lie side by side, and a
// reader passes them all. So they are counted by payer and by deadline, and a long run of them is
// covered by a range deletion, over which a reader jumps. A compaction would have to wait for all others: see journal/bug-ended-holds-block-statements.md.

const (
	// longPayerRun takes a few tens of milliseconds to pass, for every page.
	longPayerRun = 32 << 10
	// longDeadlineRun is longer, since the search for what is due passes it only once.
	longDeadlineRun = 256 << 10
	// leastCountedRun keeps the count of a write-back small, when its deletions are spread over many payers.
	leastCountedRun = 256
	maxCountedRuns  = 4096
	// leastCoveredGap between two live entries costs a reader more to pass than to jump over.
	leastCoveredGap = 256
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

// tombstoneRuns has the runs that have not been covered yet, by their groups. It is safe for concurrent use.
type tombstoneRuns struct {
	mu      sync.Mutex // is taken last
	byGroup map[string]tombstoneRun

	grown, covering atomic.Bool
	// growing says that the last write-back had a long run by itself. The next should then come soon, since the entries that it will delete still break that run up.
	growing atomic.Bool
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

// takeLong forgets the runs that it returns.
func (t *tombstoneRuns) takeLong() (runs []tombstoneRun) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for group, run := range t.byGroup {
		if run.isLong() {
			runs = append(runs, run)
			delete(t.byGroup, group)
		}
	}
	return runs
}

// coverTombstones starts the goroutine that covers long runs, if there is work for it. Only the writer may call it.
func (d *DB) coverTombstones() {
	t := &d.tombstones
	if t.covering.Load() || !t.grown.Swap(false) {
		return
	}
	t.covering.Store(true)
	d.users.RLock() // keeps Pebble open; Close asks for this lock only after the writer has ended
	go func() {
		defer d.users.RUnlock()
		defer t.covering.Store(false)
		for _, run := range t.takeLong() {
			if d.Check(d.coverRun(run.span)) != nil {
				return
			}
		}
	}()
}

// coverRun gives up where live entries are dense. A reader meets few tombstones for each of them there, and none could be covered.
func (d *DB) coverRun(rest span) error {
	const restPerWork = 1
	pacer := NewPacer(d.Clock, restPerWork)
	for credit := lsm.KeysPerStep * leastCoveredGap; rest.Low != nil && credit > 0 && d.closing.Err() == nil && !d.diskFull.Load(); pacer.pause() {
		step, err := d.coverStep(rest)
		if err != nil {
			return err
		}
		rest.Low, credit = step.Next, credit+step.Tombstones-len(step.Keys)*leastCoveredGap/2
	}
	return nil
}

// coverStep keeps out whatever adds entries, so that a range deletion hides only what has been deleted already.
func (d *DB) coverStep(s span) (lsm.Step, error) {
	d.expiry.mu.Lock()
	defer d.expiry.mu.Unlock()
	step, err := lsm.ScanStep(d.pebble.NewIter, s.Low, s.High, lsm.KeysPerStep, nil)
	if err != nil {
		return step, err
	}
	b := d.pebble.NewBatch()
	defer b.Close()
	for i, gap := range step.Gaps {
		if gap < leastCoveredGap {
			continue
		}
		low, high := s.Low, lowerOf(step.Next, s.High)
		if i > 0 {
			low = append(bytes.Clone(step.Keys[i-1]), 0)
		}
		if i < len(step.Keys) {
			high = step.Keys[i]
		}
		_ = b.DeleteRange(low, high, nil)
	}
	return step, b.Commit(pebble.NoSync)
}
