package idsums

// A hashSet is a set of values that are already hashes. A Go map took more time than hashing the ids.
type hashSet struct {
	slots   []uint64 // open addressing, at most half full; zero is free
	used    int
	hasZero bool
}

const leastSlots = 8

// add reports whether the hash is new.
func (s *hashSet) add(hash uint64) (isNew bool) {
	if hash == 0 {
		isNew, s.hasZero = !s.hasZero, true
		return isNew
	}
	if 2*s.used >= len(s.slots) {
		s.grow()
	}
	for i, mask := hash, uint64(len(s.slots)-1); ; i++ {
		switch s.slots[i&mask] {
		case hash:
			return false
		case 0:
			s.slots[i&mask] = hash
			s.used++
			return true
		}
	}
}

func (s *hashSet) grow() {
	old := s.slots
	s.slots, s.used = make([]uint64, max(leastSlots, 2*len(old))), 0
	for _, hash := range old {
		if hash != 0 {
			s.add(hash)
		}
	}
}

// empty keeps the memory, unless most of that was unused.
func (s *hashSet) empty() {
	if len(s.slots) > leastSlots*max(s.used, 1) {
		s.slots = nil
	}
	clear(s.slots)
	s.used, s.hasZero = 0, false
}
