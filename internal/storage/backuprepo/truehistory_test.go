package backuprepo

import (
	"testing"
	"time"

	"holdout/internal/logpos"
)

// newFork gives two worlds with one repository. They have the same first entries, and the first is to be given up.
func newFork(t *testing.T) (lost, w *world) {
	lost, w = newWorld(t), newWorld(t)
	w.bucket, w.Cluster = lost.bucket, lost.Cluster
	lost.churn(30)
	w.churn(30)
	lost.snapshot(DraftOptions{})
	w.now = w.now.Add(time.Millisecond)
	return lost, w
}

func (w *world) listed() *Postings {
	p, err := w.keyless(w.bucket).Postings(w.t.Context(), PostingsOptions{})
	must(w.t, err)
	return p
}

func TestPostingsThatARecoveryGaveUpAreNotReadBeforeItsFirstSnapshot(t *testing.T) {
	for _, snapshotOfLost := range []bool{false, true} {
		lost, w := newFork(t)
		fork := w.Last()
		lost.archive(1)
		if lost.advance(20); snapshotOfLost {
			lost.snapshot(DraftOptions{})
		}
		w.Elect(logpos.Term(logpos.FirstEra * logpos.EraTerms))
		w.churn(20)
		if snapshotOfLost {
			w.archive(fork.Index)
		} else { // as an archiver does whose log reaches back before the fork
			early := w.runAfter(1)
			early.Entries = early.Entries[:10]
			_, err := w.writer(w.bucket).WriteSegment(t.Context(), w.Term.Era(), "ash", true, early)
			must(t, err)
			w.archive(11)
		}

		p := w.postings()
		must(t, w.tryPostings(p, 1, fork.Postings))
		expectError(t, w.tryPostings(p, 1, fork.Postings+1), "lacks some")
		_, _, err := p.Period(t.Context(), time.Time{}, time.UnixMilli(int64(lost.Last().PostingTime)))
		expectError(t, err, "may lack postings")
		if listed := w.listed(); listed.Unproven != listed.End {
			t.Errorf("without a key, the postings from %v to %v count as true", listed.Unproven, listed.End)
		}

		for _, name := range w.bucket.Names(segmentsFrom(w.Term.Era(), 0)[:len(logDir)+13]) {
			must(t, w.bucket.Delete(t.Context(), name))
		}
		expectError(t, w.tryPostings(w.postings(), 1, fork.Postings+1), "unproven")
		w.snapshot(DraftOptions{})
		w.expectPostings(1, w.Last().Postings)
	}
}

func TestPostingsBeforeAGapOfTheLogAreUnprovenIfTheLeaderHasChanged(t *testing.T) {
	lost, w := newFork(t)
	lost.archive(1)
	lost.advance(10)
	w.Elect(w.Term + 50)
	w.churn(30)
	w.archive(w.Last().Index - 5)
	_, _, err := w.postings().Period(t.Context(), time.Time{}, time.UnixMilli(int64(lost.Last().PostingTime)))
	expectError(t, err, "unproven")
}

func TestPostingsOfOldDisksAreNotReadBehindAHole(t *testing.T) {
	lost, w := newFork(t)
	kept := w.Last().Postings
	for range 2 { // so that the first snapshot's list has no layer of its own
		lost.churn(10)
		lost.snapshot(DraftOptions{})
	}
	w.Elect(w.Term + 50)
	w.churn(3 * entriesPerRetention)
	newest := w.snapshot(DraftOptions{})
	for range 2 {
		p := w.postings()
		if len(p.Holes) != 1 || p.Holes[0].First != kept+1 || p.Unproven.Number != 0 || lost.Last().Postings <= kept {
			t.Fatalf("the old disks had %d postings. The holes are %v, and those up to %v are unproven", kept, p.Holes, p.Unproven)
		}
		must(t, w.tryPostings(p, 1, kept))
		w.prune(PruneOptions{Now: w.now, KeepPostings: new(years)})
	}

	w.rewriteWithoutTerms(newest)
	expectError(t, w.tryPostings(w.postings(), 1, kept), "unproven")
	p, err := w.reader().Postings(t.Context(), PostingsOptions{Read: true, AcceptUnproven: true})
	must(t, err)
	must(t, w.tryPostings(p, 1, kept))
	w.expectPostings(p.Holes[0].Last+1, w.Last().Postings)
}

func TestAPeriodBeforeAHoleIsRefusedIfClocksThatWereSetBackCouldReachIt(t *testing.T) {
	w, _ := newArchive(t, 30)
	w.now = w.now.Add(10 * time.Second)
	w.run()
	idle := w.snapshot(DraftOptions{})
	w.SetClocks(-8 * time.Second)
	w.run("OPEN late 1")
	made := w.Last()
	if made.PostingTime >= uint64(idle.Millis) {
		t.Fatal("the clocks were not set back")
	}
	w.churn(3 * entriesPerRetention)
	w.snapshot(DraftOptions{})
	_, _, err := w.postings().Period(t.Context(), time.Time{}, time.UnixMilli(int64(made.PostingTime+1)))
	expectError(t, err, "hole")
}

// Old disks make no fork, so an import that is sent again after them has the same cursors.
func TestOfTwoPostingsWithOneCursorTheTrueOneIsRead(t *testing.T) {
	lost, w := newFork(t)
	lost.now = w.now.Add(300 * time.Millisecond)
	lost.run("OPEN dated 500")
	lost.snapshot(DraftOptions{Full: true})
	w.Elect(w.Term + 50)
	w.run()
	w.snapshot(DraftOptions{Full: true})
	w.archived = w.Last().Index
	w.run("OPEN dated 50")
	if w.archive(w.archived); w.Last().LastPosting() != lost.Last().LastPosting() {
		t.Fatal("the cursors differ")
	}
	w.expectPostings(1, w.Last().Postings)
}
