package writeback

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
)

// minRadixItems is how many items it takes for a radix sort to be faster than comparisons.
const minRadixItems = 64

// sorter orders the records of one list by their keys. Its memory is used again for the next list.
type sorter struct {
	records      list
	items, spare []item
}

// item is a record with eight bytes of its key. Sorting on those touches the records themselves only once.
type item struct {
	digits   uint64
	offset   uint32
	keyBytes uint32 // or replaced
}

// replaced marks a record whose key has a later one.
const replaced = math.MaxUint32

func (s *sorter) key(it item) []byte { return s.records.keyAt(it.offset) }

// newest returns the last record of each key, in order. Unless high is nil, the keys must be from low up to, but without, high.
func (s *sorter) newest(records list, low, high []byte) []item {
	s.records, s.items = records, s.items[:0]
	for offset := uint32(0); int(offset) < len(records); {
		key, _, next := records.at(offset)
		if high == nil || bytes.Compare(key, low) >= 0 && bytes.Compare(key, high) < 0 {
			s.items = append(s.items, item{offset: offset, keyBytes: uint32(len(key))})
		}
		offset = next
	}
	s.sortFrom(s.items, 0)
	return slices.DeleteFunc(s.items, func(it item) bool { return it.keyBytes == replaced })
}

// sortFrom orders items whose keys agree in their first depth bytes, where a shorter key counts as padded with zeros.
// Those of one key must be in the order of the list. It marks all but the last of them as replaced.
func (s *sorter) sortFrom(items []item, depth int) {
	if isOneKey(items, depth) {
		for i := range len(items) - 1 {
			items[i].keyBytes = replaced
		}
		return
	}
	if len(items) < minRadixItems {
		s.sortByComparing(items)
		return
	}
	depth += s.sharedBytes(items, depth)
	var varying uint64
	for i := range items {
		var digits [8]byte
		copy(digits[:], s.keyFrom(items[i], depth))
		items[i].digits = binary.BigEndian.Uint64(digits[:])
		varying |= items[i].digits ^ items[0].digits
	}
	if varying == 0 { // all keys have ended, or go on with zeros
		s.sortByComparing(items)
		return
	}
	s.sortDigits(items, varying)
	for len(items) > 0 {
		n := 1
		for n < len(items) && items[n].digits == items[0].digits {
			n++
		}
		if n > 1 {
			s.sortFrom(items[:n], depth+8)
		}
		items = items[n:]
	}
}

func (s *sorter) sortByComparing(items []item) {
	slices.SortFunc(items, func(a, b item) int {
		if order := bytes.Compare(s.key(a), s.key(b)); order != 0 {
			return order
		}
		return cmp.Compare(a.offset, b.offset)
	})
	for i := range len(items) - 1 {
		if bytes.Equal(s.key(items[i]), s.key(items[i+1])) {
			items[i].keyBytes = replaced
		}
	}
}

// isOneKey reports whether some keys that agree in their first depth bytes all end at the same place within those.
func isOneKey(items []item, depth int) bool {
	return !slices.ContainsFunc(items, func(it item) bool { return it.keyBytes != items[0].keyBytes || int(it.keyBytes) > depth })
}

func (s *sorter) keyFrom(it item, depth int) []byte {
	key := s.key(it)
	return key[min(depth, len(key)):]
}

// sharedBytes counts the bytes from depth on in which all the keys agree.
func (s *sorter) sharedBytes(items []item, depth int) int {
	shared := s.keyFrom(items[0], depth)
	for i := 1; i < len(items) && len(shared) > 0; i++ {
		if key := s.keyFrom(items[i], depth); !bytes.HasPrefix(key, shared) {
			n := 0
			for n < len(key) && key[n] == shared[n] {
				n++
			}
			shared = shared[:n]
		}
	}
	return len(shared)
}

// pack leaves out of the digits the upper bits of each byte in which all items agree, and returns how many bits remain.
// Decimal numbers then take half as many passes.
func pack(items []item, varying uint64) (packedBits int) {
	type field struct {
		mask  uint64
		shift int
	}
	var fields [8]field
	for i := range fields {
		width := bits.Len8(byte(varying >> (8 * i)))
		fields[i] = field{(1<<width - 1) << (8 * i), 8*i - packedBits}
		packedBits += width
	}
	for i := range items {
		var packed uint64
		for _, f := range &fields {
			packed |= items[i].digits & f.mask >> (f.shift & 63)
		}
		items[i].digits = packed
	}
	return packedBits
}

// sortDigits is a stable radix sort from the lowest bits up. Its passes are as wide as the number of items pays for.
func (s *sorter) sortDigits(items []item, varying uint64) {
	const maxPassBits = 11
	packedBits, widest := pack(items, varying), min(maxPassBits, bits.Len(uint(len(items))))
	passes := (packedBits + widest - 1) / widest
	passBits := (packedBits + passes - 1) / passes
	s.spare = slices.Grow(s.spare[:0], len(items))
	from, to := items, s.spare[:len(items)]
	var space [1 << maxPassBits]uint32
	for shift, mask := 0, uint64(1)<<passBits-1; shift < packedBits; shift += passBits {
		places := space[:mask+1]
		clear(places)
		for _, it := range from {
			places[it.digits>>shift&mask]++
		}
		var place uint32
		for digit, count := range places {
			places[digit], place = place, place+count
		}
		for _, it := range from {
			place := &places[it.digits>>shift&mask]
			to[*place] = it
			*place++
		}
		from, to = to, from
	}
	copy(items, from)
}
