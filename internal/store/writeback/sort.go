package writeback

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// minRadixItems is how many items it takes for a radix sort to be faster than comparisons.
const minRadixItems = 64

// sorter orders the records of one shard by their keys. Its memory is used again for the next shard.
type sorter struct {
	data         []byte
	items, spare []item
}

// item is a record with eight bytes of its key. Sorting on those touches the records themselves only once.
type item struct {
	digits uint64
	offset uint32
}

func (s *sorter) record(it item) record { return record(s.data[it.offset:]) }

// collect picks the records that are visible in a generation. Unless high is nil, their keys must be from low up to, but without, high.
func (s *sorter) collect(data []byte, g generation, low, high []byte) {
	s.data, s.items = data, s.items[:0]
	for offset := 0; offset < len(data); {
		r := record(data[offset:])
		if r.isVisibleIn(g) && (high == nil || bytes.Compare(r.key(), low) >= 0 && bytes.Compare(r.key(), high) < 0) {
			s.items = append(s.items, item{offset: uint32(offset)})
		}
		offset += r.size()
	}
}

// sort reads only keys, which never change, so it needs no lock.
func (s *sorter) sort() []item {
	s.sortFrom(s.items, 0)
	return s.items
}

// sortFrom orders items whose keys agree in their first depth bytes, where a shorter key counts as padded with zeros.
func (s *sorter) sortFrom(items []item, depth int) {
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
	if varying == 0 { // one key has ended, and the others go on with zeros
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
	slices.SortFunc(items, func(a, b item) int { return bytes.Compare(s.record(a).key(), s.record(b).key()) })
}

func (s *sorter) keyFrom(it item, depth int) []byte {
	key := s.record(it).key()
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

// sortDigits is a radix sort from the lowest byte up. It leaves out the bytes that are the same in all items.
func (s *sorter) sortDigits(items []item, varying uint64) {
	s.spare = slices.Grow(s.spare[:0], len(items))
	from, to := items, s.spare[:len(items)]
	for shift := 0; shift < 64; shift += 8 {
		if byte(varying>>shift) == 0 {
			continue
		}
		var places [256]uint32
		for _, it := range from {
			places[byte(it.digits>>shift)]++
		}
		var place uint32
		for digit, count := range &places {
			places[digit], place = place, place+count
		}
		for _, it := range from {
			place := &places[byte(it.digits>>shift)]
			to[*place] = it
			*place++
		}
		from, to = to, from
	}
	copy(items, from)
}
