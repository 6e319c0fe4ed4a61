package db

import (
	"bytes"
	"fmt"
	"holdout/internal/logpos"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"holdout/internal/cluster"
	"holdout/internal/store/dataset"
	"holdout/internal/store/writeback"
)

// Latest asks for a view of whatever has been applied.
const Latest = ^logpos.Index(0)

// View reads a database as of one index. It is for one goroutine, and pins
// memory and files until it is closed.
type View struct {
	At            AppliedState
	floor         AppliedState // of the buffer, when the view was opened
	DB            *DB
	Partitions    *PartitionState
	segments      []*Segment   // those that start at or before at, oldest first
	pinned        []*Segment   // those of the buffer among them, whose memory it keeps from being used again
	firstBuffered logpos.Index // where the first of them starts, or zero
	growing       *Segment     // the one of them that needs the buffer's lock, if any
	disk          *pebble.Iterator
	archived      [DatasetCount]dataset.Snapshot
	holdFilters   holdsOfView
	unwritten     unwritten
	table         writeback.Snapshot // of the unwritten records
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
	buf := &d.buffer
	buf.mu.RLock()
	defer buf.mu.RUnlock()
	if at == Latest {
		at = buf.applied.Index
	}
	if at < buf.floor.Index || at > buf.applied.Index {
		return nil, fmt.Errorf("the store can read from index %d to %d, not at %d", buf.floor.Index, buf.applied.Index, at)
	}
	v := &View{At: buf.floor, floor: buf.floor, DB: d, Partitions: d.Partitions(), growing: buf.open}
	for i, seg := range buf.segments {
		if seg.first() <= at {
			v.segments, v.firstBuffered = buf.segments[:i+1], buf.segments[0].first()
			v.At = seg.states[min(at, seg.Last().Index)-seg.first()]
		}
	}
	// The floor cannot rise while we hold the lock, so the iterator sees nothing past at.
	var err error
	if v.disk, err = d.pebble.NewIter(nil); err != nil {
		return nil, d.Check(err)
	}
	for i, archive := range d.archives.all {
		v.archived[i] = archive.Snapshot()
	}
	v.unwritten, v.holdFilters = buf.unwritten, holdsOfView{d.holdFilters.Load(), &v.table}
	v.unwritten.records.Snapshot(&v.table, at)
	v.pinned = v.segments
	for _, seg := range v.pinned {
		seg.users.Add(1)
	}
	return v, nil
}

// Has reports whether a partition is whole and exact in the view, which no later drop changes.
func (v *View) Has(p cluster.Partition) bool { return v.Partitions.has(p, v.At.Index) }

// Close releases what the view has pinned. The database cannot close before that.
func (v *View) Close() {
	_ = v.disk.Close() // only repeats an error that a read has reported
	for _, snapshot := range v.archived {
		snapshot.Close()
	}
	v.table.Close()
	v.DB.buffer.unpin(v.pinned)
	v.DB.users.RUnlock()
}

// get reads one record, which is valid until the next read.
func (v *View) get(path []byte, hash uint64) (Record, error) {
	if r, ok := v.recent(path, hash); ok {
		return r, nil
	}
	return v.stored(path)
}

// recent looks in the segments alone. What it finds stays valid, even after the view is closed.
func (v *View) recent(path []byte, hash uint64) (r Record, ok bool) {
	for _, seg := range slices.Backward(v.segments) {
		if seg == v.growing {
			v.DB.buffer.mu.RLock()
			r, ok = seg.find(path, hash, v.At.Index)
			v.DB.buffer.mu.RUnlock()
		} else {
			r, ok = seg.find(path, hash, v.At.Index)
		}
		if ok {
			break
		}
	}
	if len(r.Value) < uncopiedBytes { // a larger one does not lie in the segment's own memory
		r.Value = bytes.Clone(r.Value)
	}
	return r, ok
}

// stored looks below the segments, which must not have the path. It is fastest with paths in rising order.
func (v *View) stored(path []byte) (Record, error) {
	if r, ok := v.unwrittenRecord(path, cluster.KeyHash(v.DB.Secret, KeyOfPath(path))); ok {
		return r, nil
	}
	if !v.disk.SeekPrefixGE(path) {
		return Record{}, v.DB.Check(v.disk.Error())
	}
	return v.current()
}

// unwrittenRecord looks in the write-back table alone. The segments must not have the path.
func (v *View) unwrittenRecord(path []byte, hash uint64) (Record, bool) {
	value, ok := v.table.Get(shardOf(path), path, uint32(hash))
	return recordInTable(value), ok
}

// recordInTable decodes a value of the write-back table. That has never been on a disk, so it cannot be damaged.
func recordInTable(value []byte) (r Record) {
	if value != nil {
		r, _ = decodeRecord(value)
	}
	return r
}

func (v *View) current() (Record, error) {
	value, err := v.disk.ValueAndErr()
	if err != nil {
		return Record{}, v.DB.Check(err)
	}
	r, err := decodeRecord(value)
	return r, v.DB.Check(err)
}

// snapshots gives the segments in a form whose versions can be gone through
// without a lock. The last may have versions past at.
func (v *View) snapshots() []Segment {
	v.DB.buffer.mu.RLock()
	defer v.DB.buffer.mu.RUnlock()
	copies := make([]Segment, len(v.segments))
	for i, seg := range v.segments {
		copies[i] = *seg
	}
	return copies
}

// change is the last version of a path in the segments.
type change struct {
	path []byte
	Record
}

// changes lists what the segments did within a span, in path order.
func (v *View) changes(s span) []change {
	var found []change
	for _, seg := range slices.Backward(v.snapshots()) {
		for version := range seg.within(s) {
			if seg.indexOf(version) <= v.At.Index {
				found = append(found, change{seg.path(version), seg.record(version)})
			}
		}
	}
	slices.SortStableFunc(found, func(a, b change) int { return bytes.Compare(a.path, b.path) })
	return slices.CompactFunc(found, func(a, b change) bool { return bytes.Equal(a.path, b.path) })
}

// Walk visits the records of a span within one partition in path order, until
// visit returns false. What visit gets is valid only during the call.
func (v *View) Walk(s span, visit func(path []byte, r Record) bool) error {
	inMemory := changeCursor{recent: v.changes(s), unwritten: v.table.Range(shardOf(s.Low), shardOf(s.High), s.Low, s.High)}
	v.disk.SetBounds(s.Low, s.High)
	defer v.disk.SetBounds(nil, nil)
	for onDisk, c := v.disk.First(), inMemory.next(); ; {
		if !onDisk && (c.path == nil || v.disk.Error() != nil) {
			return v.DB.Check(v.disk.Error())
		}
		if c.path != nil && (!onDisk || bytes.Compare(c.path, v.disk.Key()) <= 0) {
			if c.Value != nil && !visit(c.path, c.Record) {
				return nil
			}
			if onDisk && bytes.Equal(c.path, v.disk.Key()) {
				onDisk = v.disk.Next()
			}
			c = inMemory.next()
			continue
		}
		r, err := v.current()
		if err != nil || !visit(v.disk.Key(), r) {
			return err
		}
		onDisk = v.disk.Next()
	}
}

// changeCursor merges the changes in a view's segments with the older ones in its write-back table.
type changeCursor struct {
	recent    []change
	unwritten *writeback.Cursor
}

// next returns a change without a path at the end.
func (c *changeCursor) next() (next change) {
	path := c.unwritten.Key()
	if len(c.recent) > 0 && (path == nil || bytes.Compare(c.recent[0].path, path) <= 0) {
		next, c.recent = c.recent[0], c.recent[1:]
	} else if path != nil {
		next = change{path, recordInTable(c.unwritten.Value())}
	}
	if path != nil && bytes.Equal(path, next.path) {
		c.unwritten.Next()
	}
	return next
}

// WalkAccountsAndIDs visits the accounts of a partition, and those of its ids that are not in the archive, until visit returns false.
func (v *View) WalkAccountsAndIDs(p cluster.Partition, visit func(key, value []byte) bool) error {
	for _, s := range []span{accountSpan(p), IDSpan(p)} {
		if err := v.Walk(s, func(path []byte, r Record) bool { return visit(KeyOfPath(path), r.Value) }); err != nil {
			return err
		}
	}
	return nil
}
