package backuprepo

import (
	"errors"
	"maps"
	"testing"

	"holdout/internal/cluster"
	"holdout/internal/lab/known"
)

// afterOldDisks returns a cluster that has given up a payment, and whose only snapshot has that payment.
func afterOldDisks(t *testing.T) *world {
	lost, kept := newWorld(t), newWorld(t)
	lost.useNewKey()
	kept.bucket, kept.Cluster, kept.identities = lost.bucket, lost.Cluster, lost.identities
	lost.run("OPEN a 100", "OPEN b 0")
	kept.run("OPEN a 100", "OPEN b 0")
	lost.run("TRANSFER lost a b 1")
	lost.snapshot(DraftOptions{})
	kept.Elect(50)
	kept.now = lost.now
	kept.run("TRANSFER kept a b 2")
	return kept
}

func TestASnapshotThatAnEarlierReleaseBuiltOnALostHistoryIsRefused(t *testing.T) {
	w := afterOldDisks(t)
	r, at := w.writer(w.bucket), w.Last().Moment
	d, err := r.Begin(t.Context(), DraftOptions{})
	must(t, err)
	for _, base := range d.bases { // release 1.2.0 took them for the present history's
		base.At.Term, base.At.Mark = at.Term, at.Mark
	}
	must(t, w.save(t.Context(), r, d, at, cluster.Partitions))
	m, err := d.Commit(t.Context(), at, false)
	must(t, err)
	var seen error
	if _, got, err := w.restore(m.ID); err == nil && !maps.Equal(got, w.stateAt(at.Index)) {
		seen = errors.New("the restore has records of the lost history")
	}
	known.Bug(t, "snapshot-builds-on-a-lost-history", "records of the lost history", seen)
}

func TestNoSpanIsListedFromALostSnapshotThatTheFirstNewSegmentPasses(t *testing.T) {
	w := afterOldDisks(t)
	last := w.archive(w.archived).Last
	w.expectRefusal(last.String(), "another history")
	catalog, err := w.keyless(w.bucket).Catalog(t.Context())
	must(t, err)
	var seen error
	if span := catalog.Timeline()[0]; span.Restorable && span.To == last {
		seen = errors.New("a moment that a restore refuses is listed as restorable")
	}
	known.Bug(t, "snapshot-builds-on-a-lost-history", "listed as restorable", seen)
}
