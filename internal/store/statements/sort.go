package statements

import (
	"math/bits"
	"slices"

	"holdout/internal/posting/stored"
)

// compare orders entries by account, and those of one account newest first, as a statement has them.
func compare(a, b stored.Entry) int {
	switch {
	case precedes(&a, &b):
		return -1
	case precedes(&b, &a):
		return 1
	}
	return 0
}

func precedes(a, b *stored.Entry) bool {
	return a.Account < b.Account || a.Account == b.Account && a.Number > b.Number
}

// fewEntries are sorted fastest by insertion.
const fewEntries = 32

// A sorter has the memory that one sort after another uses.
type sorter struct {
	spare []stored.Entry
	ends  []uint32
}

// sorted returns the entries in the order of compare, each only once. The result is valid until the next call, and the argument is spoilt.
//
// Hashes are even, so one counting pass leaves about one account in each bucket. The pass is stable, so it is
// fastest if each account's entries are newest first already. Its cost does not grow with the number of runs that they came from.
func (s *sorter) sorted(entries []stored.Entry) []stored.Entry {
	s.spare = slices.Grow(s.spare[:0], len(entries))[:len(entries)]
	s.sortInto(s.spare, entries)
	return slices.CompactFunc(s.spare, func(a, b stored.Entry) bool { return a.Number == b.Number && a.Account == b.Account })
}

func (s *sorter) sortInto(to, from []stored.Entry) {
	if len(from) <= fewEntries {
		copy(to, from)
		sortNearlySorted(to)
		return
	}
	low, high := from[0].Account, from[0].Account
	for i := range from {
		low, high = min(low, from[i].Account), max(high, from[i].Account)
	}
	if low == high {
		copy(to, from)
		slices.SortFunc(to, compare)
		return
	}
	shift := uint(max(bits.Len64(high-low)-bits.Len(uint(len(from))), 0)) & 63
	s.ends = append(s.ends[:0], make([]uint32, (high-low)>>shift+1)...)
	ends := s.ends
	for i := range from {
		ends[(from[i].Account-low)>>shift]++
	}
	var crowded [][2]uint32
	var place uint32
	for bucket, count := range ends {
		if count > fewEntries {
			crowded = append(crowded, [2]uint32{place, place + count})
		}
		ends[bucket], place = place, place+count
	}
	for i := range from {
		end := &ends[(from[i].Account-low)>>shift]
		to[*end] = from[i]
		*end++
	}
	for _, bucket := range crowded {
		if some := to[bucket[0]:bucket[1]]; !isSorted(some) {
			s.sortInto(some, from[:copy(from, some)])
		}
	}
	sortNearlySorted(to)
}

func isSorted(entries []stored.Entry) bool {
	for i := 1; i < len(entries); i++ {
		if precedes(&entries[i], &entries[i-1]) {
			return false
		}
	}
	return true
}

func sortNearlySorted(entries []stored.Entry) {
	for i := 1; i < len(entries); i++ {
		if !precedes(&entries[i], &entries[i-1]) {
			continue
		}
		e, place := entries[i], i
		for ; place > 0 && precedes(&e, &entries[place-1]); place-- {
			entries[place] = entries[place-1]
		}
		entries[place] = e
	}
}
