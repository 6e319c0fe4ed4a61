package store

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"holdout/internal/cluster"
	"holdout/internal/store/dataset"
	"holdout/internal/voting"
)

// latest asks for a view of whatever has been applied.
const latest = ^voting.Index(0)

// view reads a replica as of one index. It is for one goroutine, and pins
// memory and files until it is closed.
type view struct {
	at          AppliedState
	DB          *DB
	Partitions  *PartitionState
	segments    []*segment // those that start at or before at, oldest first
	growing     *segment   // the one of them that needs the window's lock, if any
	disk        *pebble.Iterator
	archived    [datasetCount]dataset.Snapshot
	holdFilters *holdFilters
}

// view opens a view of an index that has been applied, or of latest.
func (d *DB) view(at voting.Index) (*view, error) {
	if !d.users.TryRLock() {
		return nil, errClosing
	}
	v, err := d.capture(at)
	if err != nil {
		d.users.RUnlock()
	}
	return v, err
}

// capture takes all parts of a view under one hold of the window's lock.
func (d *DB) capture(at voting.Index) (*view, error) {
	buf := &d.buffer
	buf.mu.RLock()
	defer buf.mu.RUnlock()
	if at == latest {
		at = buf.applied.Index
	}
	if at < buf.floor.Index || at > buf.applied.Index {
		return nil, fmt.Errorf("the store can read from index %d to %d, not at %d", buf.floor.Index, buf.applied.Index, at)
	}
	v := &view{at: buf.floor, DB: d, Partitions: d.Partitions(), growing: buf.open}
	for i, seg := range buf.segments {
		if seg.first() <= at {
			v.segments = buf.segments[:i+1]
			v.at = seg.states[min(at, seg.last().Index)-seg.first()]
		}
	}
	// The floor cannot rise while we hold the lock, so the iterator sees nothing past at.
	var err error
	if v.disk, err = d.pebble.NewIter(nil); err != nil {
		return nil, d.check(err)
	}
	for i, archive := range d.archives.all {
		v.archived[i] = archive.Snapshot()
	}
	v.holdFilters = d.holdFilters.Load()
	return v, nil
}

// has reports whether a partition is whole and exact in the view, which no later drop changes.
func (v *view) has(p cluster.Partition) bool { return v.Partitions.has(p, v.at.Index) }

func (v *view) close() {
	_ = v.disk.Close() // only repeats an error that a read has reported
	for _, snapshot := range v.archived {
		snapshot.Close()
	}
	v.DB.users.RUnlock()
}

// get reads one record, which is valid until the next read.
func (v *view) get(path []byte, hash uint64) (record, error) {
	if r, ok := v.recent(path, hash); ok {
		return r, nil
	}
	return v.stored(path)
}

// recent looks in the layers alone. What it finds stays valid.
func (v *view) recent(path []byte, hash uint64) (r record, ok bool) {
	for _, seg := range slices.Backward(v.segments) {
		if seg == v.growing {
			v.DB.buffer.mu.RLock()
			r, ok = seg.find(path, hash, v.at.Index)
			v.DB.buffer.mu.RUnlock()
		} else {
			r, ok = seg.find(path, hash, v.at.Index)
		}
		if ok {
			break
		}
	}
	return r, ok
}

// stored looks in Pebble alone. It is fastest with paths in rising order.
func (v *view) stored(path []byte) (record, error) {
	if !v.disk.SeekPrefixGE(path) {
		return record{}, v.DB.check(v.disk.Error())
	}
	return v.current()
}

func (v *view) current() (record, error) {
	value, err := v.disk.ValueAndErr()
	if err != nil {
		return record{}, v.DB.check(err)
	}
	r, err := decodeRecord(value)
	return r, v.DB.check(err)
}

// snapshots gives the layers in a form whose versions can be gone through
// without a lock. The last may have versions past at.
func (v *view) snapshots() []segment {
	v.DB.buffer.mu.RLock()
	defer v.DB.buffer.mu.RUnlock()
	copies := make([]segment, len(v.segments))
	for i, seg := range v.segments {
		copies[i] = *seg
	}
	return copies
}

// change is the last version of a path in the layers.
type change struct {
	path []byte
	record
}

// changes lists what the layers did within a span, in path order.
func (v *view) changes(s span) []change {
	var found []change
	for _, seg := range slices.Backward(v.snapshots()) {
		for version := range seg.within(s) {
			if seg.indexOf(version) <= v.at.Index {
				found = append(found, change{seg.path(version), seg.record(version)})
			}
		}
	}
	slices.SortStableFunc(found, func(a, b change) int { return bytes.Compare(a.path, b.path) })
	return slices.CompactFunc(found, func(a, b change) bool { return bytes.Equal(a.path, b.path) })
}

// walk visits the records of a span within one partition in path order, until
// visit returns false. What visit gets is valid only during the call.
func (v *view) walk(s span, visit func(path []byte, r record) bool) error {
	changes := v.changes(s)
	v.disk.SetBounds(s.low, s.high)
	defer v.disk.SetBounds(nil, nil)
	for onDisk := v.disk.First(); ; {
		if !onDisk && (len(changes) == 0 || v.disk.Error() != nil) {
			return v.DB.check(v.disk.Error())
		}
		if len(changes) > 0 && (!onDisk || bytes.Compare(changes[0].path, v.disk.Key()) <= 0) {
			c := changes[0]
			changes = changes[1:]
			if c.value != nil && !visit(c.path, c.record) {
				return nil
			}
			if onDisk && bytes.Equal(c.path, v.disk.Key()) {
				onDisk = v.disk.Next()
			}
			continue
		}
		r, err := v.current()
		if err != nil || !visit(v.disk.Key(), r) {
			return err
		}
		onDisk = v.disk.Next()
	}
}

// walkAccountsAndIDs visits the accounts of a partition, and those of its ids that are not in the archive, until visit returns false.
func (v *view) walkAccountsAndIDs(p cluster.Partition, visit func(key, value []byte) bool) error {
	for _, s := range []span{accountSpan(p), idSpan(p)} {
		if err := v.walk(s, func(path []byte, r record) bool { return visit(keyOfPath(path), r.value) }); err != nil {
			return err
		}
	}
	return nil
}

// walkFrom visits, in path order, the records of a partition that belong to no dataset. It begins at a place, which
// is a path without its tag and partition. It passes each record's place to reached, also that of one which it leaves out.
func (v *view) walkFrom(p cluster.Partition, place []byte, reached func(place []byte), visit func(key []byte, r record) bool) error {
	rest := partitionSpan(p)
	if rest.low = append(rest.low, place...); bytes.Compare(rest.low, rest.high) >= 0 {
		return errors.New("the cursor is outside the partition")
	}
	return v.walk(rest, func(path []byte, found record) bool {
		reached(path[2:])
		key := keyOfPath(path)
		_, archived := datasetOf(key, found.value)
		return archived || visit(key, found)
	})
}
