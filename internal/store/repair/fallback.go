package repair

import (
	"errors"
	"holdout/internal/logpos"

	"holdout/internal/cluster"
	"holdout/internal/store/db"
	"holdout/internal/store/storeconf"
)

// A store that is out of service may still have the last copy of a partition, and the log of whoever asks for it may
// have all that follows. So the store offers what it has. That is a database which its own log has left behind or,
// once its rebuild finds no source, the previous database and the unfinished one. A damaged database offers only what
// has been salvaged. The asker checks the position, as with any source.

// LastResort gives the database from which a store that does not serve can meet a request, or nil.
func (s *Databases) LastResort(since logpos.Index, wanted cluster.PartitionSet, d *db.DB, problem error) *db.DB {
	old := s.fallback.Load()
	switch {
	case d == nil:
		if old != nil && old.Salvaged() != nil {
			return old
		}
		return nil
	case d.Quarantined() != nil:
		if d.IsDamaged() && d.Salvaged() != nil {
			return d
		}
		return nil
	case !errors.As(problem, new(Stranded)) && (problem != ErrRebuilding || s.progress.HeldUp() == nil && old == nil):
		return nil
	}
	if old == nil || old.Salvaged() == nil || old.Applied().Index < since && d.Served().Len() > 0 || d.Served().Intersect(wanted).Len() > 0 {
		return d
	}
	return old
}

// Orphans returns the partitions that a store in service offers from its previous database, and that database.
func (s *Databases) Orphans() (*db.DB, cluster.PartitionSet) {
	old, orphans := s.fallback.Load(), s.orphans.Load()
	if old == nil || orphans == nil || old.Salvaged() == nil || s.IsOldImage(old) {
		return nil, cluster.PartitionSet{}
	}
	return old, orphans.Intersect(old.Salvaged().Sound)
}

// openFallback opens the previous database, and tries only once until closeFallback is called. If the current
// one does not open, it takes whichever will be the previous one when a rebuild begins.
func (a *Repairer) openFallback(current *db.DB) {
	if a.triedFallback || current != nil && !a.Dir.HasPrevious() {
		return
	}
	a.triedFallback = true
	env := a.Environment
	env.Dir.UsePrevious, env.Budget = current != nil || a.Dir.PreviousIsAhead(), storeconf.DivideMemory(storeconf.MinMemoryBytes)
	var old *db.DB
	err := db.ErrDamaged
	if env.Dir.UsePrevious {
		old, err = db.Open(env, db.AppliedState{}, db.HoldingAll(0, cluster.PartitionSet{}))
	}
	if errors.Is(err, db.ErrDamaged) {
		old, err = db.OpenCorrupt(env)
	}
	if err != nil {
		a.Log.Warn("a database that is out of service cannot be offered to peers", "why", err)
		return
	}
	if at := old.Applied(); !a.layout.Current().Era.Had(at.Position) || old.Served() != old.Partitions().Held {
		_ = old.Close(false) // it has, or may have, writes that a recovery gave up
		return
	}
	old.StartSalvage() // it may have been set aside for damage
	a.databases.fallback.Store(old)
}

// closeFallback comes before the previous database is moved or deleted.
func (a *Repairer) closeFallback() error {
	a.triedFallback = false
	a.databases.orphans.Store(nil)
	if old := a.databases.fallback.Swap(nil); old != nil {
		return old.Close(false)
	}
	return nil
}

// ownSalvage is what a rebuild that began now could fetch from the database that would then be the previous one.
//
// That may be every partition, if the damage is in an index or in records that are no longer read. But a store also reads
// on through the open file of one that has been deleted or replaced. So the checkpoints, which mend that, must have failed first.
func (a *Repairer) ownSalvage(old *db.DB, atLeast logpos.Index) *db.Salvage {
	var own *db.Salvage
	switch fallback := a.databases.fallback.Load(); {
	case old == nil || old.IsEmptyOrUnfinished():
		if fallback != nil && !a.databases.IsOldImage(fallback) {
			own = fallback.Salvaged()
		}
	case old.IsDamaged() && !a.Dir.PreviousIsAhead() && !a.databases.IsOldImage(old):
		if own = old.Salvaged(); own != nil && old.Partitions().Held.Without(own.Sound).Len() == 0 && !a.reconstructionIsHopeless() {
			return nil
		}
	}
	if own == nil || own.At.Index < atLeast {
		return nil
	}
	return own
}
