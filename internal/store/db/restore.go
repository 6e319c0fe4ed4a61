package db

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"holdout/internal/clock"
	"holdout/internal/cluster"
	"holdout/internal/engine/schema"
	"holdout/internal/storage/backupfile"
)

const (
	// restoreBatchBytes is large enough that a partition's ids fill their blocks.
	restoreBatchBytes = 1 << 20
	// restoreBatches is how many are being filled, waiting or being written at any time.
	restoreBatches = 8
)

// ErrNoRoomToRestore ends a restore before a write fails.
var ErrNoRoomToRestore = errors.New("the disk has no room for all of this store's records; grow it, or restore into more stores")

// restoreBatch is a chunk, and the memory of its keys and values.
type restoreBatch struct {
	Chunk
	data []byte
}

// Restore writes records into a new database that follows no log. A key may come several times, and the last counts. A nil value deletes it.
// One goroutine reads the records into batches while another writes them.
func (d *DB) Restore(ctx context.Context, records func(backupfile.Visitor) error) error {
	free, filled := make(chan *restoreBatch, restoreBatches), make(chan *restoreBatch, restoreBatches)
	for range restoreBatches {
		free <- new(restoreBatch)
	}
	both, ctx := errgroup.WithContext(ctx)
	both.Go(func() error {
		for b := range filled {
			if err := d.writeRestored(ctx, b); err != nil {
				return err
			}
			free <- b
		}
		return nil
	})
	both.Go(func() error {
		defer close(filled)
		b := <-free
		err := records(func(key, value []byte) error {
			if b.add(key, cluster.KeyHash(d.Secret, key), value); len(b.data) < restoreBatchBytes {
				return nil
			}
			filled <- b
			select {
			case b = <-free:
			case <-ctx.Done():
			}
			return ctx.Err()
		})
		if err == nil {
			filled <- b
		}
		return err
	})
	return both.Wait()
}

func (b *restoreBatch) add(key []byte, hash uint64, value []byte) {
	start := len(b.data)
	b.data = append(append(b.data, key...), value...)
	middle, end := start+len(key), len(b.data)
	var r Record
	if value != nil {
		r = Record{Value: b.data[middle:end:end], Due: schema.DueOf(key, value)}
	}
	b.Add(b.data[start:middle:middle], hash, r)
}

// writeRestored commits a batch, and empties it.
func (d *DB) writeRestored(ctx context.Context, from *restoreBatch) error {
	// Each batch adds a run to the files of accounts. Merges that lack room can wait until the store has more.
	for d.mergesAreBehind() && !d.accounts.lackRoom.Load() && d.Quarantined() == nil && clock.Sleep(ctx, time.Millisecond) {
	}
	if d.FreeSpace() < 2*int64(len(from.data)) {
		return ErrNoRoomToRestore
	}
	b := d.newBatch(2 * len(from.paths))
	for _, change := range from.changes {
		b.put(change.Path, change.Record)
	}
	b.archived = from.archived
	err := d.commit(b, false)
	d.unsealed.Store(true) // the archive merges only what a flush has made durable
	from.Reset()
	from.data = from.data[:0]
	return err
}
