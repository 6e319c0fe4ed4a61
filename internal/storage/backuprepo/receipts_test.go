package backuprepo

import (
	"errors"
	"strings"
	"testing"
	"time"

	"holdout/internal/storage/objstore"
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
	w.expectRefusal("", newest.name(), "--until "+older.Position.String())
	w.expectRestore(older.Position.String(), older.Index)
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

func TestABackupFailsWithoutItsReceiptAndAPruneSuppliesIt(t *testing.T) {
	w := newWorld(t)
	w.advance(5)
	w.snapshot(DraftOptions{})
	w.advance(5)
	_, _, err := w.trySnapshot(w.writer(w.refusingReceipts()), DraftOptions{}, w.Last().Moment)
	expectError(t, err, "not the receipt", "quota")
	w.prune(PruneOptions{Now: w.now, Keep: time.Hour})
	newest := w.bucket.Names(snapshotsDir)[1]
	must(t, w.bucket.Delete(t.Context(), newest))
	_, err = w.keyless(w.bucket).Prune(t.Context(), PruneOptions{Now: w.now})
	expectError(t, err, "nothing is pruned", newest)
}

func (w *world) refusingReceipts() objstore.Bucket {
	return w.bucket.With(func(verb, name string) error {
		if verb == "put" && strings.HasPrefix(name, receiptsDir) {
			return errors.New("the quota is used up")
		}
		return nil
	})
}

func TestNoReceiptOutlivesASnapshotThatIsPrunedBesideItsWriter(t *testing.T) {
	for _, writer := range []string{"after the prune", "within the prune"} {
		w := newWorld(t)
		w.advance(2)
		old := w.snapshot(DraftOptions{})
		w.advance(2)
		w.snapshot(DraftOptions{})
		write := func() error { return w.keyless(w.bucket).putReceipt(t.Context(), old.Snapshot) }
		_, err := w.keyless(w.bucket.With(func(verb, name string) error {
			if writer == "within the prune" && verb == "delete" && name == old.name() {
				return write()
			}
			return nil
		})).Prune(t.Context(), PruneOptions{Now: w.now})
		must(t, err)
		if writer == "after the prune" {
			must(t, write())
		}
		must(t, w.verify())
	}
}
