package backuprepo

import (
	"testing"
	"time"

	"holdout/internal/format"
)

func TestALostManifestIsNamedUntilItWouldHaveBeenPruned(t *testing.T) {
	w := newWorld(t)
	w.advance(5)
	oldest := w.snapshot(DraftOptions{})
	w.advance(5)
	w.snapshot(DraftOptions{})
	must(t, w.bucket.Delete(t.Context(), oldest.name()))
	_, err := w.reader().Prune(t.Context(), PruneOptions{Now: w.now, Keep: time.Hour})
	expectError(t, err, "nothing is pruned", oldest.receiptName())
	_, err = w.keyless(w.bucket).Verify(t.Context(), false)
	expectError(t, err, oldest.name(), "missing")
	w.expectRestore("", w.Last().Index)
	w.prune(PruneOptions{Now: w.now})
	must(t, w.verify())
}

func TestARestoreDoesNotSettleForTheSnapshotBeforeALostOne(t *testing.T) {
	w := newWorld(t)
	w.churn(5)
	older := w.snapshot(DraftOptions{})
	w.churn(5)
	newest := w.snapshot(DraftOptions{})
	must(t, w.bucket.Delete(t.Context(), newest.name()))
	w.expectRefusal("", newest.name(), "--until "+older.Stamp.String())
	w.expectRestore(older.Stamp.String(), older.Index)
}

func TestNoManifestSeemsLostBesideABackupAndAPrune(t *testing.T) {
	for before := range 3 {
		w, left := newWorld(t), before
		w.advance(2)
		w.snapshot(DraftOptions{})
		r := w.keyless(w.bucket.With(func(_, _ string) error {
			if left--; left == -1 {
				w.advance(2)
				w.snapshot(DraftOptions{})
				w.prune(PruneOptions{Now: w.now})
			}
			return nil
		}))
		if lost, err := r.lostSnapshots(t.Context(), nil); err != nil || len(lost) > 0 {
			t.Errorf("with both before request %d, it gives %v, %v", before, lost, err)
		}
	}
}

func TestFormat7HasNoReceipts(t *testing.T) {
	w := newWorld(t)
	w.churn(2)
	at := w.Last().Moment
	at.Format = format.Third
	if _, _, err := w.trySnapshot(w.writer(w.bucket), DraftOptions{}, at); err != nil || w.bucket.Names(receiptsDir) != nil {
		t.Error(w.bucket.Names(receiptsDir), err)
	}
}
