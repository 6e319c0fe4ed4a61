package backuprepo

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"holdout/internal/trail"
)

type entriesByID map[trail.ID]trail.Entry

func (all entriesByID) add(e trail.Entry) error {
	if known, ok := all[e.ID]; ok {
		e = known.Merge(e)
	}
	all[e.ID] = e
	return nil
}

func (w *world) trail() entriesByID {
	w.t.Helper()
	found := entriesByID{}
	must(w.t, w.reader().Trail(w.t.Context(), found.add))
	return found
}

// act adds a log entry with one of the trail. It may be new, a repeat of the last, or bring the last one's outcome.
func (w *world) act(made entriesByID) {
	number := len(made) - w.random.IntN(2)
	e := trail.Entry{ID: trail.IDOf(fmt.Sprint(number)), Millis: int64(number + 1), Action: "drain", Outcome: trail.Unknown}
	if w.random.IntN(2) == 0 {
		e.Outcome = trail.OK
	}
	made.add(e)
	w.KeepTrail(e)
	w.run()
}

func TestTheTrailIsRestoredExactlyAndOutlivesItsSnapshots(t *testing.T) {
	for seed := range uint64(4) {
		w, made := newWorld(t), entriesByID{}
		w.random = rand.New(rand.NewPCG(seed, 3))
		w.advance(3)
		w.snapshot(DraftOptions{})
		for range 8 {
			for range 1 + w.random.IntN(3) {
				w.churn(w.random.IntN(entriesPerRetention / 4))
				w.act(made) // so the last is in the very entry of the snapshot
			}
			w.archive(w.archived)
			w.expectRestore("", w.Last().Index)
			if got := w.trail(); !maps.Equal(got, made) {
				t.Fatalf("seed %d: with the end in the log, the trail is\n%v, want\n%v", seed, got, made)
			}
			w.snapshot(DraftOptions{Full: w.random.IntN(4) == 0})
			if w.random.IntN(2) == 0 {
				w.prune(PruneOptions{Now: w.now, KeepPostings: new(years)})
			}
			w.expectRestore("", w.Last().Index)
		}
		w.advance(entriesPerRetention + 20)
		w.snapshot(DraftOptions{})
		w.advance(1)
		w.prune(PruneOptions{Now: w.now, KeepPostings: new(years)})
		if got := w.trail(); !maps.Equal(got, made) {
			t.Fatalf("seed %d: once all has lapsed in the cluster, the trail is\n%v, want\n%v", seed, got, made)
		}
		must(t, w.verify())
		w.prune(PruneOptions{Now: w.now, KeepPostings: new(time.Duration(0))})
		if got := w.trail(); len(got) > 0 {
			t.Fatalf("seed %d: a prune that keeps no postings has left %v", seed, got)
		}
	}
}

func TestTheLogHasTheTrailThatLapsedBetweenTwoSnapshots(t *testing.T) {
	w, _ := newArchive(t, 3)
	made := entriesByID{}
	w.act(made)
	w.advance(2 * entriesPerRetention)
	w.snapshot(DraftOptions{})
	if got := w.trail(); !maps.Equal(got, made) {
		t.Errorf("the trail is %v, want %v", got, made)
	}
}

func TestALostLayerOfTheTrailIsNamed(t *testing.T) {
	w, _ := newArchive(t, 3)
	w.act(entriesByID{})
	w.advance(1)
	var object string
	for _, l := range w.snapshot(DraftOptions{}).postingList().Layers {
		if l.Trail {
			object = l.objectName(l.Partition, 0)
		}
	}
	w.advance(2 * entriesPerRetention)
	w.snapshot(DraftOptions{})
	w.prune(PruneOptions{Now: w.now, KeepPostings: new(years)})
	must(t, w.bucket.Delete(t.Context(), object))
	expectError(t, w.verify(), object)
	expectError(t, w.reader().Trail(t.Context(), entriesByID{}.add), object)
}
