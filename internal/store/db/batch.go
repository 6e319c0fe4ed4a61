package db

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"holdout/internal/cluster"
	"holdout/internal/codec"
	"holdout/internal/engine"
	"holdout/internal/store/keyspace"
	"holdout/internal/store/mvcc"
)

// batch writes records together with their entries in the index of what is due.
// Pebble's batches fail only when indexed, and ours are not.
type batch struct {
	pebble        *pebble.Batch
	expiries      []expiryEntry  // until addExpiries
	earliest      [queues][]byte // the lowest key of the due time of each queue's first entry, after addExpiries
	holds         []mvcc.Change  // the open holds in it, and the deletions of ids
	filtered      [][]byte       // the keys of its records that are of a filtered kind
	archived      datasetRecords // for commit
	accounts      []mvcc.Change  // likewise
	savesAccounts bool           // it has the manifests of their files, even if it is not sealed
	deleted       []tombstoneRun // see deleteEntry
	scratch       []byte
}

type expiryEntry struct {
	queue   queue
	removes bool
	due     engine.Time
	path    []byte
	digits  uint64 // the start of the path, which spares most comparisons a cache miss
}

func newExpiryEntry(q queue, due engine.Time, path []byte, removes bool) expiryEntry {
	var start [8]byte
	copy(start[:], path)
	return expiryEntry{q, removes, due, path, binary.BigEndian.Uint64(start[:])}
}

func compareExpiryEntries(x, y expiryEntry) int {
	switch {
	case x.queue.tag() != y.queue.tag():
		return cmp.Compare(x.queue.tag(), y.queue.tag())
	case x.due != y.due:
		return cmp.Compare(x.due, y.due)
	case x.digits != y.digits:
		return cmp.Compare(x.digits, y.digits)
	}
	return bytes.Compare(x.path, y.path)
}

type keyValue struct{ key, value []byte }

// newBatch makes room for exactly so many bytes.
//
// It must not use pebble.WithInitialSizeBytes. Pebble pools its batches together with that option, so every later
// batch could allocate as much as a whole write-back, even an empty one. See journal/bug-empty-batches-allocate.md.
func (d *DB) newBatch(bytes int) *batch {
	const leastBytes = 1 << 10
	return &batch{pebble: d.pebble.NewBatchWithSize(max(bytes, leastBytes))}
}

func (b *batch) set(key, value []byte) {
	if _ = b.pebble.Set(key, value, nil); hasSpare(key) {
		b.setSpare(key, value)
	}
}

// setOwn writes one of the database's own records, or deletes it if the value is nil.
func (b *batch) setOwn(r keyValue) {
	if r.value == nil {
		_ = b.pebble.Delete(r.key, nil)
	} else {
		b.set(r.key, r.value)
	}
}

// put writes or deletes a record. The path and the value must stay as they are until the commit.
// The index entry of the record it replaces is left for the sweep to find,
// since to delete it here we would have to read.
func (b *batch) put(path []byte, r Record) {
	if r.Value != nil && r.Due != 0 {
		b.expiries = append(b.expiries, newExpiryEntry(queueOf(path, r), r.Due, path, false))
	}
	if _, filed := filedKindOf(path); filed {
		b.accounts = append(b.accounts, mvcc.Change{Path: path, Record: r})
		return
	}
	if keyspace.IsID(keyspace.KeyOfPath(path)) {
		b.holds = append(b.holds, mvcc.Change{Path: path, Record: r})
	}
	if r.Value == nil {
		_ = b.pebble.Delete(path, nil)
		return
	}
	if _, ok := filteredKindOf(keyspace.KeyOfPath(path)); ok {
		b.filtered = append(b.filtered, keyspace.KeyOfPath(path))
	}
	b.scratch = r.Append(b.scratch[:0])
	b.set(path, b.scratch)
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

// commit commits a batch after its accounts and the records of its datasets. Unless it is sealed, a
// crash may keep the batch and lose those records.
func (d *DB) commit(b *batch, seal bool) error {
	d.committing.Lock()
	defer d.committing.Unlock()
	return d.commitLocked(b, seal)
}

// seal commits the partition state and the archive as they stand, without waiting for a segment.
func (d *DB) seal() error { return d.commit(d.newBatch(0), true) }

// commitLocked also seals if the partition state needs that. A seal first writes back what has left the buffer.
// Once a commit has failed, every later one fails too, because it would seal whatever the failed one had written.
func (d *DB) commitLocked(b *batch, seal bool) error {
	return d.fillAndCommitLocked(b, seal, func() error { return nil })
}

// fillAndCommitLocked is for a batch that depends on what Pebble has. Nothing is written between fill and the batch, not even a write-back.
func (d *DB) fillAndCommitLocked(b *batch, seal bool, fill func() error) (err error) {
	if d.commitFailure != nil {
		return d.commitFailure
	}
	defer func() { d.commitFailure = err }()
	parts, saved := d.Partitions(), d.saved.Load()
	if seal = seal || parts.needsSealAfter(saved) || b.savesAccounts && !d.accounts.announced; seal {
		if err := d.writeBackLocked(); err != nil {
			return err
		}
		err = d.endCopies(b, d.savePartitionState())
	} else if parts != saved {
		err = d.savePositionChecks(b, parts.positionChecks)
	}
	if err == nil {
		err = fill()
	}
	if err != nil {
		return err
	}
	if seal || !b.archived.isEmpty() { // an archive drops what has lapsed when it is appended to
		if err := d.appendToArchives(&b.archived); err != nil {
			return err
		}
	}
	if err := d.writeAccounts(b.accounts); err != nil {
		return err
	}
	if seal {
		d.unsealed.Store(false)
		own, err := d.sealFiles(func() error { return nil })
		if err != nil {
			return err
		}
		for _, r := range own {
			b.setOwn(r)
		}
	} else if b.savesAccounts {
		r, err := d.accounts.seal()
		if err != nil {
			return err
		}
		b.set(r.key, r.value)
	}
	for _, key := range b.filtered {
		kind, _ := filteredKindOf(key)
		d.noteKey(kind, cluster.KeyHash(d.Secret, key))
	}
	if err := d.indexHoldsOf(b); err != nil {
		return err
	}
	b.addExpiries()
	return d.writeBatch(b)
}

// admitNewPartitions must precede records of the datasets. It needs the committing lock.
func (d *DB) admitNewPartitions() error {
	if d.Partitions().needsSealAfter(d.saved.Load()) {
		return d.commitLocked(d.newBatch(0), true)
	}
	return d.commitFailure
}

// savePartitionState makes the present partition state the one that sealFiles returns.
// It returns the partitions that have arrived since the last one, for endCopies.
func (d *DB) savePartitionState() (arrived cluster.PartitionSet) {
	parts := d.Partitions()
	before := d.saved.Swap(parts)
	if before == parts {
		return arrived
	}
	for _, archive := range d.archives.all {
		archive.change(func() { archive.Admit(parts.Followed()) })
	}
	return before.Arriving.Intersect(parts.Held)
}

func (d *DB) appendToArchives(records *datasetRecords) error {
	for i, archive := range d.archives.all {
		err := d.appendTo(archive, func(now engine.Times) error { return archive.Append(records[i], now) })
		if clear(records[i]); err != nil { // or they would keep their segment in memory
			return err
		}
	}
	return nil
}

// appendTo is the only way to append to an archive. No view will be of an earlier time than the one that it gives to add.
func (d *DB) appendTo(a *archive, add func(now engine.Times) error) error {
	a.changing.Lock()
	defer a.changing.Unlock()
	if floor, _ := d.buffer.ReadableRange(); a.failure == nil {
		a.failure = add(floor.Times)
	}
	return a.failure
}

// sealFiles syncs the archives and the files of accounts. It returns the records that have their manifests, their sums and the partition state.
// The partition state is always among them, so that a corrupt database can do without its oldest table.
// writeAccounts is called before the files of accounts are synced, and while the archives are.
func (d *DB) sealFiles(writeAccounts func() error) (own []keyValue, err error) {
	d.seals.Add(1)
	var accounts keyValue
	var sealed sealedSet
	var sealing errgroup.Group
	sealing.Go(func() (err error) {
		own, sealed, err = d.sealArchives()
		return err
	})
	sealing.Go(func() (err error) {
		if err = writeAccounts(); err == nil {
			accounts, err = d.accounts.seal()
		}
		return err
	})
	if err := sealing.Wait(); err != nil {
		return nil, err
	}
	sealed.accounts, sealed.holdsIndexed = true, d.holdsIndexed.Load()
	return append(d.unsavedSums.moveTo(own), accounts, keyValue{keyspace.PartitionsKey, d.saved.Load().asSavedAt(d.CommittedIndex()).append(codec.AppendFields(nil, sealed.fields))}), nil
}

func (d *DB) sealArchives() (own []keyValue, sealed sealedSet, err error) {
	for i, archive := range d.archives.all {
		if manifest, err := archive.seal(); err != nil {
			return nil, sealed, err
		} else if len(manifest) > 0 {
			own = append(own, keyValue{manifestKey(i), manifest})
			sealed.add(i)
		}
	}
	return own, sealed, nil
}

// addExpiries moves the batch's index entries into Pebble's batch in rising order, which a memtable takes several times faster.
// If an entry is both added and removed, it stays: a stale entry only costs a read.
func (b *batch) addExpiries() {
	slices.SortFunc(b.expiries, compareExpiryEntries)
	for rest := b.expiries; len(rest) > 0; {
		entry := rest[0]
		for rest = rest[1:]; len(rest) > 0 && compareExpiryEntries(entry, rest[0]) == 0; rest = rest[1:] {
			entry.removes = entry.removes && rest[0].removes
		}
		if b.scratch = appendExpiryKey(b.scratch[:0], entry.queue, entry.due, entry.path); entry.removes {
			b.deleteEntry(b.scratch)
			continue
		}
		if b.set(b.scratch, nil); b.earliest[entry.queue] == nil {
			b.earliest[entry.queue] = appendExpiryKey(nil, entry.queue, entry.due, nil)
		}
	}
	b.expiries = nil
}

// selfFlushingBytes is the size from which Pebble keeps a batch in place of a memtable, and flushes it unasked.
func (d *DB) selfFlushingBytes() int64 { return d.Budget.Memtable / 2 }

// writeBatch is the part of a commit that concerns Pebble.
func (d *DB) writeBatch(b *batch) error {
	defer b.pebble.Close()
	d.expiry.mu.Lock()
	defer d.expiry.mu.Unlock()
	d.expiry.expect(b)
	defer func() { // once Pebble has them, or they might be looked for too soon
		for _, run := range b.deleted {
			d.tombstones.add(run)
		}
	}()
	defer d.unflushed.Store(true)
	d.flushesItself.Store(int64(b.pebble.Len()) >= d.selfFlushingBytes())
	return d.pendingBytes.Commit(b.pebble)
}
