package store

import (
	"context"
	"errors"
	"fmt"
	"net/http"
)

func (s *Server) handleRecovery(mux *http.ServeMux) {
	Survey.Handle(mux, func(context.Context, struct{}) (Remains, error) { return s.recoveryInventory() })
	s.handleAudits(mux)
	Align.Handle(mux, func(ctx context.Context, a Alignment) (struct{}, error) { return struct{}{}, s.align(ctx, a) })
}

// intact views a share, or the latest of all, in a database that is sound and no longer being copied.
func (s *Server) intact(share Share) (*view, error) {
	d := s.databases.Current()
	if d == nil || d.Partitions().rebuilding {
		return nil, errRebuilding
	}
	if why := d.quarantined(); why != nil {
		return nil, why
	}
	v, err := d.view(share.At)
	if err != nil {
		return nil, err
	}
	if lacking := share.Partitions.Without(v.Partitions.readable(v.at.Index)); lacking.Len() > 0 {
		v.close()
		return nil, fmt.Errorf("the store lacks %d of the partitions at index %d", lacking.Len(), share.At)
	}
	return v, nil
}

func (s *Server) recoveryInventory() (Remains, error) {
	v, err := s.intact(Share{At: latest})
	if err != nil {
		return Remains{}, err
	}
	defer v.close()
	if v.at.Index <= genesis {
		return Remains{}, errors.New("the store is empty")
	}
	layout, partitions := s.layout.Current(), v.Partitions.readable(v.at.Index)
	floor, _ := v.DB.readableRange()
	past := Of(v.DB).ranges()
	for i := range past {
		past[i].Through.Format = layout.Format
	}
	return Remains{At: v.at.moment(layout.Format), Partitions: partitions, Floor: max(floor.Index, v.Partitions.highestSince(partitions)), Past: past, Layout: layout.EncodeLayout(), Origin: layout.RestoredFrom, Lineage: v.lineage(), TableBytes: v.DB.tableSize()}, nil
}

// align leaves the window's later entries in memory, so they go when the server closes for the era.
// A share that the window does not have is made from a checkpoint.
func (s *Server) align(ctx context.Context, a Alignment) error {
	v, err := s.intact(a.Share)
	if err != nil {
		if v, err = s.intact(Share{At: latest}); err != nil {
			return err
		}
		defer v.close()
		return s.keeper.rewind(ctx, v.DB, a)
	}
	defer v.close()
	d := v.DB
	if a.At > a.To.Index || a.At == a.To.Index && (v.at.Term != a.To.Term || v.at.Mark != a.To.Mark) {
		return fmt.Errorf("position %v does not lead to index %d of term %d", v.at.Position, a.To.Index, a.To.Term)
	}
	if err := d.flushAt(ctx, a.At); err != nil {
		return err
	}
	// A partition that is leaving may yet be dropped for a successor which is about to go back to before it had it.
	_, assigned := assignment(s.layout.Current(), s.self, d)
	if Of(d).leadsTo(a.Share) && a.Partitions.Without(assigned).Len() > 0 && a.At == a.To.Index && len(a.Excesses) == 0 {
		return s.keeper.rewind(ctx, d, a)
	}
	return Of(d).saveAlignment(a)
}

// applyAlignment carries a store over to where its era begins, if that was ordered. The order names its
// era, that era's end and the store's index, so it is void once carried out, or if that era never begins.
func (s *Server) applyAlignment() error {
	a, err := s.Dir.alignment()
	if err != nil {
		return diskFailed(err)
	}
	d, era := s.databases.Current(), s.layout.Current().Era
	if a.Era == 0 || d == nil || a.Era != era.Number || a.To.Index != era.End.Index || a.At != d.applied().Index || d.applied().Position == era.End {
		return nil
	}
	Of(d).discardAll() // none leads to where it goes
	err = d.realign(a, era.End)
	s.databases.setCurrent(nil)
	if err := errors.Join(err, d.close(err == nil)); err != nil {
		return err
	}
	s.log.Warn("a forced recovery goes on from this store's data, as of a later position", "era", era.Number, "had", a.At, "position", era.End)
	return s.openDatabase()
}
