package backuprepo

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/format"
	"holdout/internal/lab/known"
	"holdout/internal/logpos"
)

// afterOldDisks returns a cluster that has given up a payment, and whose only snapshot has that payment.
func afterOldDisks(t *testing.T) (*world, *Manifest) {
	lost, kept := newWorld(t), newWorld(t)
	lost.useNewKey()
	kept.bucket, kept.Cluster, kept.identities = lost.bucket, lost.Cluster, lost.identities
	lost.run("OPEN a 100", "OPEN b 0")
	kept.run("OPEN a 100", "OPEN b 0")
	lost.run("TRANSFER lost a b 1")
	stray := lost.snapshot(DraftOptions{})
	kept.Elect(50)
	kept.now = lost.now
	kept.run("TRANSFER kept a b 2")
	return kept, stray
}

// buildInFormat7On takes a snapshot that builds on one of a lost history.
func (w *world) buildInFormat7On(stray *Manifest) *Manifest {
	t := w.t
	r, at := w.writer(w.bucket), w.Last().Moment
	d, err := r.Begin(t.Context(), DraftOptions{})
	must(t, err)
	for _, base := range d.bases { // release 1.2.0 took them for the present history's
		base.At.Term, base.At.Mark = at.Term, at.Mark
	}
	must(t, w.save(t.Context(), r, d, at, cluster.Partitions))
	m, err := d.Commit(t.Context(), at, logpos.History{}, false)
	must(t, err)
	w.rewriteInFormat7(m, stray)
	return m
}

func TestASnapshotThatAnEarlierReleaseBuiltOnALostHistoryIsRefused(t *testing.T) {
	w, stray := afterOldDisks(t)
	m := w.buildInFormat7On(stray)
	for _, until := range []string{"", m.ID, m.Position.String()} {
		w.expectRefusal(until, m.ID, "old disks", "--unproven")
	}
	w.acceptsUnproven = true
	if _, got, err := w.restore(m.ID); err != nil || maps.Equal(got, w.stateAt(m.Index)) {
		t.Fatalf("the snapshot was meant to mix two histories, and to be restored on the operator's word: %v", err)
	}
}

// withAWronglyEmptyPartition has a mixed snapshot of format 7. That leaves out the ids which its base seemed to have.
func withAWronglyEmptyPartition(t *testing.T) *world {
	lost, kept := newWorld(t), newWorld(t)
	kept.bucket, kept.Cluster = lost.bucket, lost.Cluster
	lost.run("OPEN a 100", "OPEN b 0")
	kept.run("OPEN a 100", "OPEN b 0")
	lost.now = lost.now.Add(time.Second)
	lost.run("TRANSFER lost a b 1")
	stray := lost.snapshot(DraftOptions{})
	kept.Elect(50)
	kept.run("TRANSFER kept a b 2")
	kept.now = lost.now
	kept.run()
	kept.buildInFormat7On(stray)
	kept.run()
	return kept
}

func TestNoSnapshotBuildsOnAnEmptyPartitionOfFormat7(t *testing.T) {
	w := withAWronglyEmptyPartition(t)
	w.expectRestore("", w.snapshot(DraftOptions{}).Index)
}

// withAnInheritedGap has a snapshot that release 1.3.0 built on a wrongly empty partition.
func withAnInheritedGap(t *testing.T) *world {
	w := withAWronglyEmptyPartition(t)
	w.Entries[w.Last().Index].Format = format.Fourth
	d := w.begin(DraftOptions{}, 0)
	for _, base := range d.bases { // release 1.3.0 refused only those that had records
		base.At.Format = format.Fourth
	}
	must(t, w.finish(d, len(w.Entries)-1))
	return w
}

func TestTheFirstSnapshotOfFormat9InheritsNoGap(t *testing.T) {
	w := withAnInheritedGap(t)
	w.run()
	w.expectRestore("", w.snapshot(DraftOptions{}).Index)
}

// Its manifest has the same bytes as if that partition were rightly empty.
func TestASnapshotOfFormat8ThatBuiltOnAWronglyEmptyPartitionIsRefused(t *testing.T) {
	w := withAnInheritedGap(t)
	var seen error
	if _, got, err := w.restore(""); err == nil && !maps.Equal(got, w.stateAt(w.Last().Index)) {
		seen = errors.New("the restore lacks an id")
	}
	known.Limit(t, "snapshot-builds-on-a-lost-history", "lacks an id", seen)
	w.run()
	w.expectRestore("", w.snapshot(DraftOptions{Full: true}).Index)
}

func TestNoSpanIsListedFromALostSnapshotThatTheFirstNewSegmentPasses(t *testing.T) {
	w, stray := afterOldDisks(t)
	w.rewriteInFormat7(stray)
	last := w.archive(w.archived).Last
	w.acceptsUnproven = true
	w.expectRefusal(last.String(), "another history")
	catalog, err := w.keyless(w.bucket).Catalog(t.Context())
	must(t, err)
	for _, span := range catalog.Timeline() {
		if span.Restorable && !span.Unproven {
			t.Errorf("a moment that a restore refuses is listed as restorable: %+v", span)
		}
	}
}

func TestTheMomentsBeforeTheFirstSnapshotOfFormat8AreUnproven(t *testing.T) {
	w := newWorld(t)
	w.advance(5)
	old := w.snapshotInFormat7(DraftOptions{})
	w.advance(5)
	w.snapshot(DraftOptions{Leaderless: true})
	between := w.advance(5).Last
	w.advance(5)
	first := w.snapshot(DraftOptions{})
	end := w.advance(5).Last
	listed, err := w.keyless(w.bucket).Catalog(t.Context())
	must(t, err)
	verified, err := w.keyless(w.bucket).Verify(t.Context(), false)
	must(t, err)
	want := []Span{{From: old.Position, To: first.Position, Restorable: true, Unproven: true}, {From: first.Position, To: end, Restorable: true}}
	for _, c := range []Catalog{listed, verified.Catalog} {
		if !slices.Equal(c.Timeline(), want) || !c.isOfFormat7(old.Snapshot) || c.isOfFormat7(first.Snapshot) {
			t.Errorf("the timeline is %+v", c.Timeline())
		}
	}
	w.expectRestore(first.Position.String(), first.Index)
	w.expectRestore("", end.Index)
	w.expectRefusal(between.String(), "--unproven")
	w.expectRefusal(fmt.Sprint(old.ID, "-", end.Index), "--unproven")
	w.acceptsUnproven = true
	w.expectRestore(between.String(), between.Index)
}
