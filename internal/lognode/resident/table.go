package resident

import (
	"bytes"
	"encoding/binary"
	"iter"
	"math/bits"

	"golang.org/x/sys/cpu"
)

// fingerprint stands for a key, so that a long name takes no more memory than a short one. The two
// hashes have independent secrets. Among a billion keys, the chance that any two agree in both is 10^-11.
type fingerprint struct {
	hash  uint64 // by the cluster's secret; its top byte is the partition
	check uint32 // from keyset.Hash
}

// slot is a fingerprint, a state byte, and as much of a record as the table's width has room for.
type slot []byte

const (
	stateAt   = 12
	headBytes = stateAt + 1

	// The low bits of the state are zero in a free slot, spilled if the record is not in the slot, and otherwise its length plus one.
	spilled = 0x7f
	markBit = 0x80 // see table.mark

	leastWidth = 32
	widthStep  = 8
	mostWidth  = 136

	// spillOverhead is what the map takes for a record, beside its bytes.
	spillOverhead = 64
)

func (s slot) free() bool { return s[stateAt] == 0 }

func (s slot) fingerprint() fingerprint {
	return fingerprint{binary.LittleEndian.Uint64(s), binary.LittleEndian.Uint32(s[8:])}
}

// table is a hash table with linear probing, whose records lie in its slots, so that a lookup usually
// costs one cache miss. The few records that are too long for a slot are spilled into a map.
// The zero value is empty, and has no room.
type table struct {
	slots    memory
	width    int
	capacity int // in slots; at least one is always free

	spills map[fingerprint][]byte // a spilled record that is not here is unknown, and must be fetched

	complete bool // it has a slot for every key of its kind in the partition
	evicted  bool // it has left out a key since a scan last began

	// mark is the markBit of each slot that the log or a scan has written since the mark was
	// last flipped. After a scan, a slot with the other mark has a key that the store lacks.
	mark     byte
	sweeping bool // the mark was flipped for a scan that has not ended

	// Each lookup reads the fields above. These change all the time, and would take those out of the other cores' caches.
	_          cpu.CacheLinePad
	count      int
	spillBytes int64
	wouldFit   int // how many of the spills a wider slot could hold
	dropped    int // likewise, of the records that found no room to spill since the table was last copied
	_          cpu.CacheLinePad
}

func (t *table) bytes() int64 { return int64(len(t.slots.bytes)) + t.spillBytes }

func (t *table) slot(i int) slot { return slot(t.slots.bytes[i*t.width:][:t.width]) }

func (t *table) home(hash uint64) int {
	i, _ := bits.Mul64(hash<<8, uint64(t.capacity))
	return int(i)
}

func (t *table) after(i int) int {
	if i++; i == t.capacity {
		return 0
	}
	return i
}

// nearBytes is how far from its first slot a search usually gets. It takes in at least two slots.
func (t *table) nearBytes() int { return max(2*lineBytes, t.width) }

// prefetch is for the slots that are near the one at which a search for the hash begins.
func (t *table) prefetch(hash uint64, p *prefetcher) {
	if t.capacity > 0 {
		slots, at := t.slots.bytes, t.home(hash)*t.width
		last := len(slots) - 1
		p.addThree(&slots[at], &slots[min(at+lineBytes, last)], &slots[min(at+t.nearBytes()+stateAt, last)])
	}
}

// locate searches the slots that prefetch has loaded, and gives the one that probably has the key, as a hint for findAt.
// If the search does not end there, it asks for more. Those misses took longer, one by one, than all the others together.
func (t *table) locate(hash uint64, p *prefetcher) (hint int) {
	if t.capacity == 0 {
		return noHint
	}
	slots, width, home := t.slots.bytes, t.width, t.home(hash)
	at := home * width
	for i, end := home, min(at+t.nearBytes(), len(slots)-width); at <= end; i, at = i+1, at+width {
		if s := slot(slots[at : at+headBytes]); s.fingerprint().hash == hash {
			p.add(&slots[at+width-1]) // its record may reach into another line
			return i
		} else if s.free() {
			return noHint
		}
	}
	step, last := max(lineBytes, width), len(slots)-1
	p.addThree(&slots[min(at+stateAt, last)], &slots[min(at+step+stateAt, last)], &slots[min(at+2*step+stateAt, last)])
	return noHint
}

const noHint = -1

// findAt is find, but spares the search if the key is in the hinted slot. The table may have changed in any way since the hint was given.
func (t *table) findAt(hint int, f fingerprint) (i int, found bool) {
	if uint(hint) < uint(t.capacity) {
		if s := t.slot(hint); !s.free() && s.fingerprint() == f {
			return hint, true
		}
	}
	return t.find(f)
}

// find gives the number of a key's slot, or else of the free one where it would go.
func (t *table) find(f fingerprint) (i int, found bool) {
	if t.capacity == 0 {
		return 0, false
	}
	for i = t.home(f.hash); ; i = t.after(i) {
		if s := t.slot(i); s.free() {
			return i, false
		} else if s.fingerprint() == f {
			return i, true
		}
	}
}

// record gives the record of a used slot, which is valid until the table changes, or nil if that is unknown.
func (t *table) record(i int) []byte {
	s := t.slot(i)
	if state := s[stateAt] &^ markBit; state != spilled {
		return s[headBytes:][:state-1]
	}
	return t.spills[s.fingerprint()]
}

func (t *table) fits(record []byte) bool { return headBytes+len(record) <= t.width }

// set writes the slot that find gave. A record that is nil becomes unknown.
func (t *table) set(i int, f fingerprint, record []byte) {
	s := t.slot(i)
	if s.free() {
		binary.LittleEndian.PutUint64(s, f.hash)
		binary.LittleEndian.PutUint32(s[8:], f.check)
		t.count++
	} else {
		t.dropSpill(s)
	}
	if record != nil && t.fits(record) {
		s[stateAt] = t.mark | byte(copy(s[headBytes:], record)+1)
		return
	}
	if s[stateAt] = t.mark | spilled; record != nil {
		if t.spills == nil {
			t.spills = map[fingerprint][]byte{}
		}
		t.spills[f] = bytes.Clone(record)
		t.countSpill(record, 1)
	}
}

func (t *table) countSpill(record []byte, sign int) {
	t.spillBytes += int64(sign * (spillOverhead + len(record)))
	if headBytes+len(record) <= mostWidth {
		t.wouldFit += sign
	}
}

func (t *table) dropSpill(s slot) {
	if s[stateAt]&^markBit != spilled {
		return
	}
	if record, ok := t.spills[s.fingerprint()]; ok {
		delete(t.spills, s.fingerprint())
		t.countSpill(record, -1)
	}
}

// remove frees a used slot, and moves back the keys whose search would otherwise end at the gap.
func (t *table) remove(gap int) {
	t.dropSpill(t.slot(gap))
	t.count--
	distance := func(from, to int) int { return (to - from + t.capacity) % t.capacity }
	for i := t.after(gap); !t.slot(i).free(); i = t.after(i) {
		if distance(t.home(t.slot(i).fingerprint().hash), i) >= distance(gap, i) {
			copy(t.slot(gap), t.slot(i))
			gap = i
		}
	}
	t.slot(gap)[stateAt] = 0
}

// used visits the numbers of the used slots.
func (t *table) used() iter.Seq[int] {
	return func(yield func(int) bool) {
		for i := range t.capacity {
			if !t.slot(i).free() && !yield(i) {
				return
			}
		}
	}
}

// resized is a copy of the table in empty slots, which must have room for all its keys.
func (t *table) resized(slots memory, width int) table {
	next := table{slots: slots, width: width, capacity: len(slots.bytes) / width, complete: t.complete, evicted: t.evicted, sweeping: t.sweeping}
	for i := range t.used() {
		s := t.slot(i)
		to, _ := next.find(s.fingerprint())
		next.mark = s[stateAt] & markBit
		next.set(to, s.fingerprint(), t.record(i))
	}
	next.mark = t.mark
	return next
}
