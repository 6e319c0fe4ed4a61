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

// realign writes an alignment in one batch. The replica must then be closed, since its window knows nothing of that.
func (d *DB) realign(a Alignment, end voting.Position) error {
	v, err := d.view(latest)
	if err != nil {
		return err
	}
	defer v.close()
	b := d.newBatch(0)
	for _, e := range a.Excesses {
		path := appendPath(nil, e.Account, cluster.KeyHash(d.secret, e.Account))
		old, err := v.stored(path)
		if err != nil {
			return errors.Join(err, b.pebble.Close())
		}
		b.put(path, record{value: engine.Rebalanced(e.Account, old.value, e.Amount)})
	}
	b.set(appliedKey, AppliedState{end, a.To.Times, a.To.Writes}.append(nil))
	d.amend(func(parts *PartitionState) { parts.drop(parts.followed().Without(a.Partitions), a.At) })
	return d.commit(b, true)
}

// flushAt writes the entries up to an index to the disk, and keeps all later ones in memory.
func (d *DB) flushAt(ctx context.Context, at voting.Index) error {
	d.buffer.keepAt(at)
	d.buffer.agingPaused.Store(false)
	for d.committedIndex() < at && d.closing.Err() == nil && d.quarantined() == nil && clock.Sleep(ctx, pollEvery) {
	}
	if err := errors.Join(d.quarantined(), d.closing.Err(), ctx.Err()); err != nil {
		return err
	}
	if err := d.check(d.pebble.Flush()); err != nil {
		return err
	}
	if committed := d.committedIndex(); committed != at {
		return fmt.Errorf("the store has gone on to index %d", committed)
	}
	return nil
}

// enterEra prepares a database for the era of a forced recovery that goes on from its position. Nothing else may use it meanwhile.
func (d *DB) enterEra() error {
	at := d.applied().Index
	// Pieces from peers may be of later positions than the store's, which it will now never reach.
	d.amend(func(parts *PartitionState) { parts.drop(parts.followed().Without(parts.readable(at)), at) })
	return d.check(d.reindex())
}
