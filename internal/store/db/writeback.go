package db

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/engine/schema"
	"holdout/internal/logpos"
	"holdout/internal/posting/stored"
	"holdout/internal/store/accountfiles"
	"holdout/internal/store/keyspace"
	"holdout/internal/store/mvcc"
	"holdout/internal/store/statements"
	"holdout/internal/store/writeback"
)

// unwritten is what has left the MVCC buffer, and what the disk has not been given yet. Its accounts go to their files, and Pebble
// gets the rest in one sorted batch, together with the applied state and all manifests, just before a flush or a seal.
//
// Its fields change under both the committing lock and the buffer's lock, so either is enough to read them.
type unwritten struct {
	records  *writeback.Lists
	after    logpos.Position   // that the first segment in the lists follows
	through  AppliedState      // after the last segment in the lists, or zero if they have none
	termEnds []logpos.Position // of the terms that ended in those segments, oldest first
}

const (
	// The first shards of the lists have the index of open holds, by the first byte of the payer's hash.
	holdShards = 256
	// Then each partition has six: its client keys, its accounts, its opening balances, and the namespaces around those two.
	// A walk sorts only the shards that it needs, so a SCAN does not pay for millions of changed accounts.
	shardsPerPartition                  = 6
	accountShard, idShard, openingShard = 2, 3, 4
	writeBackShards                     = holdShards + cluster.Partitions*shardsPerPartition
)

func shardOfHoldEntry(entry []byte) uint32 { return uint32(entry[1]) }

func isHoldShard(shard uint32) bool { return shard < holdShards }

func partitionOfShard(shard uint32) cluster.Partition {
	return cluster.Partition((shard - holdShards) / shardsPerPartition)
}

// shardOf takes a path, or a bound of a span within a partition.
func shardOf(path []byte) uint32 {
	first := holdShards + uint32(keyspace.PartitionOfPath(path))*shardsPerPartition
	switch {
	case len(path) < keyspace.PlainHeadBytes || keyspace.KindOfPath(path) == keyspace.ScannedKind:
		return first
	case keyspace.KindOfPath(path) != keyspace.PlainKind:
		return first + shardsPerPartition - 1
	case len(path) == keyspace.PlainHeadBytes:
		return first + accountShard - 1
	}
	return first + uint32(shardOfNamespace[path[keyspace.PlainHeadBytes]])
}

var shardOfNamespace = func() (shards [256]uint8) {
	for i := range shards {
		shards[i] = uint8(idShard + cmp.Compare(byte(i), engine.NamespaceAccount) + cmp.Compare(byte(i), engine.NamespaceOpening))
	}
	return shards
}()

// isFiled reports whether a shard goes to the files of accounts.
func isFiled(shard uint32) bool {
	within := (shard - holdShards) % shardsPerPartition
	return !isHoldShard(shard) && (within == accountShard || within == openingShard)
}

// absorber divides segments between the write-back lists and the archives. It is used under the committing lock.
type absorber struct {
	archived     datasetRecords
	busy         mvcc.BusyKeys
	encoded      []byte
	indexChanges []indexChange // that the segment brings
}

// absorb takes over a segment that the buffer has retired. It follows the given position.
func (d *DB) absorb(after logpos.Position, seg *mvcc.Segment) (err error) {
	d.committing.Lock()
	defer d.committing.Unlock()
	if err := d.admitNewPartitions(); err != nil {
		return err
	}
	defer func() { d.commitFailure = err }()

	a, next := &d.absorber, d.unwritten
	bytesBefore := next.records.Bytes()
	waitingBefore, inBatchBefore := d.writeBackBytes()
	d.replay.work.Add(int64(seg.Len()) + int64(seg.Last().Writes-seg.States()[0].Writes))
	var archiving errgroup.Group // the archives and the lists share nothing, and each takes about half of the time
	archiving.Go(func() error { return d.archiveRecords(seg) })
	archiving.Go(func() error { return d.appendListings(seg.Listings()) })
	d.listRecords(seg)
	if err := archiving.Wait(); err != nil {
		return err
	}
	d.expiry.publishUnwritten(next.records, a.indexChanges)
	if next.through.Index == 0 {
		next.after = after
	}
	if next.through = seg.Last(); after.Term != seg.Last().Term {
		next.termEnds = slices.Concat(next.termEnds, termEnds(after, seg.States()))
	}
	d.buffer.BetweenSnapshots(func() { d.unwritten = next })
	d.pendingBytes.Add(next.records.Bytes() - bytesBefore)
	d.unflushed.Store(true)
	d.committed.Store(uint64(seg.Last().Index))
	for _, archive := range d.archives.all {
		archive.addMilestone(seg.Last().Index)
	}
	d.archives.postings.add(milestone{seg.Last().Index, seg.Last().Postings})

	// A segment can make a batch grow by several times its own size, so the batch ends before another like it would not fit.
	waiting, inBatch := d.writeBackBytes()
	size, growth := max(waiting, 2*inBatch-inBatchBefore), max(waiting-waitingBefore, inBatch-inBatchBefore)
	full := size >= d.Budget.WriteBack
	if full {
		size = 0
	}
	if d.writeBackIsNear.Store(size+2*growth >= d.Budget.WriteBack); full {
		d.flushWanted = true
		return d.writeBackLocked()
	}
	return nil
}

// writeBackBytes gives the memory of all that waits for a write-back, and the most that its batch can take. Budget.WriteBack bounds each.
func (d *DB) writeBackBytes() (waiting, inBatch int64) {
	lists := d.unwritten.records
	entries, entriesInBatch := d.expiry.unwrittenBytes()
	recordsInBatch := lists.RecordBytes(func(shard uint32) bool { return !isFiled(shard) }) + lists.Count() // a batch has one more byte for each
	return lists.Bytes() + lists.IndexBytes() + entries, int64(recordsInBatch + entriesInBatch)
}

// archiveRecords appends a segment's records of datasets to their archives, in the order of the log.
func (d *DB) archiveRecords(seg *mvcc.Segment) error {
	records := d.absorber.archived.emptied()
	for i := range seg.Len() {
		path, record := seg.Version(i)
		records.take(keyspace.KeyOfPath(path), record.Value)
	}
	d.absorber.archived = records
	return d.appendToArchives(&records)
}

// listRecords appends its other records to the lists. The record of a hold that has ended goes to its archive, and here deletes the open hold.
func (d *DB) listRecords(seg *mvcc.Segment) {
	a, lists := &d.absorber, d.unwritten.records
	a.indexChanges = a.indexChanges[:0]
	for i := range seg.Len() {
		path, record := seg.Version(i)
		key := keyspace.KeyOfPath(path)
		if _, archived := datasetOf(key, record.Value); archived {
			if keyspace.IsID(key) && schema.IsEndedHold(record.Value) {
				d.indexHold(lists.Append(shardOf(path), path, nil), path, record.Value)
			}
			continue
		}
		if keyspace.KindOfPath(path) == keyspace.ScannedKind && schema.IsDeletion(key, record.Value) {
			d.noteDeletion()
		}
		if cacheable(key) && a.busy.IsReplaced(seg, i) { // or a few busy keys would fill the lists, and bring flush after flush
			continue
		}
		if write := a.add(lists, path, record); schema.IsOpenHold(key, record.Value) {
			d.indexHold(write, path, record.Value)
		}
	}
}

func (d *DB) appendListings(listings []stored.Entry) error {
	a := &d.archives.each[StatementIndex]
	return d.appendTo(a, func(now engine.Times) error { return a.Archive.(statements.Archive).AppendEntries(listings, now) })
}

func (a *absorber) add(lists *writeback.Lists, path []byte, r Record) writeback.Ref {
	if r.Value == nil {
		return lists.Append(shardOf(path), path, nil)
	}
	a.encoded = r.Append(a.encoded[:0])
	write := lists.Append(shardOf(path), path, a.encoded)
	if r.Due != 0 {
		a.indexChanges = append(a.indexChanges, indexChange{Deadline: writeback.Deadline{Due: int64(r.Due), Ref: write}, queue: queueOf(path, r), pathBytes: len(path)})
	}
	return write
}

// indexHold takes the record of a hold, open or ended, and its write in the lists. It brings the hold's
// entry under its payer up to date, and removes the entries that Pebble may have for its past deadlines.
func (d *DB) indexHold(write writeback.Ref, path, record []byte) {
	// A hold with very long names is in another queue, and none of its records is much shorter than another.
	const mayBeLargeBytes = 256
	a, key := &d.absorber, keyspace.KeyOfPath(path)
	if d.listHoldEntry(key, record); !d.keyFilters.Load().mayHave(openHolds, cluster.KeyHash(d.Secret, key)) {
		return
	}
	for _, due := range schema.PastDues(key, record) {
		if due == 0 {
			continue
		}
		entry := writeback.Deadline{Due: int64(due), Ref: write}
		a.indexChanges = append(a.indexChanges, indexChange{entry, holdQueue, true, len(path)})
		if len(key)+len(record) > mayBeLargeBytes {
			a.indexChanges = append(a.indexChanges, indexChange{entry, largeHoldQueue, true, len(path)})
		}
	}
}

// noteDeletion says that a client has deleted a key, so that a flush and a compaction may give some room back.
func (d *DB) noteDeletion() {
	if d.deletionsUnflushed = true; !d.deleted.Load() {
		d.deleted.Store(true)
	}
}

// writeBack gives Pebble all that has left the buffer, and the partition state.
func (d *DB) writeBack() error {
	d.committing.Lock()
	defer d.committing.Unlock()
	if d.unwritten.through.Index == 0 && d.saved.Load() != d.Partitions() {
		return d.commitLocked(d.newBatch(0), true)
	}
	return d.writeBackLocked()
}

// writeBackLocked adds the keys to its batch in rising order. Pebble uses a large batch in place of a
// memtable, and then only has to check that order. A single key out of place would make it sort them all.
func (d *DB) writeBackLocked() (err error) {
	u := d.unwritten
	if d.commitFailure != nil || u.through.Index == 0 {
		return d.commitFailure
	}
	defer func() { d.commitFailure = err }()
	d.writeBacks++
	arrived := d.savePartitionState()
	d.unsealed.Store(false)
	var b *batch
	var beginning sync.WaitGroup // it takes about as long as the files and their syncs
	beginning.Go(func() { b = d.beginWriteBack(u.records) })
	own, err := d.sealFiles(func() error { return d.writeBackAccounts(u) })
	if beginning.Wait(); err != nil {
		return errors.Join(err, b.pebble.Close())
	}
	own = append(own, keyValue{keyspace.AppliedKey, u.through.Append(nil)})
	own = d.lastChanges.appendRecord(own, u.through.Position, d.Partitions().Followed())
	for _, end := range u.termEnds {
		own = append(own, termEndRecord(end))
	}
	slices.SortFunc(own, func(a, b keyValue) int { return bytes.Compare(a.key, b.key) })
	for _, r := range own {
		b.setOwn(r)
	}
	if err := d.addRecords(b, u.records, arrived); err != nil {
		return errors.Join(err, b.pebble.Close())
	}
	if bytes := int64(b.pebble.Len()); bytes > d.Budget.Memtable/32 { // Pebble begins a memtable behind a large batch, and another for the flush
		d.blocks.Expect(bytes+2*d.Budget.Memtable, d.Clock.Monotonic()+time.Second/2)
	}
	if err := d.writeBatch(b); err != nil {
		return err
	}
	if d.flushesItself.Load() {
		d.flushing.Store(uint64(u.through.Index))
	}
	d.tombstones.growing.Store(slices.ContainsFunc(b.deleted, tombstoneRun.isLong))
	d.expiry.forgetUnwritten()
	d.pendingBytes.Add(-u.records.Bytes())
	d.buffer.BetweenSnapshots(func() { d.unwritten = unwritten{records: u.records.Successor()} })
	return nil
}

// beginWriteBack makes the batch, with the entries of the indexes. Their keys sort before all others.
func (d *DB) beginWriteBack(records *writeback.Lists) *batch {
	const ownBytes = 256 << 10
	_, batchBytes := d.writeBackBytes()
	if d.saved.Load().MarksWrites().Len() > 0 {
		const usualTombstoneBytes = 32
		batchBytes += usualTombstoneBytes * int64(records.Count())
	}
	b := d.newBatch(int(batchBytes) + ownBytes)
	b.expiries = d.expiry.unwrittenEntries(records)
	b.addExpiries()
	d.addHoldEntries(b, records)
	return b
}

func (d *DB) writeBackAccounts(u unwritten) error {
	b := d.accounts.newBatch(accountfiles.Epoch{Era: u.after.Term.Era(), Index: u.after.Index})
	for path, value := range u.records.Sorted(isFiled) {
		b.put(path, value)
	}
	return d.commitAccounts(b)
}

// addRecords leaves out the accounts, and the deletion of a hold that Pebble has never had. Most holds end within one flush.
// Behind each partition's records it adds what its copy needs, since those keys sort there.
func (d *DB) addRecords(b *batch, records *writeback.Lists, arrived cluster.PartitionSet) error {
	filters, copies := d.keyFilters.Load(), d.newCopyKeys(b, arrived)
	wanted := func(shard uint32) bool {
		return !isHoldShard(shard) && (!isFiled(shard) || copies.arriving.Has(partitionOfShard(shard)))
	}
	for path, value := range records.Sorted(wanted) {
		copies.note(path, value == nil)
		if _, filed := filedKindOf(path); filed {
			continue
		}
		if kind, ok := filteredKindOf(keyspace.KeyOfPath(path)); ok {
			if hash := cluster.KeyHash(d.Secret, keyspace.KeyOfPath(path)); value != nil {
				d.noteKey(kind, hash)
			} else if !filters.mayHave(kind, hash) {
				continue
			}
		}
		if value == nil {
			_ = b.pebble.Delete(path, nil)
		} else {
			b.set(path, value)
		}
	}
	return copies.finish()
}
