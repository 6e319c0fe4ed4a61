package cache

import (
	"bytes"

	"holdout/internal/logpos"
)

const (
	// A bucket is large, so that chance gives few of them more records than they can hold while others have room.
	bucketBytes = 2048
	slots       = 56
	dataBytes   = bucketBytes - 256
	// A record of more than smallRecordBytes takes the place of several accounts, so it enters only when it is read.
	smallRecordBytes = 149
	// maxRecordBytes leaves larger records to the caches of the disk.
	maxRecordBytes = dataBytes / 4
	// A write hides only the keys of its own class from the readers of earlier indexes. A key's tag gives its class.
	classes = 8
)

// bucket is a header of four cache lines, and records packed oldest first.
// All zeros is an empty bucket.
type bucket struct {
	changed [classes]logpos.Index // of the last write to any key that belongs here
	// forgotten is no lower than the last write to any key that is missing here.
	forgotten logpos.Index
	used      uint64 // a bit for each slot that was read since eviction last passed it
	omitted   uint32 // the omissionBit of each record that belongs here and was left out
	count     uint8
	tags      [slots]uint8
	starts    [slots + 1]uint16 // of each record in data, and then of the free room
	data      [dataBytes]byte
}

// record is the length of a key, the key, and a value.
type record []byte

func recordBytes(key, value []byte) int { return 1 + len(key) + len(value) }

func (r record) key() []byte { return r[1:][:r[0]] }

func (r record) value() []byte { return r[1+int(r[0]):] }

func omissionBit(tag uint8) uint32 { return 1 << (tag % 32) }

func (b *bucket) record(slot int) record { return b.data[b.starts[slot]:b.starts[slot+1]] }

func (b *bucket) bytes() int { return int(b.starts[b.count]) }

// lastWrite is no lower than the index of the last write to any key with a tag.
func (b *bucket) lastWrite(tag uint8) logpos.Index { return b.changed[tag%classes] }

// load is how full the bucket is, in bytes. Tiny records run out of slots first.
func (b *bucket) load() int { return max(b.bytes(), int(b.count)*dataBytes/slots) }

func (b *bucket) fits(size int) bool { return b.count < slots && b.bytes()+size <= dataBytes }

func (b *bucket) markUsed(slot int) {
	if b.used&(1<<slot) == 0 { // a line that is only read need not be written back
		b.used |= 1 << slot
	}
}

// nextWithTag returns the first slot, from some slot on, that has a tag. If none has, it returns the first free one.
// Without the lock its answer may be wrong, but is still an index of starts.
func (b *bucket) nextWithTag(from int, tag uint8) int {
	tags := b.tags[from:b.count]
	if i := bytes.IndexByte(tags, tag); i >= 0 {
		return from + i
	}
	return from + len(tags)
}

func (b *bucket) find(key []byte, tag uint8) (slot int, _ record) {
	for slot = b.nextWithTag(0, tag); slot < int(b.count); slot = b.nextWithTag(slot+1, tag) {
		if r := b.record(slot); bytes.Equal(r.key(), key) {
			return slot, r
		}
	}
	return 0, nil
}

// put replaces, adds or deletes a record, for a write at an index.
func (b *bucket) put(key []byte, tag uint8, value []byte, index logpos.Index) {
	b.changed[tag%classes] = index
	size, limit := recordBytes(key, value), smallRecordBytes
	if slot, old := b.find(key, tag); old != nil {
		if value != nil && len(old) == size {
			copy(old.value(), value)
			return
		}
		b.remove(slot)
		limit = maxRecordBytes
	}
	switch {
	case value == nil:
		b.forgotten = index
	case size > limit:
		b.omit(tag)
	default:
		b.insert(key, tag, value)
	}
}

// omit notes that a record with a tag exists, and that its last write is no longer here.
func (b *bucket) omit(tag uint8) {
	b.forgotten = max(b.forgotten, b.lastWrite(tag))
	b.omitted |= omissionBit(tag)
}

// insert adds a record that is not there, and evicts until it fits.
func (b *bucket) insert(key []byte, tag uint8, value []byte) {
	size := recordBytes(key, value)
	for !b.fits(size) {
		b.evict()
	}
	r := b.data[b.bytes():][:size]
	r[0] = uint8(len(key))
	copy(r[1+copy(r[1:], key):], value)
	b.tags[b.count], b.starts[b.count+1] = tag, uint16(b.bytes()+size)
	b.count++
}

// evict drops the oldest record, unless it was read since it last came up: then
// it goes to the back. So keys that are touched once do not displace those in use.
func (b *bucket) evict() {
	var space [maxRecordBytes]byte
	oldest, tag, used := record(space[:copy(space[:], b.record(0))]), b.tags[0], b.used&1 != 0
	b.remove(0)
	if used {
		b.insert(oldest.key(), tag, oldest.value())
		return
	}
	b.omit(tag)
}

func (b *bucket) remove(slot int) {
	size := b.starts[slot+1] - b.starts[slot]
	copy(b.data[b.starts[slot]:], b.data[b.starts[slot+1]:b.bytes()])
	copy(b.tags[slot:], b.tags[slot+1:])
	for i, start := range b.starts[slot+1 : b.count+1] {
		b.starts[slot+i] = start - size
	}
	below := uint64(1)<<slot - 1
	b.used = b.used&below | b.used>>1&^below
	b.count--
}

func (b *bucket) removeAll(unwanted func(key []byte) bool) {
	for slot := int(b.count) - 1; slot >= 0; slot-- {
		if unwanted(b.record(slot).key()) {
			b.remove(slot)
		}
	}
}

// split moves some records to a new bucket. Both keep all that this one knew
// of writes and of missing records. It overwrites old.
func (b *bucket) split(to, old *bucket, moves func(key []byte) bool) {
	*old = *b
	*b = bucket{changed: old.changed, forgotten: old.forgotten, omitted: old.omitted}
	*to = *b
	for slot, tag := range old.tags[:old.count] {
		r, into := old.record(slot), b
		if moves(r.key()) {
			into = to
		}
		into.insert(r.key(), tag, r.value())
	}
}
