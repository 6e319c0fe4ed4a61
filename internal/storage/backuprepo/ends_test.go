package backuprepo

import (
	"errors"
	"fmt"
	"testing"

	"holdout/internal/lab/known"
	"holdout/internal/storage/objstore"
)

func TestTheLossOfTheNewestSegmentIsNoticed(t *testing.T) {
	w := newWorld(t)
	w.advance(10)
	w.snapshot(DraftOptions{})
	kept := w.advance(10).Last
	lost := w.advance(10)
	must(t, w.bucket.Delete(t.Context(), lost.name()))
	expectNoticed := func(words ...string) {
		t.Helper()
		_, err := w.keyless(w.bucket).Verify(t.Context(), false)
		expectError(t, err, words...)
		w.expectRefusal("", append(words, "--until "+kept.String())...)
		w.expectRestore(kept.String(), kept.Index)
	}
	expectNoticed(segmentsFrom(0, lost.Last.Index), "missing", lost.Last.String())
	w.alter(endNameOf(0, "ash"), flipABit)
	expectNoticed(endNameOf(0, "ash"), "damaged")
	must(t, w.bucket.Delete(t.Context(), endNameOf(0, "ash")))
	expectNoticed(endNameOf(0, "ash"), "missing")

	w.snapshot(DraftOptions{})
	w.expectRestore("", lost.Last.Index)
}

func TestAnArchiverThatStopsAtAnyStepLeavesNothingThatSeemsLost(t *testing.T) {
	w := newWorld(t)
	w.advance(10)
	w.snapshot(DraftOptions{})
	w.churn(5)
	for steps, done := 0, false; !done; steps++ {
		t.Run(fmt.Sprint("after ", steps), func(t *testing.T) {
			w, left := w.fork(t), steps
			r := w.writer(w.bucket)
			r.bucket = w.bucket.With(func(_, _ string) error {
				if left--; left < 0 {
					return objstore.ErrUnavailable
				}
				return nil
			})
			_, err := r.WriteSegment(t.Context(), 0, "chi", false, w.runAfter(w.archived))
			done = err == nil
			must(t, w.verify())
			_, _, err = w.restore("")
			must(t, err)
		})
	}
}

func TestSegmentsThatWerePrunedOrAreBeingWrittenDoNotSeemLost(t *testing.T) {
	w := newWorld(t)
	w.churn(5)
	first, err := w.writer(w.bucket).WriteSegment(t.Context(), 0, "chi", true, w.runAfter(1))
	must(t, err)
	w.archived = first.Last.Index
	w.advance(5)
	w.snapshot(DraftOptions{})
	if pruned, err := w.reader().Prune(t.Context(), PruneOptions{Now: w.now}); err != nil || pruned.Segments != 1 {
		t.Fatal(pruned, err)
	}
	r := w.keyless(w.bucket.With(func(verb, _ string) error {
		if verb == "list" {
			w.advance(1)
		}
		return nil
	}))
	_, err = r.Verify(t.Context(), false)
	must(t, err)
	_, err = r.Resolve(t.Context(), Target{})
	must(t, err)
}

func TestADamagedEndIsPrunedWithItsSitesLastSegment(t *testing.T) {
	w := newWorld(t)
	w.advance(5)
	w.snapshot(DraftOptions{})
	w.churn(5)
	last, err := w.writer(w.bucket).WriteSegment(t.Context(), 0, "chi", false, w.runAfter(w.archived))
	must(t, err)
	w.archived = last.Last.Index
	w.alter(endNameOf(0, "chi"), flipABit)
	prune := func() {
		_, err := w.reader().Prune(t.Context(), PruneOptions{Now: w.now})
		must(t, err)
	}
	prune()
	expectError(t, w.verify(), endNameOf(0, "chi"), "damaged")
	w.advance(5)
	w.snapshot(DraftOptions{})
	prune()
	must(t, w.verify())
	w.expectRestore("", w.archived)
}

func TestTheEndOfAnEraOutlastsTheNextErasSegments(t *testing.T) {
	w := newWorld(t)
	w.advance(5)
	w.snapshot(DraftOptions{})
	lost := w.advance(5)
	w.churn(5)
	_, err := w.writer(w.bucket).WriteSegment(t.Context(), 7, "ash", true, w.runAfter(w.archived))
	must(t, err)
	_, err = w.keyless(w.bucket).Verify(t.Context(), false)
	must(t, err)
	must(t, w.bucket.Delete(t.Context(), lost.name()))
	_, err = w.keyless(w.bucket).Verify(t.Context(), false)
	expectError(t, err, segmentsFrom(0, lost.Last.Index), "missing")
}

// The repository then has the very bytes that it had when nothing was lost. A cluster that still runs mends it: see the archiver's tests.
func TestARepositoryThatGoesBackAsAWholeIsNotCalledSound(t *testing.T) {
	w := newWorld(t)
	w.advance(5)
	w.snapshot(DraftOptions{})
	w.advance(5)
	earlier := w.bucket.Clone()
	w.advance(5)
	w.bucket = earlier
	var seen error
	if p, _, err := w.restore(""); err == nil && w.verify() == nil && p.At.Index < w.archived {
		seen = errors.New("it is called sound, and its newest moment lacks writes that were archived")
	}
	known.Limit(t, "repository-goes-back", "called sound", seen)
}
