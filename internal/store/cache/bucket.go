package cache

import (
	"bytes"
	"holdout/internal/logpos"
)

const (
	bucketBytes = 512
	slots       = 20
	dataBytes   = bucketBytes - 64
	// maxRecordBytes leaves larger records to the caches of the disk, where one
	// does not take the place of a dozen accounts.
	maxRecordBytes = dataBytes / 3
)

// bucket is a header of one cache line, and records packed oldest first.
// All zeros is an empty bucket.
type bucket struct {
	changed logpos.Index // of the last write to any key that belongs here
	// forgotten is no lower than the last write to any key that is missing here.
	forgotten logpos.Index
	used      uint32 // a bit for each slot that was read since eviction last passed it
	bytes     uint16 // of data
	count     uint8
	omitted   uint8 // the omissionBit of each record that belongs here and was left out
	tags      [slots]uint8
	sizes     [slots]uint8
	data      [dataBytes]byte
}

// record is the length of a key, the key, and a value.
type record []byte

func recordBytes(key, value []byte) int { return 1 + len(key) + len(value) }

func (r record) key() []byte { return r[1:][:r[0]] }

func (r record) value() []byte { return r[1+int(r[0]):] }

func omissionBit(tag uint8) uint8 { return 1 << (tag % 8) }

// load is how full the bucket is, in bytes. Tiny records run out of slots first.
func (b *bucket) load() int { return max(int(b.bytes), int(b.count)*dataBytes/slots) }

func (b *bucket) fits(size int) bool { return b.count < slots && int(b.bytes)+size <= dataBytes }

func (b *bucket) markUsed(slot int) {
	if b.used&(1<<slot) == 0 { // a line that is only read need not be written back
		b.used |= 1 << slot
	}
}

func (b *bucket) find(key []byte, tag uint8) (slot int, _ record) {
	offset := 0
	for slot, size := range b.sizes[:b.count] {
		if b.tags[slot] == tag {
			if r := record(b.data[offset:][:size]); bytes.Equal(r.key(), key) {
				return slot, r
			}
		}
		offset += int(size)
	}
	return 0, nil
}

// put replaces, adds or deletes a record. The caller has set changed.
func (b *bucket) put(key []byte, tag uint8, value []byte) {
	size := recordBytes(key, value)
	if slot, old := b.find(key, tag); old != nil {
		if value != nil && len(old) == size {
			copy(old.value(), value)
			return
		}
		b.remove(slot)
	}
	switch {
	case value == nil:
		b.forgotten = b.changed
	case size > maxRecordBytes:
		b.forgotten = b.changed
		b.omitted |= omissionBit(tag)
	default:
		b.insert(key, tag, value)
	}
}

// insert adds a record that is not there, and evicts until it fits.
func (b *bucket) insert(key []byte, tag uint8, value []byte) {
	size := recordBytes(key, value)
	for !b.fits(size) {
		b.evict()
	}
	r := b.data[b.bytes:][:size]
	r[0] = uint8(len(key))
	copy(r[1+copy(r[1:], key):], value)
	b.tags[b.count], b.sizes[b.count] = tag, uint8(size)
	b.count++
	b.bytes += uint16(size)
}

// evict drops the oldest record, unless it was read since it last came up: then
// it goes to the back. So keys that are touched once do not displace those in use.
func (b *bucket) evict() {
	var space [maxRecordBytes]byte
	oldest, tag, used := record(space[:copy(space[:], b.data[:b.sizes[0]])]), b.tags[0], b.used&1 != 0
	b.remove(0)
	if used {
		b.insert(oldest.key(), tag, oldest.value())
		return
	}
	b.forgotten = b.changed
	b.omitted |= omissionBit(tag)
}

func (b *bucket) remove(slot int) {
	offset := 0
	for _, size := range b.sizes[:slot] {
		offset += int(size)
	}
	size := b.sizes[slot]
	copy(b.data[offset:], b.data[offset+int(size):b.bytes])
	copy(b.tags[slot:], b.tags[slot+1:])
	copy(b.sizes[slot:], b.sizes[slot+1:])
	below := uint32(1)<<slot - 1
	b.used = b.used&below | b.used>>1&^below
	b.count--
	b.bytes -= uint16(size)
}

func (b *bucket) removeAll(unwanted func(key []byte) bool) {
	for slot, end := int(b.count)-1, int(b.bytes); slot >= 0; slot-- {
		start := end - int(b.sizes[slot])
		if unwanted(record(b.data[start:end]).key()) {
			b.remove(slot)
		}
		end = start
	}
}

// split moves some records to a new bucket. Both keep all that this one knew
// of writes and of missing records. It overwrites old.
func (b *bucket) split(to, old *bucket, moves func(key []byte) bool) {
	*old = *b
	*b = bucket{changed: old.changed, forgotten: old.forgotten, omitted: old.omitted}
	*to = *b
	offset := 0
	for slot, size := range old.sizes[:old.count] {
		r, into := record(old.data[offset:][:size]), b
		if moves(r.key()) {
			into = to
		}
		into.insert(r.key(), old.tags[slot], r.value())
		offset += int(size)
	}
}
