// Package keyset numbers keys without copying them.
package keyset

import (
	"bytes"
	"hash/maphash"
	"math/bits"
	"slices"
)

var hashSeed = maphash.MakeSeed()

// Hash is what tables in memory file a key under. It differs from process to
// process, so that no client can choose keys that collide.
func Hash(key []byte) uint64 { return maphash.Bytes(hashSeed, key) }

// Set numbers keys in the order that they come. It refers to them, so they
// must not change, where a map would copy each. The zero value is empty.
type Set struct {
	Keys   [][]byte
	Hashes []uint64
	slots  []uint32 // by hash: 1 + the number of a key, or 0; a power of two long, at most half full
}

// Add gives a key's number, which is the next one if the key is new.
func (s *Set) Add(key []byte) uint32 {
	if len(s.Keys) >= len(s.slots)/2 {
		s.Reserve(len(s.Keys) + 8)
	}
	hash := Hash(key)
	slot := s.Slot(key, hash)
	if *slot == 0 {
		s.Keys, s.Hashes = append(s.Keys, key), append(s.Hashes, hash)
		*slot = uint32(len(s.Keys))
	}
	return *slot - 1
}

func (s *Set) Has(key []byte) bool { return len(s.Keys) > 0 && *s.Slot(key, Hash(key)) != 0 }

// Slot is where key is, or else where it would go.
func (s *Set) Slot(key []byte, hash uint64) *uint32 {
	mask := uint64(len(s.slots) - 1)
	for i := hash; ; i++ {
		if slot := &s.slots[i&mask]; *slot == 0 || s.Hashes[*slot-1] == hash && bytes.Equal(s.Keys[*slot-1], key) {
			return slot
		}
	}
}

// Reserve makes room for so many more keys.
func (s *Set) Reserve(more int) {
	s.Keys, s.Hashes = slices.Grow(s.Keys, more), slices.Grow(s.Hashes, more)
	s.slots = make([]uint32, 2<<bits.Len(uint(len(s.Keys)+more)))
	for number, key := range s.Keys {
		*s.Slot(key, s.Hashes[number]) = uint32(number + 1)
	}
}
