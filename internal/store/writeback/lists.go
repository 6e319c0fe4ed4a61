// Package writeback gathers a store's changed records in memory between two flushes.
//
// Pebble's own memtable is a skiplist, and even a hash table costs two cache misses for each write. Yet hardly anybody
// looks here for a key, since package table answers the reads. So a write is only appended to a list. The lists are
// sorted once, when they are written back, and only the last write of each key is kept then. A list gets an index
// when somebody searches it. See journal/one-table.md.
package writeback

import (
	"encoding/binary"
	"fmt"
	"iter"
	"math"
	"slices"
	"sync/atomic"

	"holdout/internal/sched"
)

// Lists has the writes of each shard in their order. The caller chooses the shards so that all keys of a shard sort before those of the next.
//
// Only one goroutine at a time may call its methods, except Snapshot, Key and Newest. Between writes any number may call Sorted.
type Lists struct {
	lists []list
	bytes int64
	count int

	indexes    []index
	indexBytes atomic.Int64

	published atomic.Pointer[[]list]
	snapshots atomic.Int64 // that are open
	previous  *Lists       // see Successor
}

// A list is records, one after another. It only grows, so a copy of the slice is a snapshot. A record is:
//
//	varint  the length of the key
//	varint  one more than the length of the value, or zero for a deletion
//	        the key and the value
type list []byte

// at decodes a record, and gives the offset of the next. The value is nil for a deletion.
func (l list) at(offset uint32) (key, value []byte, next uint32) {
	keyBytes, valueCode := uint64(l[offset]), uint64(l[offset+1])
	start := offset + 2
	if keyBytes|valueCode >= 0x80 {
		var first, second int
		keyBytes, first = binary.Uvarint(l[offset:])
		valueCode, second = binary.Uvarint(l[offset+uint32(first):])
		start = offset + uint32(first+second)
	}
	middle := start + uint32(keyBytes)
	if valueCode == 0 {
		return l[start:middle:middle], nil, middle
	}
	next = middle + uint32(valueCode) - 1
	return l[start:middle:middle], l[middle:next:next], next
}

func (l list) keyAt(offset uint32) []byte {
	key, _, _ := l.at(offset)
	return key
}

// New returns empty lists.
func New(shards int) *Lists {
	l := &Lists{lists: make([]list, shards), indexes: make([]index, shards)}
	l.Publish()
	return l
}

// Successor returns empty lists. At their first write they take over the memory of these, unless a
// snapshot is still open. By then nothing else may use these. Fresh memory would cost a page fault for every 4 KiB.
func (l *Lists) Successor() *Lists {
	next := New(len(l.lists))
	next.previous, l.previous = l, nil // lists that never got a write would otherwise form an endless chain
	return next
}

// largeWriteBytes on average are so few writes that the next ones will go to other shards, and inherited memory would lie idle.
const largeWriteBytes = 16 << 10

// inherit leaves the lists that were mostly empty to the collector, so that the memory follows the load.
// Any other new list begins at the size of the old one. Growing to that would copy it four times over.
func (l *Lists) inherit() {
	previous := l.previous
	l.previous = nil
	if previous.bytes > int64(previous.count)*largeWriteBytes {
		return
	}
	isRead := previous.snapshots.Load() > 0
	for i, old := range previous.lists {
		if !isRead && 2*len(old) > cap(old) {
			l.lists[i] = old[:0]
		} else {
			l.lists[i] = make(list, 0, len(old))
		}
	}
}

// Bytes is the memory that the records take.
func (l *Lists) Bytes() int64 { return l.bytes }

// IndexBytes is the memory that searches have added.
func (l *Lists) IndexBytes() int64 { return l.indexBytes.Load() }

// Count is the number of writes.
func (l *Lists) Count() int { return l.count }

// A Ref names the record of a write.
type Ref struct{ shard, offset uint32 }

// Shard is the one that the write went to.
func (r Ref) Shard() uint32 { return r.shard }

// Append copies a write. A nil value deletes the key.
func (l *Lists) Append(shard uint32, key, value []byte) Ref {
	if l.previous != nil {
		l.inherit()
	}
	before := l.lists[shard]
	if len(before)+len(key)+len(value) >= math.MaxInt32 {
		panic(fmt.Sprintf("writeback: shard %d has grown to %d bytes", shard, len(before)))
	}
	valueCode := uint64(0)
	if value != nil {
		valueCode = uint64(len(value)) + 1
	}
	after := binary.AppendUvarint(binary.AppendUvarint(before, uint64(len(key))), valueCode)
	after = append(append(after, key...), value...)
	l.lists[shard] = after
	l.bytes += int64(len(after) - len(before))
	l.count++
	return Ref{shard, uint32(len(before))}
}

// Publish shows the writes so far to the snapshots that are taken from now on.
func (l *Lists) Publish() { l.published.Store(new(slices.Clone(l.lists))) }

// Key returns the key of a write that has been published.
func (l *Lists) Key(ref Ref) []byte { return (*l.published.Load())[ref.shard].keyAt(ref.offset) }

// Newest returns the key of a write that has been published, and the last value of that key that has been.
func (l *Lists) Newest(ref Ref) (key, value []byte) {
	records := (*l.published.Load())[ref.shard]
	newest, _ := l.find(ref.shard, records, records.keyAt(ref.offset))
	key, value, _ = records.at(newest)
	return key, value
}

// RecordBytes is the memory that the records of some shards take.
func (l *Lists) RecordBytes(wanted func(shard uint32) bool) (sum int) {
	for i := range l.lists {
		if wanted(uint32(i)) {
			sum += len(l.lists[i])
		}
	}
	return sum
}

// A list of leastBytesAhead takes 100 µs to sort. From that size on, sortedAhead lists are sorted while the caller goes through another.
const leastBytesAhead, sortedAhead = 32 << 10, 2

// Sorted yields every key of some shards in order, with its newest value, or nil if it was deleted.
func (l *Lists) Sorted(wanted func(shard uint32) bool) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		var lists []list
		bytes := 0
		for i, records := range l.lists {
			if len(records) > 0 && wanted(uint32(i)) {
				lists, bytes = append(lists, records), bytes+len(records)
			}
		}
		depth := 0
		if bytes >= len(lists)*leastBytesAhead {
			depth = sortedAhead
		}
		sorters, sorted := make([]sorter, depth+1), make([][]item, depth+1)
		sort := func(i int) { sorted[i%len(sorted)] = sorters[i%len(sorted)].newest(lists[i], nil, nil) }
		for i := range sched.Ahead(len(lists), depth, sort) {
			for _, item := range sorted[i%len(sorted)] {
				if key, value, _ := lists[i].at(item.offset); !yield(key, value) {
					return
				}
			}
		}
	}
}
