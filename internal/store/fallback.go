package store

import (
	"errors"

	"holdout/internal/cluster"
	"holdout/internal/voting"
)

// A store that is out of service may yet have the last copy of a partition, and the log of
// whoever asks for it all that follows. So it supplies what it has: from a database that its own
// log has left behind or, once its rebuild has no source, from the previous and the half-made one.
// A damaged one supplies as sift.go says. The asker checks the position, as with any source.

// lastResort gives the database from which a store that does not serve can meet a request, or nil.
func (s *databases) lastResort(since voting.Index, wanted cluster.PartitionSet, r *replica, problem error) *replica {
	old := s.fallback.Load()
	switch {
	case r == nil:
		if old != nil && old.siftResult() != nil {
			return old
		}
		return nil
	case r.condemned() != nil:
		if r.isDamaged() && r.siftResult() != nil {
			return r
		}
		return nil
	case !errors.As(problem, new(stranded)) && (problem != errHalfMade || s.progress.heldUp() == nil && old == nil):
		return nil
	}
	if old == nil || old.siftResult() == nil || old.applied().Index < since && r.served().Len() > 0 || r.served().Intersect(wanted).Len() > 0 {
		return r
	}
	return old
}

// openFallback opens the previous database, once for each rebuild that is held up. If the current
// one does not open, it takes whichever will be the previous one when a rebuild begins.
func (a *repairer) openFallback(current *replica) {
	if a.triedFallback || a.progress.heldUp() == nil || current != nil && !a.shelf.hasPrevious() {
		return
	}
	a.triedFallback = true
	env := a.environment
	env.shelf.back, env.budget = current != nil || a.shelf.previousIsAhead(), divide(minMemoryBytes)
	var old *replica
	err := errDamaged
	if env.shelf.back {
		old, err = openReplica(env, mark{}, holdingAll(0, cluster.PartitionSet{}))
	}
	if errors.Is(err, errDamaged) {
		old, err = openWreck(env)
	}
	if err != nil {
		a.log.Warn("a database that is out of service cannot be offered to peers", "why", err)
		return
	}
	if at := old.applied(); !a.layout.Current().Era.Had(at.Position) || old.served() != old.holdings().held {
		_ = old.close(false) // it has, or may have, writes that a recovery gave up
		return
	}
	old.sift() // it may have been set aside for damage
	a.databases.fallback.Store(old)
}

// closeFallback comes before the previous database is moved or deleted.
func (a *repairer) closeFallback() error {
	a.triedFallback = false
	if old := a.databases.fallback.Swap(nil); old != nil {
		return old.close(false)
	}
	return nil
}

// ownShare is what a rebuild that began now could fetch from the database that would then be the previous one.
// A database with nothing wrong in any partition has none: that would be a copy for no known gain.
func (a *repairer) ownShare(old *replica, atLeast voting.Index) *sifted {
	var own *sifted
	switch fallback := a.databases.fallback.Load(); {
	case old == nil || old.worthless():
		if fallback != nil {
			own = fallback.siftResult()
		}
	case old.isDamaged() && !a.shelf.previousIsAhead():
		if own = old.siftResult(); own != nil && old.holdings().held.Without(own.sound).Len() == 0 {
			return nil
		}
	}
	if own == nil || own.at.Index < atLeast {
		return nil
	}
	return own
}
