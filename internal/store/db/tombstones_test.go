package db

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"holdout/internal/cluster"
	"holdout/internal/store/keyspace"
	"holdout/internal/store/lsm"
	"holdout/internal/wire"
)

// withEndedHolds leaves one open hold, behind the tombstones of many.
func withEndedHolds(t *testing.T, ended int) *holdRig {
	r := newHoldRig(t)
	r.each(0, ended, "HOLD h%d a0 a1 1")
	r.each(0, 1, "HOLD z%d a0 a1 1")
	r.flush()
	r.each(0, ended, "RELEASE h%d")
	r.flush()
	return r
}

func (r *holdRig) listHolds(onward func() error) (*wire.Fetched, error) {
	step := &wire.PostingStep{Kind: wire.StepHolds, Partitions: cluster.AllPartitions(), Account: []byte("aa0"), Limit: 100}
	return r.Read(&wire.Fetch{At: r.Applied().Index, Exact: true, Postings: step}, onward)
}

func TestAReaderOfHoldsCanBeStoppedAmongTombstones(t *testing.T) {
	const steps = 2
	r, calls := withEndedHolds(t, steps*lsm.KeysPerStep), 0
	page, err := r.listHolds(func() error { calls++; return nil })
	if must(t, err); len(page.Keys) != 1 || calls != steps {
		t.Errorf("it lists %d holds, in %d steps", len(page.Keys), calls)
	}
	enough := errors.New("enough")
	if _, err := r.listHolds(func() error { return enough }); err != enough {
		t.Errorf("a cancelled read gives %v", err)
	}

	it, err := r.pebble.NewIter(nil) // the step must really end, by a means that Pebble does not promise
	must(t, err)
	var moves int
	open := func(o *pebble.IterOptions) (*pebble.Iterator, error) {
		count := o.SkipPoint
		o.SkipPoint = func(key []byte) bool { moves++; return count(key) }
		return it.Clone(pebble.CloneOptions{IterOptions: o})
	}
	step, err := lsm.ScanStep(open, []byte{keyspace.HoldTag}, []byte{keyspace.HoldTag + 1}, 1, nil)
	if must(t, err, it.Close()); step.Tombstones != lsm.KeysPerStep || moves > lsm.KeysPerStep+1 {
		t.Errorf("a step counts %d tombstones, and has passed %d keys", step.Tombstones, moves)
	}
}

func TestALongRunOfTombstonesIsCoveredAndItsLiveEntriesAreNot(t *testing.T) {
	const ended, every = 4 * lsm.KeysPerStep, 1000
	r := withEndedHolds(t, ended)
	r.each(0, ended/every, "HOLD h%d000+ a0 a1 1")
	r.flush()
	counted := r.tombstones.takeLong() // as a restart forgets them
	listed := func() (holds, steps int) {
		page, err := r.listHolds(func() error { steps++; return nil })
		must(t, err)
		return len(page.Keys), steps
	}
	if _, steps := listed(); len(counted) != 1 || steps < ended/lsm.KeysPerStep {
		t.Fatalf("the writer has found %d long runs, and a reader takes %d steps", len(counted), steps)
	}
	r.closing, r.cancel = t.Context(), func() {} // as while the writer runs
	for r.coverTombstones(); r.tombstones.covering.Load(); {
		time.Sleep(time.Millisecond)
	}
	r.each(5, 6, "HOLD h%d- a0 a1 1")
	for _, layer := range []string{"in memory", "flushed"} {
		if holds, steps := listed(); holds != 2+ended/every || steps > 0 {
			t.Errorf("%s: a reader finds %d holds, in %d steps", layer, holds, steps)
		}
		r.flush()
	}
}

func TestDeletionsAreCountedByPayerAndByDeadline(t *testing.T) {
	r := newHoldRig(t)
	b := r.newBatch(0)
	for payer, holds := range []int{leastCountedRun - 1, 2 * leastCountedRun, 1} {
		for n := range holds {
			b.deleteEntry(keyspace.AppendHoldKey(nil, uint64(payer), []byte{byte(n >> 8), byte(n)}))
		}
	}
	for n := range longDeadlineRun {
		b.expiries = append(b.expiries, newExpiryEntry(holdQueue, 1<<32+1000, []byte{byte(n >> 16), byte(n >> 8), byte(n)}, true))
	}
	b.addExpiries()
	must(t, r.writeBatch(b))
	long, payer := r.tombstones.takeLong(), r.tombstones.byGroup[string(keyspace.AppendHoldKey(nil, 1, nil))]
	if len(r.tombstones.byGroup) != 1 || payer.count != 2*leastCountedRun || len(long) != 1 || long[0].Low[0] != keyspace.ExpiryTag {
		t.Errorf("the runs are %v", r.tombstones.byGroup)
	}
}
