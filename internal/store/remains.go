package store

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"

	"holdout/internal/clock"
	"holdout/internal/engine"
	"holdout/internal/storage/blockio"
	"holdout/internal/storage/datadir"
	"holdout/internal/voting"
)

// alignmentFile is an Alignment that waits for its era.
const alignmentFile = "alignment.json"

func (s *Server) handleRecovery(mux *http.ServeMux) {
	Survey.Handle(mux, func(context.Context, struct{}) (Remains, error) { return s.remains() })
	s.handleAudits(mux)
	Align.Handle(mux, func(ctx context.Context, a Alignment) (struct{}, error) { return struct{}{}, s.align(ctx, a) })
}

// intact views a share, or the latest of all, in a database that is sound and no longer being copied.
func (s *Server) intact(share Share) (*view, error) {
	r := s.replica.Load()
	if r == nil || r.holdings().rebuilding {
		return nil, errHalfMade
	}
	if why := r.condemned(); why != nil {
		return nil, why
	}
	v, err := r.view(share.At)
	if err != nil {
		return nil, err
	}
	if lacking := share.Partitions.Without(v.holdings.readable(v.at.Index)); lacking.Len() > 0 {
		v.close()
		return nil, fmt.Errorf("the store lacks %d of the partitions at index %d", lacking.Len(), share.At)
	}
	return v, nil
}

func (s *Server) remains() (Remains, error) {
	v, err := s.intact(Share{At: latest})
	if err != nil {
		return Remains{}, err
	}
	defer v.close()
	if v.at.Index <= genesis {
		return Remains{}, errors.New("the store is empty")
	}
	layout, partitions := s.layout.Current(), v.holdings.readable(v.at.Index)
	floor, _ := v.replica.window.reach()
	past := v.replica.past.reaches()
	for i := range past {
		past[i].Through.Format = layout.Format
	}
	return Remains{At: v.moment(layout.Format), Partitions: partitions, Floor: max(floor.Index, v.holdings.highestSince(partitions)), Past: past, Layout: layout.EncodeLayout(), Origin: layout.RestoredFrom, Lineage: v.lineage(), TableBytes: v.replica.tableBytes.Load()}, nil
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
		return s.rewind(ctx, v.replica, a)
	}
	defer v.close()
	r := v.replica
	if a.At > a.To.Index || a.At == a.To.Index && (v.at.Term != a.To.Term || v.at.Mark != a.To.Mark) {
		return fmt.Errorf("position %v does not lead to index %d of term %d", v.at.Position, a.To.Index, a.To.Term)
	}
	r.window.keepAt(a.At)
	r.window.still.Store(false)
	for voting.Index(r.committed.Load()) < a.At && r.closing.Err() == nil && r.condemned() == nil && clock.Sleep(ctx, pollEvery) {
	}
	if err := errors.Join(r.condemned(), r.closing.Err(), ctx.Err()); err != nil {
		return err
	}
	if err := r.check(r.db.Flush()); err != nil {
		return err
	}
	if at := voting.Index(r.committed.Load()); at != a.At {
		return fmt.Errorf("the store has gone on to index %d", at)
	}
	// A partition that is leaving may yet be dropped for a successor which is about to go back to before it had it.
	_, assigned := s.assignment(r)
	if _, ok := r.past.checkpointFor(a.Share); ok && a.Partitions.Without(assigned).Len() > 0 && a.At == a.To.Index && len(a.Excesses) == 0 {
		return s.rewind(ctx, r, a)
	}
	r.past.tending.Lock()
	defer r.past.tending.Unlock()
	encoded, err := json.Marshal(a)
	if err := errors.Join(err, s.shelf.removeOrder(a)); err != nil {
		return err
	}
	return datadir.WriteFileOn(s.shelf.files, s.shelf.files.PathJoin(s.shelf.root, alignmentFile), encoded)
}

// alignment is the last order that needed no stage. It is zero if there is none that can be read.
func (s shelf) alignment() (a Alignment, err error) {
	encoded, err := datadir.ReadFileOn(s.files, s.files.PathJoin(s.root, alignmentFile))
	if errors.Is(err, fs.ErrNotExist) || blockio.Unreadable(err) || err == nil && json.Unmarshal(encoded, &a) != nil {
		return Alignment{}, nil
	}
	return a, err
}

// takeUpAlignment carries a store over to where its era begins, if that was ordered. The order names its
// era, that era's end and the store's index, so it is void once carried out, or if that era never begins.
func (s *Server) takeUpAlignment() error {
	a, err := s.shelf.alignment()
	if err != nil {
		return diskFailed(err)
	}
	r, era := s.replica.Load(), s.layout.Current().Era
	if a.Era == 0 || r == nil || a.Era != era.Number || a.To.Index != era.End.Index || a.At != r.applied().Index || r.applied().Position == era.End {
		return nil
	}
	err = r.moveUp(a, era.End)
	s.replica.Store(nil)
	if err := errors.Join(err, r.close(err == nil)); err != nil {
		return err
	}
	s.log.Warn("a forced recovery goes on from this store's data, as of a later position", "era", era.Number, "had", a.At, "position", era.End)
	return s.openDatabase()
}

// moveUp writes an alignment in one batch. The replica must then be closed, since its window knows nothing of that.
func (r *replica) moveUp(a Alignment, end voting.Position) error {
	v, err := r.view(latest)
	if err != nil {
		return err
	}
	defer v.close()
	r.tend(r.past.dropAll) // none leads to where it goes
	b := r.newBatch(0)
	for _, e := range a.Excesses {
		path := appendPath(nil, e.Account, r.secret.Hash(e.Account))
		old, err := v.stored(path)
		if err != nil {
			return errors.Join(err, b.pebble.Close())
		}
		b.put(path, record{value: engine.Rebalanced(e.Account, old.value, e.Amount)})
	}
	b.set(markKey, mark{end, a.To.Times, a.To.Writes}.append(nil))
	r.amend(func(h *holdings) { h.drop(h.fed().Without(a.Partitions), a.At) })
	return r.commit(b, true)
}
