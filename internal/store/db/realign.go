package db

import (
	"context"
	"errors"
	"fmt"

	"holdout/internal/api/storeapi"
	"holdout/internal/clock"
	"holdout/internal/cluster"
	"holdout/internal/engine/schema"
	"holdout/internal/logpos"
	"holdout/internal/store/keyspace"
	"holdout/internal/store/storeconf"
)

// Realign writes an alignment in one batch. The database must then be closed, since its buffer knows nothing of that.
func (d *DB) Realign(a storeapi.Alignment, end logpos.Position) error {
	v, err := d.View(Latest)
	if err != nil {
		return err
	}
	defer v.Close()
	b := d.newBatch(0)
	for _, e := range a.Excesses {
		path := keyspace.AppendPath(nil, e.Account, cluster.KeyHash(d.Secret, e.Account))
		old, err := v.stored(path)
		if err != nil {
			return errors.Join(err, b.pebble.Close())
		}
		b.put(path, Record{Value: schema.Rebalanced(e.Account, old.Value, e.Amount)})
	}
	b.set(keyspace.AppliedKey, AppliedState{Position: end, Times: a.To.Times, Writes: a.To.Writes}.Append(nil))
	d.Amend(func(parts *PartitionState) {
		parts.Drop(parts.Followed().Without(a.Partitions), a.At)
		parts.Unchanged = Unchanged{} // it may skip entries
	})
	if err := d.commit(b, true); err != nil {
		return err
	}
	return d.pebble.Flush() // Close saves nothing on a full disk, and no log has this batch
}

// FlushAt writes the entries up to an index to the disk, and keeps all later ones in memory.
func (d *DB) FlushAt(ctx context.Context, at logpos.Index) error {
	d.buffer.KeepAt(at)
	d.buffer.EndSegmentsAt(nil)
	d.buffer.PauseAging(false)
	for d.CommittedIndex() < at && d.closing.Err() == nil && d.Quarantined() == nil && clock.Sleep(ctx, storeconf.PollEvery) {
	}
	if err := errors.Join(d.Quarantined(), d.closing.Err(), ctx.Err()); err != nil {
		return err
	}
	if err := d.Check(errors.Join(d.writeBack(), d.pebble.Flush())); err != nil {
		return err
	}
	if committed := d.CommittedIndex(); committed != at {
		return fmt.Errorf("the store has gone on to index %d", committed)
	}
	return nil
}

// EnterEra prepares a database for the era of a forced recovery that goes on from its position. Nothing else may use it meanwhile.
func (d *DB) EnterEra() error {
	at := d.Applied().Index
	// Chunks from peers may be of later positions than the store's, which it will now never reach.
	d.Amend(func(parts *PartitionState) { parts.Drop(parts.Followed().Without(parts.Readable(at)), at) })
	return d.Check(d.reindex())
}
