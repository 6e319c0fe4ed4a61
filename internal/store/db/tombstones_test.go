package db

import (
	"errors"
	"testing"
	"time"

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
	step := &wire.PostingStep{Kind: wire.StepHolds, Partitions: cluster.AllPartitions(), Account: []byte("aa0"), Limit: 5}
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
}

func TestALongRunOfTombstonesIsCompactedAway(t *testing.T) {
	r := withEndedHolds(t, longPayerRun)
	counted := r.tombstones.long()
	r.tombstones.byGroup = nil // as after a restart
	_, err := r.listHolds(func() error { return nil })
	if must(t, err); len(counted) != 1 || len(r.tombstones.long()) != 1 {
		t.Fatalf("the writer has found %d long runs, and a reader %d", len(counted), len(r.tombstones.long()))
	}
	r.closing, r.cancel = t.Context(), func() {} // as while the writer runs
	for r.compactTombstones(); r.tombstones.compacting.Load(); {
		time.Sleep(time.Millisecond)
	}
	step, err := lsm.ScanStep(r.pebble, []byte{keyspace.HoldTag}, []byte{keyspace.HoldTag + 1}, 10, nil)
	if must(t, err); step.Tombstones > 0 || len(step.Keys) != 1 || len(r.tombstones.long()) > 0 {
		t.Errorf("the index has %d tombstones in front of %d entries", step.Tombstones, len(step.Keys))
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
		b.expiries = append(b.expiries, expiryEntry{removes: true, due: 1<<32 + 1000, path: []byte{byte(n >> 16), byte(n >> 8), byte(n)}})
	}
	b.addExpiries()
	must(t, r.writeBatch(b))
	long, payer := r.tombstones.long(), r.tombstones.byGroup[string(keyspace.AppendHoldKey(nil, 1, nil))]
	if len(r.tombstones.byGroup) != 2 || payer.count != 2*leastCountedRun || len(long) != 1 || long[0].Low[0] != keyspace.ExpiryTag {
		t.Errorf("the runs are %v", r.tombstones.byGroup)
	}
}
