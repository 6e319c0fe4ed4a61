package table

import (
	"bytes"
	"sync"
	"sync/atomic"
	"unsafe"

	"holdout/internal/logpos"
)

const (
	// A page has about 1,700 accounts. So chance gives none much more than its share, and repacking one takes only microseconds.
	pageBytes = 64 << 10
	slotBytes = 4
	// slotBytesPerRecord keeps a fifth of the slots free.
	slotBytesPerRecord = 5
	likelyProbes       = 7
)

// pageMemory has a hash table of slots with linear probing, then the records, and then free room.
// A record that has changed its size leaves a gap, until the page is repacked.
type pageMemory [pageBytes]byte

func (m *pageMemory) asSlots() *[pageBytes / slotBytes]slot {
	return (*[pageBytes / slotBytes]slot)(unsafe.Pointer(m))
}

// page is what is known of a page's memory. It fills one cache line.
type page struct {
	mu        sync.Mutex
	lastWrite logpos.Index
	// forgotten is no lower than the last write to any key that is missing here, and no higher than lastWrite.
	forgotten logpos.Index
	omitted   uint64 // the omissionBit of each record that belongs here and was left out

	slotCount          atomic.Uint32 // it changes under mu
	end                int32         // of the records
	count              int32
	load               [kinds]int32 // the bytes that the records need, with their slots
	firstCell, endCell uint32
	hands              [kinds]uint8 // see evict
}

// openPage is a page together with its memory.
type openPage struct {
	*page
	memory *pageMemory
}

// A tag is the lowest bits of a hash.
type tag uint32

const tagBits = 17

func tagOf(hash uint64) tag { return tag(hash) & (1<<tagBits - 1) }

// home is the first slot to try. It rises with the tag, so repacking needs no hashes and writes the slots in order.
func (t tag) home(slotCount uint32) uint32 { return uint32(t) * slotCount >> tagBits }

const classes = 64

func (t tag) class() uint8 { return uint8(t % classes) }

func (t tag) omissionBit() uint64 { return 1 << t.class() }

// A slot has a tag and the offset of a record, or is zero.
type slot uint32

const offsetBits = 32 - tagBits

func newSlot(t tag, offset int32) slot { return slot(t)<<offsetBits | slot(offset/recordAlign) }

func (s slot) tag() tag { return tag(s >> offsetBits) }

func (s slot) offset() uint32 { return uint32(s&(1<<offsetBits-1)) * recordAlign }

func (p openPage) slots() []slot { return p.memory.asSlots()[:p.slotCount.Load()] }

// likelyOffset may be called without the lock, and then gives any offset within the page.
func (m *pageMemory) likelyOffset(home uint32, t tag) uint32 {
	for _, s := range m.asSlots()[home:][:4*likelyProbes] {
		if s.tag() == t || s == 0 {
			return s.offset()
		}
	}
	return 0
}

// find returns a key's record and its slot. If there is none, it returns a free slot for the key.
func (p openPage) find(key []byte, t tag) (*slot, record) {
	slots := p.slots()
	for i := int(t.home(uint32(len(slots)))); ; i++ {
		if i == len(slots) {
			i = 0
		}
		s := slots[i]
		if s == 0 {
			return &slots[i], nil
		}
		if s.tag() != t {
			continue
		}
		if r := record(p.memory[s.offset():]); bytes.Equal(r.key(), key) {
			return &slots[i], r
		}
	}
}

// lastWriteOf is the highest index up to lastWrite that has a record's stamp. So it can be too high, which costs a miss, and never too low.
func (p *page) lastWriteOf(h header) logpos.Index {
	return p.lastWrite - (p.lastWrite-logpos.Index(h>>stampShift))&stampMask
}

func (p *page) hasRoom(size int) bool {
	return int(p.end)+size <= pageBytes && (p.count+1)*slotBytesPerRecord <= int32(p.slotCount.Load())*slotBytes
}

// put replaces or adds a record, and reports whether it had room.
func (p openPage) put(key []byte, t tag, h header, value []byte) bool {
	s, old := p.find(key, t)
	if old == nil {
		if !p.hasRoom(h.size()) {
			return false
		}
		p.insert(s, key, t, h, value)
		return true
	}
	before := old.header()
	h |= before & usedBit
	switch {
	case h.size() <= before.size():
		old.setHeader(h)
		copy(old.value(), value)
	case int(p.end)+h.size() <= pageBytes:
		p.append(s, key, t, h, value)
	default:
		return false
	}
	if h.size() != before.size() {
		p.load[kindOf(key)] += int32(h.size() - before.size())
	}
	return true
}

// insert takes a free slot. The page must have room.
func (p openPage) insert(s *slot, key []byte, t tag, h header, value []byte) {
	p.append(s, key, t, h, value)
	p.tally(key, h, +1)
}

// tally counts a record in or out.
func (p *page) tally(key []byte, h header, sign int32) {
	p.count += sign
	p.load[kindOf(key)] += sign * int32(h.size()+slotBytesPerRecord)
}

func (p openPage) append(s *slot, key []byte, t tag, h header, value []byte) {
	r := record(p.memory[p.end:])
	r.setHeader(h)
	copy(r.key(), key)
	copy(r.value(), value)
	*s, p.end = newSlot(t, p.end), p.end+int32(h.size())
}
