package db

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"holdout/internal/cluster"
	"holdout/internal/engine/schema"
	"holdout/internal/store/keyspace"
	"holdout/internal/store/writeback"
)

// The index of open holds by payer answers HOLDS. Like the index of what is due, it is the store's own: it follows from the
// records, and no log, copy or backup has it. A hold lies in the partition of its id, so every store has some of a payer's.
//
// Invariant: each open hold of a view has an entry in the layer that has its record: the segments, the write-back lists or Pebble.
// So the entries count towards the budgets of those layers. Other entries may be stale, so a reader checks each record.
//
// Most holds end before the next write-back, and so cost Pebble nothing. journal/index-of-holds.md has the measurements.

// appendHoldEntry appends the key of a hold's entry. It appends nothing unless the record is that of a hold, open or ended.
func (d *DB) appendHoldEntry(b, key, record []byte) []byte {
	if payer := schema.PayerOfHold(key, record); payer != nil {
		return keyspace.AppendHoldKey(b, d.Secret.Hash(payer), key)
	}
	return b
}

// listHoldEntry appends the entry of an open hold to the write-back lists, or its deletion if the hold has ended.
func (d *DB) listHoldEntry(key, record []byte) {
	a := &d.absorber
	if a.encoded = d.appendHoldEntry(a.encoded[:0], key, record); len(a.encoded) == 0 {
		return
	}
	var value []byte
	if schema.IsOpenHold(key, record) {
		value = []byte{}
	}
	d.unwritten.records.Append(shardOfHoldEntry(a.encoded), a.encoded, value)
}

// addHoldEntries must come before addRecords, while the filters still tell which holds Pebble has never had.
func (d *DB) addHoldEntries(b *batch, lists *writeback.Lists) {
	filters := d.keyFilters.Load()
	for entry, value := range lists.Sorted(isHoldShard) {
		if value != nil {
			b.set(entry, nil)
		} else if filters.mayHave(openHolds, cluster.KeyHash(d.Secret, entry[keyspace.HoldHeadBytes:])) {
			b.deleteEntry(entry)
		}
	}
}

// indexHoldsOf adds to a batch the entries for the ids that a copy or a restore puts into it, or deletes. The caller holds the committing lock.
func (d *DB) indexHoldsOf(b *batch) error {
	inBatch := map[string][]byte{}
	for _, change := range b.holds {
		key := keyspace.KeyOfPath(change.Path)
		if entry := d.appendHoldEntry(nil, key, change.Value); entry != nil {
			inBatch[string(key)] = entry
			b.set(entry, nil)
			continue
		}
		entry := inBatch[string(key)]
		if entry == nil {
			value, closer, err := d.pebble.Get(change.Path)
			if errors.Is(err, pebble.ErrNotFound) {
				continue
			} else if err != nil {
				return err
			}
			old, _ := keyspace.DecodeRecord(value)
			entry = d.appendHoldEntry(nil, key, old.Value)
			_ = closer.Close() // it only lets go of the value
		}
		if entry != nil {
			_ = b.pebble.Delete(entry, nil)
		}
	}
	return nil
}

// indexOlderHolds makes the index of a database that an older release wrote. It goes on from the start if it is interrupted.
func (d *DB) indexOlderHolds() error {
	pacer := NewPacer(d.Clock, cleanupRestPerWork)
	for p := range cluster.AllPartitions().All() {
		for rest := keyspace.IDSpan(p); rest.Low != nil; pacer.pause() {
			if d.closing.Err() != nil || d.diskFull.Load() {
				return nil
			}
			var err error
			if rest.Low, err = d.indexSomeOlderHolds(rest); err != nil {
				return err
			}
		}
	}
	d.holdsIndexed.Store(true)
	d.unsealed.Store(true)
	return nil
}

// indexSomeOlderHolds returns the path at which to go on, or nil at the end of the span. No write-back can end a hold while it runs.
func (d *DB) indexSomeOlderHolds(s span) (next []byte, err error) {
	const holdsPerLock = 1024
	d.committing.Lock()
	defer d.committing.Unlock()
	it, err := d.pebble.NewIter(nil)
	if err != nil {
		return nil, err
	}
	b := d.newBatch(0)
	err = walkPebble(it, s, func(path []byte, r Record) bool {
		if b.pebble.Count() == holdsPerLock {
			next = bytes.Clone(path)
		} else if b.scratch = d.appendHoldEntry(b.scratch[:0], keyspace.KeyOfPath(path), r.Value); len(b.scratch) > 0 {
			b.set(b.scratch, nil)
		}
		return next == nil
	})
	if err = errors.Join(err, it.Close()); err != nil || b.pebble.Empty() {
		return nil, errors.Join(err, b.pebble.Close())
	}
	return next, d.writeBatch(b)
}
