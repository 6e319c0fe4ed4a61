package db

import (
	"slices"

	"holdout/internal/cluster"
	"holdout/internal/engine/schema"
	"holdout/internal/store/keyspace"
	"holdout/internal/store/mvcc"
	"holdout/internal/store/table"
	"holdout/internal/wire"
)

// A read from memory takes under a millisecond within these limits.
const (
	maxKeysFromMemory  = 2048
	maxBytesFromMemory = 256 << 10
)

// A MemoryReader answers reads from the table and the buffer alone, so it never waits for a disk. It needs no
// view of the layers below, which would cost as much as a hundred keys. It is for one goroutine. The zero value is ready.
type MemoryReader struct {
	answer   wire.Fetched
	space    []byte // of the values
	path     []byte
	buffered mvcc.Snapshot
}

// Read returns what DB.Read would, or nil if that takes more than memory or gives an error. The answer is valid until the next call.
func (r *MemoryReader) Read(d *DB, f *wire.Fetch) *wire.Fetched {
	if !f.Exact || f.Heavy || f.Scan != nil || f.Postings != nil || len(f.Keys) > maxKeysFromMemory || !d.users.TryRLock() {
		return nil
	}
	defer d.users.RUnlock()
	defer d.tableUsers.enter().Add(-1)
	if f.At > d.Applied().Index {
		return nil
	}
	d.noteAsked()
	var parts *PartitionState
	if d.buffer.Snapshot(&r.buffered, f.At, func() error { parts = d.Partitions(); return nil }) != nil {
		return nil
	}
	defer r.buffered.Close()
	r.space = slices.Grow(r.space[:0], 1) // an empty value is not nil
	values, size := r.answer.Values[:0], 0
	for keys := range slices.Chunk(f.Keys, table.PrefetchBatch) {
		var hashes [table.PrefetchBatch]uint64
		for i, key := range keys {
			hashes[i] = cluster.KeyHash(d.Secret, key)
		}
		d.table.Prefetch(hashes[:len(keys)])
		for i, key := range keys {
			if !cacheable(key) || !parts.has(cluster.PartitionOfHash(hashes[i]), f.At) {
				return nil
			}
			value, ok := r.find(d.table, key, hashes[i], f.Limit(len(values)))
			if size += len(value); !ok || size > maxBytesFromMemory {
				return nil
			}
			values = append(values, value)
		}
	}
	r.answer = answerTo(f, r.buffered.At)
	r.answer.Slots, r.answer.Values = f.Slots, values
	return &r.answer
}

func (r *MemoryReader) find(t *table.Table, key []byte, hash uint64, limit int) (value []byte, ok bool) {
	value, ok = carve(t, &r.space, key, hash, r.buffered.At.Index)
	if ok && suffices(key, value, limit) {
		return value, true
	}
	r.path = keyspace.AppendPath(r.path[:0], key, hash)
	record, ok := r.buffered.Find(r.path, hash)
	value, _ = schema.Abridge(key, record.Value, limit)
	return value, ok
}
