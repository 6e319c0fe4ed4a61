package backuprepo

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/logpos"
	"holdout/internal/storage/objstore"
)

// editedListings is a bucket whose listings pass through the function that begin returns for each. That may change an object, or return false to hide it.
type editedListings struct {
	objstore.Bucket
	begin func() func(*objstore.Object) bool
}

func (b editedListings) List(ctx context.Context, dir, after string, visit func(objstore.Object) bool) error {
	edit := b.begin()
	return b.Bucket.List(ctx, dir, after, func(o objstore.Object) bool { return !edit(&o) || visit(o) })
}

// withEmptyListing answers the nth listing as if there were nothing.
func withEmptyListing(b objstore.Bucket, n int64) (_ objstore.Bucket, listings *atomic.Int64) {
	listings = new(atomic.Int64)
	return editedListings{b, func() func(*objstore.Object) bool {
		honest := listings.Add(1) != n
		return func(*objstore.Object) bool { return honest }
	}}, listings
}

func (w *world) alter(name string, how func(data []byte)) {
	data, err := w.bucket.Get(w.t.Context(), name)
	must(w.t, err)
	how(data)
	must(w.t, w.bucket.Put(w.t.Context(), name, data))
}

func flipABit(data []byte) { data[len(data)-20] ^= 1 }

// changeALetterAfter alters the base64 that follows some text, and leaves it well-formed.
func changeALetterAfter(text string) func([]byte) {
	return func(data []byte) {
		if letter := &data[bytes.Index(data, []byte(text))+len(text)+5]; *letter == 'A' {
			*letter = 'B'
		} else {
			*letter = 'A'
		}
	}
}

func (w *world) prune(o PruneOptions) Pruned {
	w.t.Helper()
	pruned, err := w.keyless(w.bucket).Prune(w.t.Context(), o)
	must(w.t, err)
	return pruned
}

func TestNoSingleListingMakesPruneDeleteWhatIsNeeded(t *testing.T) {
	start := newWorld(t)
	var snapshots []*Manifest
	for range 3 {
		start.advance(5)
		snapshots = append(snapshots, start.snapshot(DraftOptions{}))
	}
	start.advance(5)
	running, err := start.writer(start.bucket).Begin(t.Context(), DraftOptions{Full: true})
	must(t, err)
	must(t, start.save(t.Context(), running.repository, running, start.Last().Moment, cluster.Partitions))
	finished := start.bucket
	start = start.fork(t)
	last, err := running.Commit(t.Context(), start.Last().Moment, logpos.History{}, false)
	must(t, err)

	for _, duringBackup := range []bool{true, false} {
		for n, reached := int64(1), true; reached; n++ {
			w := start.fork(t)
			if !duringBackup {
				w.bucket = finished.Clone()
			}
			before := w.bucket.Names(dataDir)
			lying, listings := withEmptyListing(w.bucket, n)
			_, _ = w.keyless(lying).Prune(t.Context(), PruneOptions{Now: w.now, Keep: w.now.Sub(snapshots[1].Time())}) // it may refuse
			reached = listings.Load() >= n
			must(t, w.verify())
			if w.expectRestore(snapshots[1].ID, snapshots[1].Index); !duringBackup {
				w.expectRestore(last.ID, last.Index)
			} else if !slices.Equal(before, w.bucket.Names(dataDir)) {
				t.Fatalf("after listing %d was empty, data was deleted beside a backup", n)
			}
		}
	}
}

func TestPruneReadsBackWhatReplacesAnOlderSnapshot(t *testing.T) {
	sound := newWorld(t)
	sound.useNewKey()
	sound.advance(20)
	sound.snapshot(DraftOptions{})
	sound.advance(5)
	m := sound.snapshot(DraftOptions{})
	victims, pieces := map[string]func([]byte){m.name(): changeALetterAfter(`"sealed":"`)}, m.pieces(cluster.AllPartitions())
	for _, kind := range []pieceKind{historyPiece, outdatedPiece, statePiece} {
		victims[pieces[slices.IndexFunc(pieces, func(p piece) bool { return p.kind == kind })].name] = flipABit
	}
	for name, damage := range victims {
		w := sound.fork(t)
		w.alter(name, damage)
		for _, r := range []*Repository{w.keyless(w.bucket), w.reader()} {
			_, err := r.Prune(t.Context(), PruneOptions{Now: w.now})
			if expectError(t, err, name, "damaged"); !slices.Equal(w.bucket.Names(""), sound.bucket.Names("")) {
				t.Error("it has deleted something")
			}
		}
	}
	if pruned := sound.prune(PruneOptions{Now: sound.now}); pruned.Snapshots != 1 {
		t.Errorf("without damage, it gives %+v", pruned)
	}
}

func TestASnapshotWithoutChecksumsReplacesNothingUntilAKeyHasCheckedIt(t *testing.T) {
	w := newWorld(t)
	w.useNewKey()
	for range 2 {
		w.advance(10)
		m := w.snapshotInFormat7(DraftOptions{})
		if text, _ := w.bucket.Get(t.Context(), m.name()); bytes.Count(text, []byte(`checksum"`)) != 1 {
			t.Errorf("a manifest of format 7 has fields of format 8")
		}
	}
	if pruned := w.prune(PruneOptions{Now: w.now, NoneMissing: true}); pruned.Snapshots != 0 || !strings.Contains(pruned.Why, "--identity") {
		t.Errorf("without a key, it gives %+v", pruned)
	}
	if pruned, err := w.fork(t).reader().Prune(t.Context(), PruneOptions{Now: w.now, NoneMissing: true}); err != nil || pruned.Snapshots != 1 {
		t.Errorf("with the key, it gives %+v, %v", pruned, err)
	}
	w.advance(1)
	w.snapshot(DraftOptions{})
	if pruned := w.prune(PruneOptions{Now: w.now}); pruned.Snapshots != 2 || strings.Contains(pruned.Why, "--identity") {
		t.Errorf("after the upgrade, it gives %+v", pruned)
	}
	w.expectRestore("", w.Last().Index)
}

func TestPruneCountsBackFromTheRepositorysEndIfItsClockIsAhead(t *testing.T) {
	w := newWorld(t)
	for range 3 {
		w.advance(2)
		w.snapshot(DraftOptions{})
	}
	if pruned := w.prune(PruneOptions{Now: w.now.AddDate(1, 0, 0), Keep: time.Hour}); pruned.Snapshots != 0 {
		t.Errorf("it gives %+v", pruned)
	}
}

func TestPruneKeepsALeaderlessSnapshotUntilItIsOld(t *testing.T) {
	w := newWorld(t)
	w.churn(5)
	saved := w.snapshot(DraftOptions{Leaderless: true}) // it is written now, long after the stores' last entry
	w.Elect(logpos.FirstEra * logpos.EraTerms)
	for _, age := range []time.Duration{0, 2 * time.Hour} {
		w.now = time.Now().Add(age)
		w.churn(1)
		w.snapshot(DraftOptions{})
		w.prune(PruneOptions{Now: w.now, Keep: time.Hour})
		if kept := slices.Contains(w.bucket.Names(""), saved.name()); kept != (age == 0) {
			t.Errorf("at the age of %v, kept is %v", age, kept)
		} else if kept {
			w.expectRestore(saved.ID, saved.Index)
		}
	}
}

// The archiver of release 1.2.0 went on past a snapshot of a history that old disks had given up.
func TestASnapshotOfALostHistoryReplacesNothing(t *testing.T) {
	for _, entriesBefore := range []int{2, 30} { // whether names alone show it, and whether the archive has reached the snapshot
		lost, kept := newWorld(t), newWorld(t) // they make the same entries at first
		lost.useNewKey()
		kept.bucket, kept.Cluster, kept.identities = lost.bucket, lost.Cluster, lost.identities
		lost.churn(10)
		kept.advance(10)
		first := kept.snapshot(DraftOptions{})
		lost.churn(20)
		stray := lost.snapshot(DraftOptions{})
		kept.Elect(50)
		kept.now = lost.now
		for _, entries := range []int{entriesBefore, 2, 30} {
			last := kept.advance(entries).Last.Index
			kept.prune(PruneOptions{Now: kept.now, Keep: time.Millisecond})
			for n := range int64(4) {
				lying, _ := withEmptyListing(kept.bucket, n+1)
				_, _ = kept.keyless(lying).Prune(t.Context(), PruneOptions{Now: kept.now}) // it may refuse
			}
			kept.expectRestore(fmt.Sprint(first.ID, "-", last), last)
		}
		kept.expectRestore("", kept.Last().Index)
		expectError(t, kept.verify(), "another history")

		must(t, kept.bucket.Delete(t.Context(), first.name()))
		catalog, err := kept.reader().Catalog(t.Context())
		if spans := catalog.Timeline(); err != nil || spans[0].To != stray.Position {
			t.Errorf("with only the stray snapshot left, the timeline is %+v, %v", spans, err)
		}
	}
}

func TestColdObjectsAreNeitherVerifiedNorBuiltOnNorReliedOn(t *testing.T) {
	w := newWorld(t)
	w.advance(5)
	w.snapshot(DraftOptions{})
	segment := w.advance(5).name()
	name := w.snapshot(DraftOptions{Full: true}).pieces(cluster.AllPartitions())[0].name
	r := w.writer(editedListings{w.bucket, func() func(*objstore.Object) bool {
		return func(o *objstore.Object) bool { o.Cold = o.Name == name || o.Name == segment; return true }
	}})
	_, err := r.Verify(t.Context(), false)
	expectError(t, err, name, segment, "Glacier")
	_, err = r.Prune(t.Context(), PruneOptions{Now: w.now})
	expectError(t, err, name, "Glacier")
	m, _, err := w.trySnapshot(r, DraftOptions{}, w.Last().Moment)
	if err != nil || slices.ContainsFunc(m.pieces(cluster.AllPartitions()), func(p piece) bool { return p.name == name }) {
		t.Errorf("the next snapshot builds on %s, or fails: %v", name, err)
	}
}

func TestDamageToAnObjectsKeyIsNotTakenForAWrongKey(t *testing.T) {
	w := newWorld(t)
	w.useNewKey()
	w.churn(5)
	name := w.snapshot(DraftOptions{}).pieces(cluster.AllPartitions())[0].name
	w.alter(name, changeALetterAfter("-> X25519 "))
	w.expectRefusal("", name, errDamaged.Error())
}

func TestAnOldLeaderlessSnapshotStaysIfNoOtherIsSound(t *testing.T) {
	w := newWorld(t)
	w.churn(5)
	saved := w.snapshot(DraftOptions{Leaderless: true})
	w.now = time.Now().Add(time.Hour)
	w.run("SET k v")
	name := w.snapshot(DraftOptions{}).pieces(cluster.AllPartitions())[0].name
	w.alter(name, flipABit)
	_, err := w.keyless(w.bucket).Prune(t.Context(), PruneOptions{Now: w.now})
	expectError(t, err, name)
	w.expectRestore(saved.ID, saved.Index)
}

// snapshotHourly archives an entry and takes a snapshot for each error of the clocks.
func (w *world) snapshotHourly(clockErrors ...time.Duration) (snapshots []*Manifest) {
	for _, ahead := range clockErrors {
		w.now = w.now.Add(time.Hour)
		w.tick(ahead)
		snapshots = append(snapshots, w.snapshot(DraftOptions{}))
	}
	return snapshots
}

func TestPruneGoesPastAStampThatIsFarAhead(t *testing.T) {
	for _, stamped := range []string{"nothing", "a segment", "a snapshot"} {
		t.Run(stamped, func(t *testing.T) {
			w := newWorld(t)
			w.snapshotHourly(0)
			switch stamped {
			case "a segment":
				w.tick(365 * day)
			case "a snapshot":
				w.SetClocks(365 * day)
				w.run("SET k ahead")
				w.snapshot(DraftOptions{})
			}
			later := w.snapshotHourly(0, 0, 0, 0)
			if p := w.prune(PruneOptions{Now: w.now, Keep: 90 * time.Minute}); p.Oldest.ID != later[1].ID {
				t.Errorf("it keeps all from position %d on, not from %d", p.Oldest.Index, later[1].Index)
			}
			w.expectRestore(later[1].ID, later[1].Index)
		})
	}
}

func TestAStampThatIsAheadDoesNotMakeItsSnapshotOld(t *testing.T) {
	w := newWorld(t)
	recent := w.snapshotHourly(0, 365*day, 365*day, -day, 0)[2]
	w.prune(PruneOptions{Now: w.now, Keep: 150 * time.Minute})
	w.expectRestore(recent.ID, recent.Index)
}

func TestNoClockChangesWhatAPruneKeeps(t *testing.T) {
	errs := []time.Duration{0, 365 * day, -365 * day}
	for n := range 3 * 3 * 3 * 3 {
		w := newWorld(t)
		snapshots := w.snapshotHourly(0, errs[n%3], errs[n/3%3], errs[n/9%3])
		if p := w.prune(PruneOptions{Now: w.now.Add(errs[n/27]), Keep: 90 * time.Minute}); p.Oldest.ID != snapshots[1].ID {
			t.Fatalf("with the clocks numbered %d, it gives %+v", n, p)
		}
	}
}

func TestAPruneSaysWhyTheOldestSnapshotStays(t *testing.T) {
	w := newWorld(t)
	expectWhy := func(keep time.Duration, deleted int, why string) {
		t.Helper()
		if p := w.prune(PruneOptions{Now: w.now, Keep: keep}); p.Snapshots != deleted || !strings.Contains(p.Why, why) {
			t.Errorf("want %d deleted and %q, but it gives %+v", deleted, why, p)
		}
	}
	w.snapshotHourly(0)
	expectWhy(day, 0, "it is the newest")
	second := w.snapshotHourly(0)[0]
	w.now = w.now.Add(time.Hour)
	w.run("SET k unarchived")
	third := w.snapshot(DraftOptions{})
	expectWhy(day, 0, second.ID+", is younger than --keep: the cluster was writable for 1h0m0s")
	expectWhy(0, 1, third.ID+", lies beyond the end of the archived log")
	w.advance(1)
	expectWhy(0, 1, "it is the newest")
}

// The second recovery goes back to the history that the first gave up, so the snapshot between them only seems old.
func TestASnapshotOfAnAbandonedRecoveryReplacesNothing(t *testing.T) {
	w, stale := newFork(t)
	w.archive(1)
	w.snapshot(DraftOptions{})
	w.advance(40)
	stale.Elect(logpos.FirstEra * logpos.EraTerms)
	stale.churn(1)
	stale.archive(stale.Last().Index - 1)
	stale.snapshot(DraftOptions{})
	stale.advance(1)
	w.run("OPEN kept 1")
	wanted := w.Last()
	w.archive(w.archived)
	w.Elect((logpos.FirstEra + 1) * logpos.EraTerms)
	w.advance(1)
	w.snapshot(DraftOptions{})
	w.prune(PruneOptions{Now: w.now, Keep: 5 * time.Second})
	w.expectRestore(wanted.LastPosting().String(), wanted.Index)

	w.advance(20)
	w.snapshot(DraftOptions{})
	if pruned := w.prune(PruneOptions{Now: w.now, Keep: 5 * time.Second}); pruned.Snapshots == 0 {
		t.Errorf("once the last recovery is old, it gives %+v", pruned)
	}
}
