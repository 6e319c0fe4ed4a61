package store

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"holdout/internal/cluster"
	"holdout/internal/codec"
	"holdout/internal/engine"
	"holdout/internal/store/ids"
	"holdout/internal/wire"
)

// A page takes about a millisecond to make. The log asks for one at a time, and rests in between.
const (
	preloadPageRecords = 2048
	preloadPageBytes   = 256 << 10
	preloadPageBlocks  = 64
)

var errNotArchived = errors.New("the store has not yet archived the ids up to that position")

// preload makes one page of what a log keeps in memory.
func (d *DB) preload(q *wire.Preload) (*wire.Preloaded, error) {
	v, err := d.viewHolding(latest, q.Partitions)
	if err != nil {
		return nil, err
	}
	defer v.close()
	page := &wire.Preloaded{ID: q.ID, At: v.at.Position}
	switch {
	case v.at.Index < q.At:
		return nil, BehindError(v.at.Index, q.At)
	case q.IDs:
		return page, v.preloadIDs(q, page)
	case q.Partitions.Len() != 1:
		return nil, fmt.Errorf("a page has the records of one partition, not of %d", q.Partitions.Len())
	}
	return page, v.preloadRecords(slices.Collect(q.Partitions.All())[0], q.Cursor, page)
}

// preloadRecords lists the accounts, open holds and streams of a partition, in the order of their keys.
func (v *view) preloadRecords(p cluster.Partition, from []byte, page *wire.Preloaded) error {
	size := 0
	for _, namespace := range []byte{engine.NamespaceAccount, engine.NamespaceID, engine.NamespaceStream} {
		s := namespaceSpan(p, namespace)
		if len(from) > 0 && from[0] > namespace {
			continue
		} else if len(from) > 0 && from[0] == namespace {
			s.low = append(s.low, from[1:]...)
		}
		err := v.walk(s, func(path []byte, r record) bool {
			key := keyOfPath(path)
			if len(page.Records) >= preloadPageRecords || size >= preloadPageBytes {
				page.Cursor = bytes.Clone(key)
				return false
			}
			if !isSettled(key, r.value) { // it has yet to move to the archive
				both := slices.Concat(key, r.value)
				page.Records, size = append(page.Records, engine.Effect{Key: both[:len(key)], Value: both[len(key):]}), size+len(both)
			}
			return true
		})
		if err != nil || page.Cursor != nil {
			return err
		}
	}
	return nil
}

// preloadIDs reads only the archive, so that must have every id which had settled by the position asked for.
func (v *view) preloadIDs(q *wire.Preload, page *wire.Preloaded) error {
	if len(v.segments) > 0 && v.segments[0].first() <= q.At {
		return errNotArchived
	}
	var first uint64
	if r := codec.NewReader(q.Cursor); r.Len() > 0 {
		opening := r.Uint()
		if first = r.Uint(); r.Finish() != nil || opening != v.DB.archives.opening {
			return errors.New("the store has opened its archive again since the last page")
		}
	}
	archive := v.archived[settledIDs].(ids.Scanner)
	page.LastForgetAt = engine.Uptime(archive.LastUntil())
	next, more, err := archive.Scan(first, preloadPageBlocks, func(hash uint64, until int64) {
		if forgetAt := engine.Uptime(until); forgetAt > v.at.Horizon() && q.Partitions.Has(cluster.PartitionOfHash(hash)) {
			page.IDs = append(page.IDs, wire.SettledID{Hash: hash, ForgetAt: forgetAt})
		}
	})
	if more {
		page.Cursor = codec.AppendUint(codec.AppendUint(nil, v.DB.archives.opening), next)
	}
	return v.DB.check(err)
}
