package db

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"holdout/internal/codec"
	"holdout/internal/engine"
)

// batch writes records together with their entries in the index of what is due.
// Pebble's batches fail only when indexed, and ours are not.
type batch struct {
	pebble   *pebble.Batch
	expiries []expiryEntry
	archived datasetRecords // for commit
	scratch  []byte
}

type expiryEntry struct {
	queue queue
	due   engine.Time
	path  []byte
}

func (d *DB) newBatch(bytes int) *batch { return &batch{pebble: d.pebble.NewBatchWithSize(bytes)} }

func (b *batch) set(key, value []byte) { _ = b.pebble.Set(key, value, nil) }

// put writes or deletes a record. The path must stay as it is until the commit.
// The index entry of the record it replaces is left for the sweep to find,
// since to delete it here we would have to read.
func (b *batch) put(path []byte, r Record) {
	if r.Value == nil {
		_ = b.pebble.Delete(path, nil)
		return
	}
	b.scratch = r.append(b.scratch[:0])
	b.set(path, b.scratch)
	if r.Due != 0 {
		b.expiries = append(b.expiries, expiryEntry{queueOf(path, r), r.Due, path})
	}
}

// deleteSpan looks first, since each range deletion slows every read until it has been compacted away.
func (d *DB) deleteSpan(b *batch, s span) error {
	it, err := d.pebble.NewIter(&pebble.IterOptions{LowerBound: s.Low, UpperBound: s.High})
	if err != nil {
		return err
	}
	if it.First() {
		_ = b.pebble.DeleteRange(s.Low, s.High, nil)
	}
	return it.Close()
}

// commit commits a batch after the records of its datasets. Unless it is sealed, a
// crash may keep the batch and lose those records.
func (d *DB) commit(b *batch, seal bool) error {
	d.committing.Lock()
	defer d.committing.Unlock()
	return d.commitLocked(b, seal)
}

// seal commits the partition state and the archive as they stand, without waiting for a segment.
func (d *DB) seal() error { return d.commit(d.newBatch(0), true) }

// commitLocked also saves the partition state, if that has changed. Once a commit has failed, every later one fails
// too, because it would seal whatever the failed one had written.
func (d *DB) commitLocked(b *batch, seal bool) (err error) {
	if d.commitFailure != nil {
		return d.commitFailure
	}
	defer func() { d.commitFailure = err }()
	if parts := d.Partitions(); d.saved.Swap(parts) != parts {
		for _, archive := range d.archives.all {
			archive.Admit(parts.Followed())
		}
		seal = true
	}
	floor, _ := d.buffer.readableRange() // no view will be of an earlier time
	for i, archive := range d.archives.all {
		err := archive.Append(b.archived[i], floor.Times)
		if clear(b.archived[i]); err != nil { // or they would keep their segment in memory
			return err
		}
	}
	if seal {
		d.unsealed.Store(false)
		var sealed datasetSet
		for i, archive := range d.archives.all {
			if manifest, err := archive.Seal(); err != nil {
				return err
			} else if len(manifest) > 0 {
				b.set(manifestKey(i), manifest)
				sealed.add(i)
			}
		}
		b.set(partitionsKey, d.saved.Load().append(codec.AppendFields(nil, sealed.fields))) // each time, so that a corrupt database can do without its oldest table
	}
	return d.writeBatch(b)
}

// writeBatch is the part of a commit that concerns Pebble.
func (d *DB) writeBatch(b *batch) error {
	defer b.pebble.Close()
	// A memtable takes keys in order several times faster than at random.
	slices.SortFunc(b.expiries, func(x, y expiryEntry) int {
		if order := cmp.Or(cmp.Compare(x.queue, y.queue), cmp.Compare(x.due, y.due)); order != 0 {
			return order
		}
		return bytes.Compare(x.path, y.path)
	})
	for _, entry := range b.expiries {
		b.scratch = appendExpiryKey(b.scratch[:0], entry.queue, entry.due, entry.path)
		b.set(b.scratch, nil)
	}

	d.expiry.mu.Lock()
	defer d.expiry.mu.Unlock()
	for _, entry := range b.expiries {
		b.scratch = appendExpiryKey(b.scratch[:0], entry.queue, entry.due, nil)
		if cleanBefore := &d.expiry.cleanBefore[entry.queue]; bytes.Compare(b.scratch, *cleanBefore) < 0 {
			*cleanBefore = bytes.Clone(b.scratch)
		}
	}
	defer d.unflushed.Store(true)
	return d.pendingBytes.commit(b.pebble)
}
