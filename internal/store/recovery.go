package store

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"holdout/internal/api/storeapi"
	"holdout/internal/store/checkpoint"
	"holdout/internal/store/db"
	"holdout/internal/store/repair"
)

func (s *Server) handleRecovery(mux *http.ServeMux) {
	storeapi.Survey.Handle(mux, func(context.Context, struct{}) (storeapi.RecoveryInventory, error) { return s.recoveryInventory() })
	s.handleAudits(mux)
	storeapi.Align.Handle(mux, func(ctx context.Context, a storeapi.Alignment) (struct{}, error) { return struct{}{}, s.align(ctx, a) })
}

var errPreviousUnverified = fmt.Errorf("%w, and has not verified its previous database", repair.ErrRebuilding)

// wholeDatabase is the database in use or, while a rebuild finds no source, the previous one.
// No ruling bars it: a store stays suspect while it has a losing copy there, and a recovery keeps the rulings.
func (s *Server) wholeDatabase() (*db.DB, error) {
	d, old := s.databases.Current(), s.databases.OpenPrevious()
	switch {
	case d != nil && !d.Partitions().Rebuilding:
		return d, d.Quarantined()
	case d == nil || !s.Dir.HasPrevious():
		return nil, repair.ErrRebuilding
	case old == nil || old.Salvaged() == nil:
		return nil, errPreviousUnverified
	case old.Quarantined() != nil || old.Salvaged().Sound != old.Served():
		return nil, fmt.Errorf("%w, and its previous database is damaged", repair.ErrRebuilding)
	}
	return old, nil
}

func checkpointsOf(d *db.DB) *checkpoint.Set {
	if d.Dir.UsePrevious {
		return checkpoint.OfPrevious(d)
	}
	return checkpoint.Of(d)
}

// intact views a share, or the latest of all, in a database that is sound and no longer being copied.
func (s *Server) intact(share storeapi.Share) (*db.View, error) {
	d, err := s.wholeDatabase()
	if err != nil {
		return nil, err
	}
	v, err := d.View(share.At)
	if err != nil {
		return nil, err
	}
	if lacking := share.Partitions.Without(v.Partitions.Readable(v.At.Index)); lacking.Len() > 0 {
		v.Close()
		return nil, fmt.Errorf("the store lacks %d of the partitions at index %d", lacking.Len(), share.At)
	}
	return v, nil
}

func (s *Server) recoveryInventory() (storeapi.RecoveryInventory, error) {
	v, err := s.intact(storeapi.Share{At: db.Latest})
	if errors.Is(err, errPreviousUnverified) {
		at, _ := s.Dir.Receipt(s.Dir.Previous())
		return storeapi.RecoveryInventory{At: db.AppliedState{Position: at}.Moment(s.layout.Current().Format), Unverified: true}, nil
	} else if err != nil {
		return storeapi.RecoveryInventory{}, err
	}
	defer v.Close()
	// After a crash before the first flush, only the redo log has anything.
	past := checkpointsOf(v.DB).Ranges()
	if v.At.Index <= db.Genesis && !slices.ContainsFunc(past, func(r storeapi.RecoverableRange) bool { return r.Through.Writes > 0 }) {
		return storeapi.RecoveryInventory{}, errors.New("the store is empty")
	}
	layout, partitions := s.layout.Current(), v.Partitions.Readable(v.At.Index)
	floor := v.DB.KeepableFrom()
	for i := range past {
		past[i].Through.Format = layout.Format
	}
	return storeapi.RecoveryInventory{At: v.At.Moment(layout.Format), Partitions: partitions, Floor: max(floor.Index, v.Partitions.HighestSince(partitions)), Past: past, Layout: layout.EncodeLayout(), Origin: layout.RestoredFrom, Lineage: v.Lineage(), TableBytes: v.DB.TableSize()}, nil
}

// align leaves the buffer's later entries in memory, so they go when the server closes for the era.
// A share that the buffer does not have is made from a checkpoint.
func (s *Server) align(ctx context.Context, a storeapi.Alignment) error {
	v, err := s.intact(a.Share)
	if err != nil {
		if v, err = s.intact(storeapi.Share{At: db.Latest}); err != nil {
			return err
		}
		defer v.Close()
		if v.DB.Dir.UsePrevious {
			return s.keeper.StagePrevious(ctx, v.DB, a)
		}
		return s.keeper.Rewind(ctx, v.DB, a)
	}
	defer v.Close()
	d := v.DB
	if a.At > a.To.Index || a.At == a.To.Index && (v.At.Term != a.To.Term || v.At.Mark != a.To.Mark) {
		return fmt.Errorf("position %v does not lead to index %d of term %d", v.At.Position, a.To.Index, a.To.Term)
	}
	if d.Dir.UsePrevious {
		return s.keeper.StagePrevious(ctx, d, a)
	}
	if !d.KeepInMemoryAfter(a.At) { // it can still be read, but the redo log has passed it
		return s.keeper.Rewind(ctx, d, a)
	}
	if err := d.FlushAt(ctx, a.At); err != nil {
		return err
	}
	// A partition that is leaving may yet be dropped for a successor which is about to go back to before it had it.
	_, assigned := db.Assignment(s.layout.Current(), s.self, d)
	if checkpoint.Of(d).LeadsTo(a.Share) && a.Partitions.Without(assigned).Len() > 0 && a.At == a.To.Index && len(a.Excesses) == 0 && v.At.Gaps == a.To.Gaps {
		return s.keeper.Rewind(ctx, d, a)
	}
	return checkpoint.Of(d).SaveAlignment(a)
}

// applyAlignment carries a store over to where its era begins, if that was ordered. The order names its
// era, that era's end and the store's index, so it is void once carried out, or if that era never begins.
func (s *Server) applyAlignment() error {
	a, err := s.Dir.Alignment()
	if err != nil {
		return db.ExplainStop(err)
	}
	d, era := s.databases.Current(), s.layout.Current().Era
	if a.Era == 0 || d == nil || a.Era != era.Number || a.To.Index != era.End.Index || a.At != d.Applied().Index || d.Applied().Position == era.End {
		return nil
	}
	checkpoint.Of(d).DiscardAll() // none leads to where it goes
	err = d.Realign(a, era.End)
	s.databases.SetCurrent(nil)
	if err := errors.Join(err, d.Close(err == nil)); err != nil {
		return err
	}
	s.Log.Warn("a forced recovery goes on from this store's data, as of a later position", "era", era.Number, "had", a.At, "position", era.End)
	return s.openDatabase()
}
