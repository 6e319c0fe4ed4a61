package db

import (
	"bytes"
	"errors"
	"fmt"
	"runtime"
	"slices"

	"holdout/internal/cluster"
	"holdout/internal/codec"
	"holdout/internal/engine"
	"holdout/internal/idceiling"
	"holdout/internal/store/ids"
	"holdout/internal/store/keyspace"
	"holdout/internal/wire"
)

// A page takes about 5 ms to make. The log asks for one at a time. Smaller pages are mostly overhead:
// each sorts its partition's part of the write-back lists.
const (
	preloadPageRecords = 32 << 10
	preloadPageBytes   = 768 << 10
	preloadPageBlocks  = 512
	usualIDsInBlock    = 96
)

// A page of ids is read on a third of the cores. More goroutines than mostReaders would only wait for the disk or the log.
const coresPerReader, mostReaders = 3, 4

// ErrNotArchived says that the same Preload will succeed in a few seconds.
var ErrNotArchived = errors.New("the store has not yet archived the ids up to that position")

// Preload makes one page of what a log keeps in memory.
func (d *DB) Preload(q *wire.Preload) (*wire.Preloaded, error) {
	summed := d.idCeiling.Load() // before the view: a later one could lack ids that a drop or a compaction has taken from the view's blocks
	v, err := d.ViewHolding(Latest, q.Partitions)
	if err != nil {
		return nil, err
	}
	defer v.Close()
	page := &wire.Preloaded{ID: q.ID, At: v.At.Position}
	switch {
	case v.At.Index < q.At:
		return nil, BehindError(v.At.Index, q.At)
	case q.IDs:
		return page, v.preloadIDs(q, summed, page)
	case q.Partitions.Len() != 1:
		return nil, fmt.Errorf("a page has the records of one partition, not of %d", q.Partitions.Len())
	}
	return page, v.preloadRecords(slices.Collect(q.Partitions.All())[0], q.Cursor, page)
}

// preloadRecords lists the accounts, open holds and streams of a partition, in the order of their keys.
func (v *View) preloadRecords(p cluster.Partition, from []byte, page *wire.Preloaded) error {
	var memory []byte  // of the records. When it grows, the earlier ones stay where they are
	if len(from) > 0 { // so the partition is large, and to grow there would cost as much as reading it
		memory, page.Records = make([]byte, 0, preloadPageBytes+1<<10), make([]engine.Effect, 0, preloadPageRecords)
	}
	for _, namespace := range []byte{engine.NamespaceAccount, engine.NamespaceID, engine.NamespaceStream} {
		s := keyspace.NamespaceSpan(p, namespace)
		if len(from) > 0 && from[0] > namespace {
			continue
		} else if len(from) > 0 && from[0] == namespace {
			s.Low = append(s.Low, from[1:]...)
		}
		err := v.Walk(s, func(path []byte, r Record) bool {
			key := keyspace.KeyOfPath(path)
			if len(page.Records) >= preloadPageRecords || len(memory) >= preloadPageBytes {
				page.Cursor = bytes.Clone(key)
				return false
			}
			if !IsSettled(key, r.Value) { // it has yet to move to the archive
				memory = append(append(memory, key...), r.Value...)
				both := slices.Clip(memory[len(memory)-len(key)-len(r.Value):])
				page.Records = append(page.Records, engine.Effect{Key: both[:len(key):len(key)], Value: both[len(key):]})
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
func (v *View) preloadIDs(q *wire.Preload, summed *idCeiling, page *wire.Preloaded) error {
	if v.buffered.HasAnyThrough(q.At) {
		return ErrNotArchived
	}
	var first uint64
	if r := codec.NewReader(q.Cursor); r.Len() > 0 {
		opening := r.Uint()
		if first = r.Uint(); r.Finish() != nil || opening != v.DB.archives.opening {
			return errors.New("the store has opened its archive again since the last page")
		}
	}
	archive := v.archived[SettledIDs].(ids.Scanner)
	if q.WantsCeiling {
		var err error
		if page.CeilingOfAll, err = v.ceilingOfIDs(archive, summed); err != nil {
			return v.DB.Check(err)
		}
	}
	shares, visitors := make([]idShare, min(max(runtime.GOMAXPROCS(0)/coresPerReader, 1), mostReaders)), []ids.Visitor{}
	for i := range shares {
		if first > 0 { // so there are many, and to grow the list would cost as much as reading them
			shares[i].ids = make([]wire.SettledID, 0, preloadPageBlocks*usualIDsInBlock/len(shares))
		}
		visitors = append(visitors, shares[i].visitor(q.Partitions, v.At.Horizon()))
	}
	next, more, err := archive.Scan(first, preloadPageBlocks, visitors...)
	var seen uint64
	var lists [][]wire.SettledID
	for i := range shares {
		lists, seen = append(lists, shares[i].ids), seen+shares[i].seen
		page.Ceiling.Merge(&shares[i].ceiling)
	}
	page.IDs = slices.Concat(lists...)
	if more {
		page.Cursor = codec.AppendUint(codec.AppendUint(nil, v.DB.archives.opening), next)
	}
	if page.Brief = q.Brief; q.Brief {
		page.IDsLeft = seen * (max(v.archived[SettledIDs].End(), next) - next) / preloadPageBlocks
	}
	return v.DB.Check(err)
}

// idShare is what one goroutine has read of a page of ids.
type idShare struct {
	ids     []wire.SettledID
	seen    uint64 // also counts those that are forgotten
	ceiling idceiling.Ceiling
}

func (s *idShare) visitor(wanted cluster.PartitionSet, horizon engine.Uptime) ids.Visitor {
	return func(key []byte, hash uint64, until int64) {
		if !wanted.Has(cluster.PartitionOfHash(hash)) {
			return
		}
		if s.seen++; engine.Uptime(until) > horizon {
			s.ids = append(s.ids, wire.SettledID{Hash: hash, ForgetAt: engine.Uptime(until)})
			s.ceiling.Raise(key)
		}
	}
}

// ceilingOfIDs is at or above every id in the view's archive. It reads those that the saved sums have yet
// to follow, and gives nil if they are more than a few seconds' worth, as after an upgrade or a copy.
func (v *View) ceilingOfIDs(archive ids.Scanner, summed *idCeiling) (*idceiling.Ceiling, error) {
	const mostBlocks = 8 * preloadPageBlocks
	if summed == nil || v.archived[SettledIDs].End() >= summed.end+mostBlocks {
		return nil, nil
	}
	ceiling := summed.Ceiling
	_, _, err := archive.Scan(summed.end, mostBlocks, func(key []byte, _ uint64, _ int64) { ceiling.Raise(key) })
	return &ceiling, err
}
