package db

import (
	"bytes"

	"holdout/internal/cluster"
	"holdout/internal/logpos"
	"holdout/internal/store/dataset"
	"holdout/internal/store/keyspace"
	"holdout/internal/store/mvcc"
	"holdout/internal/store/writeback"
)

// Latest asks for a view of whatever has been applied.
const Latest = mvcc.Latest

// View reads a database as of one index. It is for one goroutine, and pins
// memory and files until it is closed.
type View struct {
	At         AppliedState
	DB         *DB
	Partitions *PartitionState
	buffered   mvcc.Snapshot
	disk       disk
	archived   [DatasetCount]dataset.Snapshot
	keyFilters *keyFilters
	unwritten  unwritten
	lists      writeback.Snapshot // of the unwritten records
}

// View opens a view of an index that has been applied, or of latest.
func (d *DB) View(at logpos.Index) (*View, error) {
	if !d.users.TryRLock() {
		return nil, ErrClosing
	}
	v, err := d.capture(at)
	if err != nil {
		d.users.RUnlock()
	}
	return v, err
}

// capture takes all parts of a view under one hold of the buffer's lock.
func (d *DB) capture(at logpos.Index) (*View, error) {
	v := &View{DB: d}
	err := d.buffer.Snapshot(&v.buffered, at, func() error {
		if err := v.disk.open(d); err != nil {
			return d.Check(err)
		}
		for i, archive := range d.archives.all {
			v.archived[i] = archive.Snapshot()
		}
		v.At, v.Partitions, v.unwritten, v.keyFilters = v.buffered.At, d.Partitions(), d.unwritten, d.keyFilters.Load()
		v.lists = v.unwritten.records.Snapshot()
		return nil
	})
	if err != nil {
		return nil, err
	}
	return v, nil
}

// Has reports whether a partition is whole and exact in the view, which no later drop changes.
func (v *View) Has(p cluster.Partition) bool { return v.Partitions.has(p, v.At.Index) }

// Narrow makes the view one of only some partitions. Whoever keeps a view for longer than a read should call it.
//
// A view keeps the buffer's segments in memory, while the buffer fills with new ones. A full buffer is half of the
// heap's limit, so a single old view brings the live heap to that limit, and the collector then runs without a
// pause. A narrow view has its own copy of the few versions that it needs. See journal/scrub-at-size.md.
func (v *View) Narrow(partitions cluster.PartitionSet) {
	if v.Partitions.Followed().Without(partitions).Len() == 0 {
		return
	}
	parts := *v.Partitions
	parts.Held, parts.Arriving = parts.Held.Intersect(partitions), parts.Arriving.Intersect(partitions)
	v.buffered.Narrow(partitions)
	v.Partitions = &parts
}

// Close releases what the view has pinned. The database cannot close before that.
func (v *View) Close() {
	v.disk.close()
	for _, snapshot := range v.archived {
		snapshot.Close()
	}
	v.lists.Close()
	v.buffered.Close()
	v.DB.users.RUnlock()
}

// get reads one record, which is valid until the next read.
func (v *View) get(path []byte, hash uint64) (Record, error) {
	if r, ok := v.buffered.Find(path, hash); ok {
		return r, nil
	}
	return v.stored(path)
}

// stored looks below the segments, which must not have the path. It is fastest with paths in rising order.
func (v *View) stored(path []byte) (Record, error) {
	if r, ok := v.unwrittenRecord(path); ok {
		return r, nil
	}
	r, err := v.disk.get(path)
	return r, v.DB.Check(err)
}

// unwrittenRecord looks in the write-back lists alone. The segments must not have the path.
func (v *View) unwrittenRecord(path []byte) (Record, bool) {
	value, ok := v.lists.Get(shardOf(path), path)
	return recordInLists(value), ok
}

// mayHaveStored reports whether a path may have a record below the segments, other than in an archive.
func (v *View) mayHaveStored(path []byte, hash uint64) bool {
	if kind, ok := filteredKindOf(keyspace.KeyOfPath(path)); !ok || v.keyFilters.mayHave(kind, hash) {
		return true
	}
	_, listed := v.lists.Get(shardOf(path), path)
	return listed
}

// recordInLists decodes a value of the write-back lists. That has never been on a disk, so it cannot be damaged.
func recordInLists(value []byte) (r Record) {
	if value != nil {
		r, _ = keyspace.DecodeRecord(value)
	}
	return r
}

// Walk visits the records of a span within one partition in path order, until
// visit returns false. What visit gets is valid only during the call.
func (v *View) Walk(s span, visit func(path []byte, r Record) bool) error {
	return v.DB.Check(walkOver(v.changesInMemory(s), func(visit visitor) error { return v.disk.walk(s, visit) }, visit))
}

func (v *View) changesInMemory(s span) changeSource {
	c := changeCursor{recent: v.buffered.Changes(s), unwritten: v.lists.Range(shardOf(s.Low), shardOf(s.High), s.Low, s.High)}
	return c.next
}

// changeCursor merges the changes in a view's segments with the older ones in its write-back lists.
type changeCursor struct {
	recent    []mvcc.Change
	unwritten *writeback.Cursor
}

func (c *changeCursor) next() (next mvcc.Change, _ error) {
	path := c.unwritten.Key()
	if len(c.recent) > 0 && (path == nil || bytes.Compare(c.recent[0].Path, path) <= 0) {
		next, c.recent = c.recent[0], c.recent[1:]
	} else if path != nil {
		next = mvcc.Change{Path: path, Record: recordInLists(c.unwritten.Value())}
	}
	if path != nil && bytes.Equal(path, next.Path) {
		c.unwritten.Next()
	}
	return next, nil
}

// WalkAccountsAndIDs visits the accounts of a partition, and those of its ids that are not in the archive, until visit returns false.
func (v *View) WalkAccountsAndIDs(p cluster.Partition, visit func(key, value []byte) bool) error {
	for _, s := range []span{keyspace.AccountSpan(p), keyspace.IDSpan(p)} {
		if err := v.Walk(s, func(path []byte, r Record) bool { return visit(keyspace.KeyOfPath(path), r.Value) }); err != nil {
			return err
		}
	}
	return nil
}
