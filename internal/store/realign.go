package store

import (
	"context"
	"errors"
	"fmt"

	"holdout/internal/clock"
	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/voting"
)

// moveUp writes an alignment in one batch. The replica must then be closed, since its window knows nothing of that.
func (r *replica) moveUp(a Alignment, end voting.Position) error {
	v, err := r.view(latest)
	if err != nil {
		return err
	}
	defer v.close()
	b := r.newBatch(0)
	for _, e := range a.Excesses {
		path := appendPath(nil, e.Account, cluster.KeyHash(r.secret, e.Account))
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

// flushAt writes the entries up to an index to the disk, and keeps all later ones in memory.
func (r *replica) flushAt(ctx context.Context, at voting.Index) error {
	r.window.keepAt(at)
	r.window.still.Store(false)
	for r.committedIndex() < at && r.closing.Err() == nil && r.condemned() == nil && clock.Sleep(ctx, pollEvery) {
	}
	if err := errors.Join(r.condemned(), r.closing.Err(), ctx.Err()); err != nil {
		return err
	}
	if err := r.check(r.db.Flush()); err != nil {
		return err
	}
	if committed := r.committedIndex(); committed != at {
		return fmt.Errorf("the store has gone on to index %d", committed)
	}
	return nil
}

// enterEra prepares a database for the era of a forced recovery that goes on from its position. Nothing else may use it meanwhile.
func (r *replica) enterEra() error {
	at := r.applied().Index
	// Pieces from peers may be of later positions than the store's, which it will now never reach.
	r.amend(func(h *holdings) { h.drop(h.fed().Without(h.readable(at)), at) })
	return r.check(r.reindex())
}
