// Package table keeps the latest values of a store's accounts and small keys outside Go's heap, so that a
// read costs two cache misses and the collector nothing. It evicts nothing while they fit, and accounts last.
//
// It holds one version of a record, yet serves reads at any index of the log. The applier tells it of every write
// before that write can be read, and each record has a stamp of its last one. A record that has not changed
// since the reader's index is as it was then. Of any other, the table knows nothing.
//
// Nothing is ever written from the table to the disk, so a restart mends a bit that has flipped in it. See journal/one-table.md.
package table

import (
	"fmt"
	"runtime"
	"sync/atomic"
	"syscall"
	"unsafe"

	"holdout/internal/cluster"
	"holdout/internal/keyhash"
	"holdout/internal/logpos"
	"holdout/internal/store/pages"
)

// A Table is a hash table that grows a page at a time up to a fixed size, and then evicts.
// It is safe for concurrent use. A hash is that of the key under the table's secret.
//
// The hashes are divided into as many cells as there is memory for pages. The first page begins with all the cells,
// and a page that fills up gives half of its cells to a new one. So only the front of the memory is ever resident.
type Table struct {
	secret    keyhash.Secret
	memory    []byte
	pageOf    []atomic.Uint32 // by cell; an entry changes under the lock of the page that it names
	pages     []page
	inUse     atomic.Uint32 // how many pages
	populated atomic.Uint32 // see populateAhead
	filled    [cluster.Partitions]atomic.Bool
}

// New makes a table that will never take more than maxBytes.
func New(secret keyhash.Secret, maxBytes int64) (*Table, error) {
	count := int(maxBytes / (pageBytes + int64(unsafe.Sizeof(page{})+unsafe.Sizeof(atomic.Uint32{}))))
	if count < 1 {
		panic(fmt.Sprintf("table: %d bytes have no room for a page", maxBytes))
	}
	memory, err := syscall.Mmap(-1, 0, count*pageBytes, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_PRIVATE|syscall.MAP_ANON|syscall.MAP_NORESERVE)
	if err != nil {
		return nil, fmt.Errorf("reserving %d MiB for the table of records: %w", maxBytes>>20, err)
	}
	pages.Huge(memory)
	t := &Table{secret: secret, memory: memory, pageOf: make([]atomic.Uint32, count), pages: make([]page, count)}
	t.pages[0].endCell = uint32(count)
	t.pages[0].slotCount.Store(1)
	t.pages[0].end = slotBytes
	t.inUse.Store(1)
	return t, nil
}

// Close gives the memory back. Nobody may be using the table, or use it again.
func (t *Table) Close() {
	_ = syscall.Munmap(t.memory) // fails only for what is not a mapping
	t.pageOf = nil
}

// MaxBytes is the size at which it stops growing.
func (t *Table) MaxBytes() int64 { return int64(len(t.memory)) }

// Bytes is the size to which it has grown.
func (t *Table) Bytes() int64 { return int64(t.inUse.Load()) * pageBytes }

// cellOf goes by the middle of a hash. The top is the partition, of which a store has only some, and the bottom is the tag.
func (t *Table) cellOf(hash uint64) uint32 {
	return uint32(uint64(uint32(hash>>24)) * uint64(len(t.pageOf)) >> 32)
}

func (t *Table) open(number uint32) openPage {
	return openPage{&t.pages[number], (*pageMemory)(t.memory[int(number)*pageBytes:])}
}

func (t *Table) lock(hash uint64) openPage {
	for entry := &t.pageOf[t.cellOf(hash)]; ; {
		number := entry.Load()
		p := t.open(number)
		p.mu.Lock()
		if entry.Load() == number {
			return p
		}
		p.mu.Unlock()
	}
}

// PrefetchBatch is for how many keys the processor's nearest cache holds all that they need.
const PrefetchBatch = 32

// Prefetch brings the slots of up to PrefetchBatch keys into the processor's cache, all at once, and then
// the likely records, or the room for those that are missing. Taking a lock waits for memory, so Get and Put would fetch them one after another.
// It reads without the locks, and no answer depends on what it reads.
//
//go:norace
func (t *Table) Prefetch(hashes []uint64) {
	var memories [PrefetchBatch]*pageMemory
	var places, ends [PrefetchBatch]uint32
	for i, hash := range hashes {
		p := t.open(t.pageOf[t.cellOf(hash)].Load())
		memories[i], places[i], ends[i] = p.memory, tagOf(hash).home(p.slotCount.Load()), uint32(p.end)
	}
	var sum slot
	for i := range hashes {
		slots := memories[i].asSlots()
		sum += slots[places[i]] + slots[places[i]+likelyProbes]
	}
	for i, hash := range hashes {
		if places[i] = memories[i].likelyOffset(places[i], tagOf(hash)); places[i] == 0 {
			places[i] = ends[i]
		}
	}
	for i := range hashes {
		const usualRecordBytes = 34
		sum += slot(memories[i][places[i]%pageBytes] + memories[i][(places[i]+usualRecordBytes-1)%pageBytes])
	}
	runtime.KeepAlive(sum)
}

// Answer is what the table knows of a key at some index.
type Answer uint8

const (
	Unknown Answer = iota
	Absent
	Found
)

// Get appends the value that a key had at an index to dst, if it is Found.
// Put must have been told of every write up to that index.
func (t *Table) Get(dst, key []byte, hash uint64, at logpos.Index) ([]byte, Answer) {
	filled := t.filled[cluster.PartitionOfHash(hash)].Load() // before the page is looked at, which may be filled next
	key = filedAs(key, hash)
	p := t.lock(hash)
	defer p.mu.Unlock()
	_, r := p.find(key, tagOf(hash))
	if r == nil {
		if filled && p.forgotten <= at && p.omitted&tagOf(hash).omissionBit() == 0 {
			return dst, Absent
		}
		return dst, Unknown
	}
	h := r.header()
	if p.lastWriteOf(h) > at || h.valueCode() == tooLarge {
		return dst, Unknown
	}
	if !h.wasUsed() { // a line that is only read need not be written back
		r.setHeader(h | usedBit)
	}
	if h.valueCode() == deleted {
		return dst, Absent
	}
	return append(dst, r.value()...), Found
}

// Put takes a write of the log's entry at an index; a nil value deletes. Writes must come in the log's order.
func (t *Table) Put(key []byte, hash uint64, value []byte, index logpos.Index) {
	key = filedAs(key, hash)
	for h := newHeader(key, value, index); ; {
		p := t.lock(hash)
		p.lastWrite = max(p.lastWrite, index)
		if p.put(key, tagOf(hash), h, value) {
			p.mu.Unlock()
			return
		}
		t.makeRoom(p, h.size())
		p.mu.Unlock()
	}
}

// Offer takes the value that a reader found elsewhere for a key at an index,
// unless a later write may have replaced it. It evicts to make room.
func (t *Table) Offer(key []byte, hash uint64, value []byte, at logpos.Index) {
	t.offer(filedAs(key, hash), hash, value, at, true)
}

// Fill is Offer for a record that nobody has asked for. Only an account evicts anything then, and no other account.
func (t *Table) Fill(key []byte, hash uint64, value []byte, at logpos.Index) {
	t.offer(filedAs(key, hash), hash, value, at, false)
}

// offer takes a key as it is filed.
func (t *Table) offer(key []byte, hash uint64, value []byte, at logpos.Index, wasRead bool) {
	for done := false; !done; {
		p := t.lock(hash)
		// A later write would be in the page, or among those that it has forgotten.
		h := newHeader(key, value, p.forgotten)
		switch free, r := p.find(key, tagOf(hash)); {
		case r != nil:
			done = true
		case p.forgotten > at || !wasRead && !p.takesUnasked(kindOf(key), h.size()):
			p.omitted, done = p.omitted|tagOf(hash).omissionBit(), true
		case p.hasRoom(h.size()):
			p.insert(free, key, tagOf(hash), h, value)
			done = true
		default:
			t.makeRoom(p, h.size())
		}
		p.mu.Unlock()
	}
}

// Filled declares that every record of some partitions has been through Fill or Put. From
// now on a key of theirs is Absent if it is missing from a page that never left out one like it.
func (t *Table) Filled(partitions cluster.PartitionSet) {
	for p := range partitions.All() {
		t.filled[p].Store(true)
	}
}

// Forget removes all records of some partitions. No call for a key of theirs may be under way.
// It goes through the whole table, and calls pause between pages.
func (t *Table) Forget(partitions cluster.PartitionSet, pause func()) {
	for p := range partitions.All() {
		t.filled[p].Store(false)
	}
	// Going by the cells, it cannot miss records that a split moves meanwhile.
	for cell := uint32(0); int(cell) < len(t.pageOf); pause() {
		p := t.open(t.pageOf[cell].Load())
		p.mu.Lock()
		if cell < p.endCell {
			p.removeAll(func(_ tag, r record) bool { return partitions.Has(cluster.PartitionOfHash(t.hashOf(r.key()))) })
			p.repack(0)
			cell = p.endCell
		}
		p.mu.Unlock()
	}
}
