package backuprepo

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"holdout/internal/lab/backuptest"
	"holdout/internal/storage/objstore"
)

// runOverS3 takes the storm's steps through the real S3 client, past a proxy and a server that keep failing.
func (s *storm) runOverS3() {
	s.server = &backuptest.S3{Dice: rand.New(rand.NewPCG(s.dice.Uint64(), 0)), Versioned: s.dice.IntN(2) == 0}
	s.takeSteps(8)
	for s.damaged {
		s.advance(1)
		s.endBackup()
	}
	s.expectNewSnapshot()
	[]func(){s.freezeAnObject, s.listOutOfOrder, s.overtakeAFullBackup}[s.dice.IntN(3)]()
	s.expectNewSnapshot()
	if pruned := s.prune(PruneOptions{Now: s.now}); pruned.KeepsVersions != s.server.Versioned {
		s.t.Errorf("with versioning %v, the prune gives %+v", s.server.Versioned, pruned)
	}
	s.checkTimeline()
}

func (s *storm) listOutOfOrder() {
	w := s.fork(s.t)
	w.server = &backuptest.S3{Unsorted: true}
	if c, err := w.reader().Catalog(s.t.Context()); err == nil && !slices.Equal(c.Timeline(), s.catalog().Timeline()) {
		s.t.Errorf("names out of order give the timeline %+v", c.Timeline())
	}
}

// sufferLosses has the storage lose or hide what a restore or a prune relies on.
func (s *storm) sufferLosses() {
	s.advance(10)
	losses := []func(){
		s.unmountTheShare, s.loseAManifest, s.loseTheEndOfAnEra, s.loseASegmentWithItsRecord, s.damageTheRecordOfASiteThatLeft,
		s.damageASnapshotWithoutChecksums, s.hideEachListing, s.hideTheManifests, s.saveAnOldSiteLate, s.damageTheOnlyVouchedSnapshot,
	}
	for _, i := range s.dice.Perm(len(losses))[:3] {
		s.expectNewSnapshot()
		s.advance(1 + s.dice.IntN(3))
		losses[i]()
		s.expectNewSnapshot()
		s.pruneAmidFaults()
	}
}

// unmountTheShare takes a directory away under commands that have opened the repository in it.
func (s *storm) unmountTheShare() {
	ctx, share := s.t.Context(), filepath.Join(s.t.TempDir(), "share")
	directory, err := objstore.Open(share)
	must(s.t, err)
	r := s.writer(directory)
	must(s.t, os.Rename(share, share+".elsewhere"))
	must(s.t, os.Mkdir(share, 0o700))
	_, listing := r.Catalog(ctx)
	_, archiving := r.WriteSegment(ctx, s.Term.Era(), "ash", true, s.runAfter(s.archived-1))
	_, beginning := r.Begin(ctx, DraftOptions{Full: s.dice.IntN(2) == 0})
	for _, err := range []error{listing, archiving, beginning} {
		expectError(s.t, err, "not mounted")
	}
	if written, err := os.ReadDir(share); err != nil || len(written) > 0 {
		s.t.Errorf("the mount point has %v, %v", written, err)
	}
}

func (s *storm) loseAManifest() {
	w := s.fork(s.t)
	w.snapshot(DraftOptions{})
	all := w.bucket.Names(snapshotsDir)
	name := all[s.dice.IntN(len(all))]
	must(s.t, w.bucket.Delete(s.t.Context(), name))
	expectError(s.t, w.verify(), name)
}

func (s *storm) loseTheEndOfAnEra() {
	last := s.advance(2)
	s.forceARecovery()
	s.archived--
	s.happen(func(w *world) { w.churn(2) })
	s.archive(s.archived + 1) // which begins the new era's archive
	w := s.fork(s.t)
	must(s.t, w.bucket.Delete(s.t.Context(), last.name()))
	expectError(s.t, w.verify(), segmentsFrom(last.Last.Era, last.Last.Index))
}

func (s *storm) loseASegmentWithItsRecord() {
	last, record := s.advance(2), endNameOf(s.Term.Era(), "ash")
	w := s.fork(s.t)
	must(s.t, w.bucket.Delete(s.t.Context(), last.name()))
	must(s.t, w.bucket.Delete(s.t.Context(), record))
	w.expectRefusal("", record)
	expectError(s.t, w.verify(), record)
}

func (s *storm) damageTheRecordOfASiteThatLeft() {
	_, err := s.writer(s.bucket).WriteSegment(s.t.Context(), s.Term.Era(), "chi", false, s.runAfter(s.archived-1))
	must(s.t, err)
	s.alter(endNameOf(s.Term.Era(), "chi"), flipABit)
	s.advance(1)
	s.snapshot(DraftOptions{})
	s.expectRefusal("", endNameOf(s.Term.Era(), "chi")) // the record may have named a later segment
	s.expectRestore(s.timeAt(s.archived), s.archived)
	s.prune(PruneOptions{Now: s.now})
	must(s.t, s.verify())
}

// damageASnapshotWithoutChecksums takes one as release 1.2.0 did.
func (s *storm) damageASnapshotWithoutChecksums() {
	w, at, sound := s.fork(s.t), s.Last().Moment, s.ways()[s.Last().Index]
	w.History = &backuptest.History{Cluster: s.Cluster, Term: s.Term, Entries: slices.Clone(s.Entries)}
	w.snapshotInFormat7(DraftOptions{Full: true})
	w.Entries[at.Index].Moment = at
	w.alter((&storm{world: w, dice: s.dice}).somePiece(), flipABit)
	for _, r := range []*Repository{w.keyless(w.bucket), w.reader()} {
		_, _ = r.Prune(s.t.Context(), PruneOptions{Now: s.now, NoneMissing: true}) // it may refuse
		w.expectRestore(sound, at.Index)
	}
}

// hideEachListing prunes beside a backup, as often as a prune has listings. Each time another of them is empty.
func (s *storm) hideEachListing() {
	running := s.fork(s.t)
	running.begin(DraftOptions{Full: true}, 100+s.dice.IntN(100))
	for n, reached := int64(1), true; reached; n++ {
		w := running.fork(s.t)
		lying, listings := withEmptyListing(w.bucket, n)
		_, _ = w.keyless(lying).Prune(s.t.Context(), PruneOptions{Now: s.now}) // it may refuse
		if reached = listings.Load() >= n; !slices.Equal(w.bucket.Names(dataDir), running.bucket.Names(dataDir)) {
			s.t.Fatalf("after listing %d was empty, data was deleted beside a backup", n)
		}
	}
}

// hideTheManifests lists none once a prune has first listed the drafts.
func (s *storm) hideTheManifests() {
	w, hidden := s.fork(s.t), false
	watched := w.bucket.With(func(_, name string) error {
		if name == pendingDir {
			hidden = true
		}
		return nil
	})
	shown := func(o *objstore.Object) bool { return !hidden || !strings.HasPrefix(o.Name, snapshotsDir) }
	_, _ = w.keyless(editedListings{watched, func() func(*objstore.Object) bool { return shown }}).Prune(s.t.Context(), PruneOptions{Now: s.now}) // it may refuse
	w.expectRestore("", s.Last().Index)
}

func (s *storm) waitTwoHours() {
	time.Sleep(2 * time.Hour)
	now := time.Now()
	s.happen(func(w *world) { w.now = now })
	s.advance(1)
}

// saveAnOldSiteLate saves the writes that a forced recovery gave up, long after the new era's first snapshot.
func (s *storm) saveAnOldSiteLate() {
	s.happen(func(w *world) { w.churn(3) })
	givenUp := s.Last().Moment
	s.forceARecovery()
	s.expectNewSnapshot()
	s.waitTwoHours()
	s.snapshot(DraftOptions{}) // which makes the first one old
	saved, _, err := s.trySnapshot(s.writer(s.bucket), DraftOptions{Leaderless: true}, givenUp)
	must(s.t, err)
	for _, now := range []time.Time{s.now, s.now.AddDate(1, 0, 0)} {
		s.prune(PruneOptions{Now: now, Keep: time.Hour})
	}
	s.expectRestore(saved.ID, saved.Index)
}

func (s *storm) damageTheOnlyVouchedSnapshot() {
	w := s.fork(s.t)
	w.bucket = backuptest.NewBucket()
	saved := w.snapshot(DraftOptions{Leaderless: true})
	s.waitTwoHours()
	w.snapshot(DraftOptions{})
	w.alter((&storm{world: w, dice: s.dice}).somePiece(), flipABit)
	_, _ = w.keyless(w.bucket).Prune(s.t.Context(), PruneOptions{Now: s.now}) // it may refuse
	w.expectRestore(saved.ID, saved.Index)
}
