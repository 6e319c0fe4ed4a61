// Package writeback gathers a store's changed records in memory between two flushes.
//
// Pebble's own memtable is a skiplist, which keeps every version in order and costs several cache misses for each
// write. A Table is a hash table instead. It overwrites a record in place, and sorts its contents once, when they
// are written back. So an account that is written many times reaches Pebble once. See journal/store-write-path.md.
package writeback

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"iter"
	"math"
	"runtime"
	"slices"
	"sync"

	"holdout/internal/logpos"
)

// A Table maps keys to values or deletions. It is divided into shards, which the caller chooses so that all keys of a
// shard sort before those of the next.
//
// Writes come in generations, each from Begin to End. Only one goroutine at a time may call the methods
// that write, or Bytes, RecordBytes, Count, IsExhausted and Sorted. Any number may call Snapshot and Current beside it.
type Table struct {
	shards []shard
	bytes  int64
	count  int

	writing generation // the one that Begin has started
	// protected is the newest generation whose records an open snapshot may still need. Those are not overwritten.
	protected generation

	snapshots snapshotList
	previous  *Table // see Successor
}

type generation uint16

const (
	// never stands in a record's "replaced" field while it is the newest of its key.
	never generation = math.MaxUint16

	minSlots = 16
	// writesPerPrefetch is few enough that their slots stay in the processor's cache.
	writesPerPrefetch = 32
)

type shard struct {
	// mu guards the contents. A cursor holds it while it goes through the shard. With one lock
	// for the table, the writer would wait for that, and every read would wait behind the writer.
	mu sync.RWMutex
	// slots is a hash table with linear probing. A slot that is in use has a record's hash in its upper half, and one more
	// than its offset in the lower. A key has several slots while snapshots need its older records.
	slots      []uint64
	usedSlots  int
	spareSlots []uint64 // from the previous table, until the first write
	data       []byte   // the records, one after another
}

// record is a header, a key and a value, padded to a multiple of four bytes. The padding
// lets most values that grow by a byte stay in place. The header has these numbers:
//
//	written   2 bytes  the generation that wrote the value
//	replaced  2 bytes  the generation that wrote a newer record of the key, or never
//	key       4 bytes  its length
//	value     4 bytes  one more than its length, or zero for a deletion
type record []byte

const headerBytes = 12

func recordBytes(keyBytes, valueBytes int) int { return (headerBytes + keyBytes + valueBytes + 3) &^ 3 }

func (r record) written() generation  { return generation(binary.LittleEndian.Uint16(r)) }
func (r record) replaced() generation { return generation(binary.LittleEndian.Uint16(r[2:])) }
func (r record) keyBytes() int        { return int(binary.LittleEndian.Uint32(r[4:])) }
func (r record) valueBytes() int      { return int(binary.LittleEndian.Uint32(r[8:])) - 1 }
func (r record) size() int            { return recordBytes(r.keyBytes(), max(r.valueBytes(), 0)) }
func (r record) key() []byte          { return slices.Clip(r[headerBytes:][:r.keyBytes()]) }

func (r record) value() []byte {
	if r.valueBytes() < 0 {
		return nil
	}
	return slices.Clip(r[headerBytes+r.keyBytes():][:r.valueBytes()])
}

func (r record) isVisibleIn(g generation) bool { return r.written() <= g && g < r.replaced() }

func (r record) setValue(value []byte, g generation) {
	length := uint32(0)
	if value != nil {
		length = uint32(len(value)) + 1
	}
	binary.LittleEndian.PutUint16(r, uint16(g))
	binary.LittleEndian.PutUint32(r[8:], length)
	copy(r[headerBytes+r.keyBytes():], value)
}

func (r record) setReplaced(g generation) { binary.LittleEndian.PutUint16(r[2:], uint16(g)) }

// New returns an empty table.
func New(shards int) *Table { return &Table{shards: make([]shard, shards)} }

// Successor returns an empty table. When its first generation begins, it takes over the memory of this one, unless a
// snapshot is still open. By then nothing else may use this table. Fresh memory would cost a page fault for every 4 KiB.
func (t *Table) Successor() *Table {
	next := New(len(t.shards))
	next.previous = t
	return next
}

// inherit leaves the shards that were mostly empty to the collector, so that the memory follows the load.
func (t *Table) inherit(previous *Table) {
	for i := range previous.shards {
		old, s := &previous.shards[i], &t.shards[i]
		s.mu.Lock()
		if 2*len(old.data) > cap(old.data) {
			s.data = old.data[:0]
		}
		if 4*old.usedSlots > len(old.slots) {
			s.spareSlots = old.slots
		}
		s.mu.Unlock()
	}
}

// Bytes is the memory that the records and their slots take.
func (t *Table) Bytes() int64 { return t.bytes }

// Count is the number of keys.
func (t *Table) Count() int { return t.count }

// IsExhausted reports whether the table can take no further generation.
func (t *Table) IsExhausted() bool { return t.writing == never-1 }

// Begin starts a generation with the writes of the log up to an index. From now on, no snapshot may be taken for a lower index.
func (t *Table) Begin(through logpos.Index) {
	if t.IsExhausted() {
		panic("writeback: the table has run out of generations")
	}
	if t.previous != nil && t.previous.snapshots.isEmpty() {
		t.inherit(t.previous)
	}
	t.previous = nil
	t.writing++
	t.protected = t.snapshots.newestBefore(through)
}

// End shows the generation to the snapshots that are taken from now on.
func (t *Table) End() { t.snapshots.publish(t.writing) }

// A Write sets or deletes a key.
type Write struct {
	Key   []byte
	Value []byte // nil deletes the key
	Hash  uint32 // of the key
	Ref   Ref    // the caller sets its Shard, and Put the rest
}

// A Ref names the record that a write has made or changed.
type Ref struct {
	Shard  uint32
	offset uint32
}

// Put copies some writes into the table, in order.
func (t *Table) Put(writes []Write) {
	for some := range slices.Chunk(writes, writesPerPrefetch) {
		t.prefetch(some)
		for i := range some {
			t.put(&some[i])
		}
	}
}

// prefetch loads the slots of some writes, and then the memory of the records that they will change or add.
// The loads of each loop do not depend on each other, so the processor waits for many at once.
func (t *Table) prefetch(writes []Write) {
	const likelyProbes = 3
	var sum uint64
	for i := range writes {
		if slots, first := t.shards[writes[i].Ref.Shard].slots, int(writes[i].Hash); len(slots) > 0 {
			sum += slots[first&(len(slots)-1)] + slots[(first+likelyProbes)&(len(slots)-1)]
		}
	}
	var records [writesPerPrefetch][]byte
	for i := range writes {
		s := &t.shards[writes[i].Ref.Shard]
		records[i] = s.data[s.likelyOffset(writes[i].Hash):cap(s.data)]
	}
	for i := range writes {
		if r := records[i]; len(r) > 0 {
			sum += uint64(r[0] + r[min(len(r), headerBytes+len(writes[i].Key)+len(writes[i].Value))-1])
		}
	}
	runtime.KeepAlive(sum)
}

// likelyOffset is that of the first record with a hash, or else of the next new record.
func (s *shard) likelyOffset(hash uint32) int {
	for i, mask := int(hash), len(s.slots)-1; mask >= 0 && s.slots[i&mask] != 0; i++ {
		if slot := s.slots[i&mask]; uint32(slot>>32) == hash {
			return int(uint32(slot)) - 1
		}
	}
	return len(s.data)
}

func (t *Table) put(w *Write) {
	s := &t.shards[w.Ref.Shard]
	s.mu.Lock()
	defer s.mu.Unlock()
	if 4*s.usedSlots >= 3*len(s.slots) {
		t.bytes += s.growSlots()
	}
	size := recordBytes(len(w.Key), len(w.Value))
	slot, old := s.find(w.Key, w.Hash, t.writing)
	switch {
	case old == nil:
		t.count++
	case old.written() <= t.protected:
		old.setReplaced(t.writing)
		slot = s.freeSlot(w.Hash)
	case old.size() != size:
		old.setReplaced(t.writing)
	default:
		old.setValue(w.Value, t.writing)
		w.Ref.offset = uint32(*slot) - 1
		return
	}
	if *slot == 0 {
		s.usedSlots++
	}
	offset := len(s.data)
	if offset+size >= math.MaxUint32 {
		panic(fmt.Sprintf("writeback: shard %d has grown to %d bytes", w.Ref.Shard, offset))
	}
	s.data = slices.Grow(s.data, size)[:offset+size]
	r := record(s.data[offset:])
	binary.LittleEndian.PutUint32(r[4:], uint32(len(w.Key)))
	copy(r[headerBytes:], w.Key)
	r.setReplaced(never)
	r.setValue(w.Value, t.writing)
	*slot, w.Ref.offset = uint64(w.Hash)<<32|uint64(offset+1), uint32(offset)
	t.bytes += int64(size)
}

// find returns the record that a key has in a generation, with its slot. If there is none, it returns a free slot for the key.
func (s *shard) find(key []byte, hash uint32, g generation) (*uint64, record) {
	for i, mask := int(hash), len(s.slots)-1; ; i++ {
		slot := &s.slots[i&mask]
		if *slot == 0 {
			return slot, nil
		}
		if uint32(*slot>>32) == hash {
			if r := record(s.data[uint32(*slot)-1:]); r.isVisibleIn(g) && bytes.Equal(r.key(), key) {
				return slot, r
			}
		}
	}
}

func (s *shard) freeSlot(hash uint32) *uint64 {
	for i, mask := int(hash), len(s.slots)-1; ; i++ {
		if slot := &s.slots[i&mask]; *slot == 0 {
			return slot
		}
	}
}

// growSlots doubles the slots, or makes the first ones. It returns how many bytes it has added.
func (s *shard) growSlots() int64 {
	old := s.slots
	if s.slots, s.spareSlots = s.spareSlots, nil; s.slots != nil {
		clear(s.slots)
	} else {
		s.slots = make([]uint64, max(minSlots, 2*len(old)))
	}
	for _, slot := range old {
		if slot != 0 {
			*s.freeSlot(uint32(slot >> 32)) = slot
		}
	}
	return 8 * int64(len(s.slots)-len(old))
}

// Current returns the key of a record, and its value if that is still the key's newest. Otherwise the value is nil.
// The key never changes. The value is valid only during the call of use.
func (t *Table) Current(ref Ref, use func(key, value []byte)) {
	s := &t.shards[ref.Shard]
	s.mu.RLock()
	defer s.mu.RUnlock()
	if r := record(s.data[ref.offset:]); r.replaced() == never {
		use(r.key(), r.value())
	} else {
		use(r.key(), nil)
	}
}

// RecordBytes is the memory that the records of some shards take.
func (t *Table) RecordBytes(wanted func(shard uint32) bool) (sum int) {
	for i := range t.shards {
		if wanted(uint32(i)) {
			sum += len(t.shards[i].data)
		}
	}
	return sum
}

// Sorted yields every key of some shards in order, with its newest value, or nil if it was deleted.
func (t *Table) Sorted(wanted func(shard uint32) bool) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		var s sorter
		for i := range t.shards {
			if !wanted(uint32(i)) {
				continue
			}
			s.collect(t.shards[i].data, t.writing, nil, nil)
			for _, item := range s.sort() {
				if r := s.record(item); !yield(r.key(), r.value()) {
					return
				}
			}
		}
	}
}
