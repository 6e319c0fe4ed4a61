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

// LastResort gives the database from which a store that does not serve can meet a request, or nil.
func (s *databases) LastResort(since voting.Index, wanted cluster.PartitionSet, d *DB, problem error) *DB {
	old := s.fallback.Load()
	switch {
	case d == nil:
		if old != nil && old.salvaged() != nil {
			return old
		}
		return nil
	case d.quarantined() != nil:
		if d.isDamaged() && d.salvaged() != nil {
			return d
		}
		return nil
	case !errors.As(problem, new(stranded)) && (problem != errRebuilding || s.progress.heldUp() == nil && old == nil):
		return nil
	}
	if old == nil || old.salvaged() == nil || old.applied().Index < since && d.served().Len() > 0 || d.served().Intersect(wanted).Len() > 0 {
		return d
	}
	return old
}

// openFallback opens the previous database, once for each rebuild that is held up. If the current
// one does not open, it takes whichever will be the previous one when a rebuild begins.
func (a *repairer) openFallback(current *DB) {
	if a.triedFallback || a.progress.heldUp() == nil || current != nil && !a.Dir.hasPrevious() {
		return
	}
	a.triedFallback = true
	env := a.Environment
	env.Dir.UsePrevious, env.budget = current != nil || a.Dir.previousIsAhead(), DivideMemory(minMemoryBytes)
	var old *DB
	err := errDamaged
	if env.Dir.UsePrevious {
		old, err = OpenPlainDB(env, AppliedState{}, HoldingAll(0, cluster.PartitionSet{}))
	}
	if errors.Is(err, errDamaged) {
		old, err = OpenCorrupt(env)
	}
	if err != nil {
		a.log.Warn("a database that is out of service cannot be offered to peers", "why", err)
		return
	}
	if at := old.applied(); !a.layout.Current().Era.Had(at.Position) || old.served() != old.Partitions().held {
		_ = old.close(false) // it has, or may have, writes that a recovery gave up
		return
	}
	old.startSalvage() // it may have been set aside for damage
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

// ownSalvage is what a rebuild that began now could fetch from the database that would then be the previous one.
// A database with nothing wrong in any partition has none: that would be a copy for no known gain.
func (a *repairer) ownSalvage(old *DB, atLeast voting.Index) *Salvage {
	var own *Salvage
	switch fallback := a.databases.fallback.Load(); {
	case old == nil || old.isEmptyOrUnfinished():
		if fallback != nil {
			own = fallback.salvaged()
		}
	case old.isDamaged() && !a.Dir.previousIsAhead():
		if own = old.salvaged(); own != nil && old.Partitions().held.Without(own.sound).Len() == 0 {
			return nil
		}
	}
	if own == nil || own.at.Index < atLeast {
		return nil
	}
	return own
}
