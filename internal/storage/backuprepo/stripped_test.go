package backuprepo

import (
	"errors"
	"strings"
	"testing"

	"holdout/internal/engine"
	"holdout/internal/format"
	"holdout/internal/storage/backupfile"
)

// rewriteWithoutTerms leaves a manifest as release 1.4.0 wrote it.
func (w *world) rewriteWithoutTerms(m *Manifest) *Manifest {
	m.Terms = nil
	_, err := w.writer(w.bucket).putDocument(w.t.Context(), m.name(), m)
	must(w.t, err)
	return m
}

// rewriteWithoutRuns also takes the runs from the layers that have no later posting than a number.
func (w *world) rewriteWithoutRuns(m *Manifest, through uint64) *Manifest {
	for _, part := range m.Parts {
		for i, l := range part.History {
			if l.Postings.Last.Number <= through {
				part.History[i].Postings = PostingRun{}
			}
		}
	}
	return w.rewriteWithoutTerms(m)
}

// strip leaves a manifest as release 1.3.0 wrote it after the upgrade.
func (w *world) strip(m *Manifest) *Manifest {
	m.At.Format, m.At.FirstInFifth = format.Fifth, 0
	return w.rewriteWithoutRuns(m, m.At.Postings)
}

func TestAStrippedSnapshotIsRestoredOnlyWithTheLogAfterIt(t *testing.T) {
	w, snapshots := newArchive(t, 10, 20)
	stripped := w.strip(snapshots[1])
	w.expectRefusal(stripped.ID, "refund a payment twice")
	w.expectRefusal("latest", "refund a payment twice")
	if v, err := w.reader().Verify(t.Context(), true); err != nil || v.Doubt(stripped.Snapshot) == "" || v.Doubt(snapshots[0].Snapshot) != "" {
		t.Errorf("verify has the doubts %q, and the error %v", v.doubts, err)
	}
	w.advance(5)
	w.expectRestore("latest", w.Last().Index)
	if done, err := w.reader().Prune(t.Context(), PruneOptions{Now: w.now}); err != nil || done.Snapshots != 0 || !strings.Contains(done.Why, "release 1.3.0") {
		t.Errorf("a prune gives %+v, %v", done, err)
	}
}

func TestThePostingsOfAStrippedSnapshotOutliveIt(t *testing.T) {
	for _, only := range []string{"the stripped one", "one that release 1.4.0 built on it"} {
		t.Run(only, func(t *testing.T) {
			w, snapshots := newArchive(t, 30)
			if first := snapshots[0]; only == "the stripped one" {
				w.strip(first)
			} else {
				w.advance(10)
				second := w.snapshot(DraftOptions{})
				w.prune(PruneOptions{Now: w.now})
				w.rewriteWithoutRuns(second, first.At.Postings)
			}
			w.advance(10)
			if next := w.snapshot(DraftOptions{}); next.beforeRuns().Number != 0 {
				t.Errorf("the next snapshot has no runs of the postings up to %v", next.beforeRuns())
			}
			w.deleteSnapshot(w.mustSnapshots()[1])
			for range 2 {
				w.advance(entriesPerRetention - 20)
				w.snapshot(DraftOptions{})
			}
			w.prune(PruneOptions{Now: w.now, KeepPostings: new(years)})
			w.expectPostings(1, w.Last().Postings)
		})
	}
}

func (w *world) mustSnapshots() []Snapshot {
	all, err := w.reader().Snapshots(w.t.Context())
	must(w.t, err)
	return all
}

func (w *world) deleteSnapshot(s Snapshot) {
	must(w.t, errors.Join(w.bucket.Delete(w.t.Context(), s.receiptName()), w.bucket.Delete(w.t.Context(), s.name())))
}

func TestNoSoundSnapshotOfRelease140SeemsToHidePostings(t *testing.T) {
	_, snapshots := newArchive(t, 5, entriesPerRetention/2, entriesPerRetention, 7, 3*entriesPerRetention)
	for _, m := range snapshots {
		if m.Terms = nil; m.mayHidePostings() {
			t.Errorf("the snapshot at %v does, with runs after %v", m.At, m.beforeRuns())
		}
	}
}

func TestAStoreBuildsNothingOfFormat9OnABaseOfFormat8(t *testing.T) {
	w, snapshots := newArchive(t, 10)
	base := snapshots[0].offer()[0]
	base.At.Format = format.Fourth
	_, err := w.writer(w.bucket).WritePart(t.Context(), PartOrder{Base: base}, w.Last().Moment, func(engine.Times, backupfile.Visitor) error { return nil })
	if !errors.Is(err, ErrOldCommand) {
		t.Errorf("the order of release 1.3.0 gives %v", err)
	}
}
