package backuprepo

import (
	"math/rand/v2"
	"time"

	"holdout/internal/cluster"
)

// sufferMishaps mixes the storm's steps with faults that take several steps in a row to do harm.
func (s *storm) sufferMishaps() {
	if s.dice.IntN(3) == 0 {
		s.beginWithoutALeader()
	}
	s.advance(10)
	s.snapshot(DraftOptions{Full: true})
	steps := []func(){s.beginBackup, s.endBackup, s.pruneAmidFaults, s.upset}
	mishaps := []func(){s.returnToOldDisks, s.backUpSlowly, s.failABackup, s.freezeAnObject, s.loseTheNewestSegments, s.damageAKey, s.overtakeAFullBackup}
	for _, i := range s.dice.Perm(len(mishaps))[:3] {
		s.advance(1 + s.dice.IntN(3))
		steps[s.dice.IntN(len(steps))]()
		for len(s.drafts) > 0 || s.damaged {
			s.advance(1)
			s.endBackup()
		}
		s.expectNewSnapshot()
		mishaps[i]()
		s.expectNewSnapshot()
		s.pruneAmidFaults()
	}
}

func (s *storm) expectNewSnapshot() {
	s.advance(1)
	s.snapshot(DraftOptions{})
	s.expectRestore("", s.Last().Index)
}

// somePiece is an object of the newest snapshot.
func (s *storm) somePiece() string {
	all := vouched(s.catalog().Snapshots)
	pieces := s.piecesOf(all[len(all)-1])
	return pieces[s.dice.IntN(len(pieces))].name
}

func (s *storm) damageAnObject() {
	name := s.somePiece()
	s.alter(name, flipABit)
	s.altered[name] = true
}

func (s *storm) beginWithoutALeader() {
	s.advance(5)
	saved := s.snapshot(DraftOptions{Leaderless: true})
	s.advance(5)
	s.snapshot(DraftOptions{})
	s.prune(PruneOptions{Now: s.now, Keep: time.Hour})
	s.damageAnObject()
	_, _ = s.keyless(s.bucket).Prune(s.t.Context(), PruneOptions{Now: s.now}) // it may refuse
	s.expectRestore(saved.ID, saved.Index)
}

// returnToOldDisks leaves a snapshot of writes that are then given up. The archive passes it, as that of release 1.2.0 did.
func (s *storm) returnToOldDisks() {
	entries := s.snapshotALostHistory()
	s.advance(1)
	if entries%2 == 0 { // before the archive has reached that snapshot
		s.prune(PruneOptions{Now: s.now})
	}
	s.advance(3 * entries)
	s.expectRestore("", s.Last().Index)
	s.pruneAmidFaults()
}

func (s *storm) snapshotALostHistory() (entries int) {
	lost, seed, entries := newWorld(s.t), s.dice.Uint64(), 3+s.dice.IntN(5)
	for _, event := range s.past {
		event(lost)
	}
	lost.bucket, lost.Cluster, lost.random = s.bucket, s.Cluster, rand.New(rand.NewPCG(seed, 0))
	lost.churn(entries)
	s.lost[lost.snapshot(DraftOptions{}).ID] = true
	s.happen(func(w *world) { w.Elect(w.Term + 50) })
	wentBack := lost.now
	s.happen(func(w *world) { w.now = wentBack })
	return entries
}

func (s *storm) backUpSlowly() {
	s.advance(1)
	slow, index := s.begin(DraftOptions{Full: true}, s.dice.IntN(20)), len(s.Entries)-1
	slow.KeepAlive(s.t.Context())
	time.Sleep(pulseLife + time.Duration(s.dice.IntN(2))*draftLife + time.Minute)
	s.expectNewSnapshot()
	s.pruneAmidFaults()
	must(s.t, s.finish(slow, index))
}

func (s *storm) failABackup() {
	d := s.begin(DraftOptions{Full: true}, cluster.Partitions)
	d.KeepAlive(s.t.Context())
	d.Abandon(s.t.Context())
	if pruned := s.prune(PruneOptions{Now: s.now}); pruned.DataObjects == 0 {
		s.t.Fatalf("after a failed backup, a prune frees no room: %+v", pruned)
	}
}

func (s *storm) freezeAnObject() {
	name := s.somePiece()
	s.bucket.Freeze(name)
	s.altered[name] = true
}

func (s *storm) loseTheNewestSegments() {
	var newest []Segment
	for range 1 + s.dice.IntN(3) {
		newest = append(newest, s.advance(2))
	}
	w := s.fork(s.t)
	for _, segment := range newest[s.dice.IntN(len(newest)):] {
		must(s.t, w.bucket.Delete(s.t.Context(), segment.name()))
	}
	w.expectRefusal("", "missing")
}

func (s *storm) damageAKey() {
	w, name := s.fork(s.t), s.somePiece()
	w.alter(name, changeALetterAfter("-> X25519 "))
	w.expectRefusal("", name, errDamaged.Error())
}

func (s *storm) overtakeAFullBackup() {
	s.damageAnObject()
	s.advance(1)
	earlier := s.begin(DraftOptions{}, s.dice.IntN(20))
	full, index := s.begin(DraftOptions{Full: true}, s.dice.IntN(20)), len(s.Entries)-1
	s.expectNewSnapshot()
	s.advance(1)
	if s.finish(earlier, len(s.Entries)-1) != nil {
		earlier.Abandon(s.t.Context())
	}
	must(s.t, s.finish(full, index))
}
