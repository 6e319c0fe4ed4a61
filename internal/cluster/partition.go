package cluster

import (
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"iter"
	"math/bits"
	"strconv"
	"strings"

	"holdout/internal/codec"
	"holdout/internal/keyhash"
	"holdout/internal/posting/stored"
	"holdout/internal/trail"
)

// Partitions is the number of hash partitions. Data on disk depends on it.
const Partitions = 256

// Partition is one 256th of the keys. Every site holds every partition.
type Partition uint8

// NewHashSecret draws the secret of a new cluster.
func NewHashSecret() keyhash.Secret {
	var b [16]byte
	rand.Read(b[:])
	return keyhash.Secret{binary.LittleEndian.Uint64(b[:]), binary.LittleEndian.Uint64(b[8:])}
}

// KeyHash is the hash that places a record's key. Records of postings are placed
// by their stripe or by their account, those of the trail together, and all others by the secret.
func KeyHash(secret keyhash.Secret, key []byte) uint64 {
	if hash, ok := stored.Hash(key); ok {
		return hash
	} else if trail.IsKey(key) {
		return trail.Partition<<56 | secret.Hash(key)>>8
	}
	return secret.Hash(key)
}

// PartitionOf is the top of the key's hash, so that hash order is partition order.
func PartitionOf(secret keyhash.Secret, key []byte) Partition {
	return PartitionOfHash(KeyHash(secret, key))
}

// PartitionOfPosting is the partition that keeps the posting with a number.
func PartitionOfPosting(number uint64) Partition { return Partition(stored.Partition(number)) }

// PartitionOfHash is PartitionOf, for a hash already computed.
func PartitionOfHash(hash uint64) Partition { return Partition(hash >> 56) }

// FirstHash is the lowest hash of the partition.
func (p Partition) FirstHash() uint64 { return uint64(p) << 56 }

// StoreNumber says which of a new site's stores is dealt the partition, given how
// many it has. Each is dealt one unbroken range.
func (p Partition) StoreNumber(stores int) int { return int(p) * stores / Partitions }

// PartitionSet is a set of partitions. The zero value is empty, and == compares.
type PartitionSet [Partitions / 64]uint64

// AllPartitions is the full set.
func AllPartitions() PartitionSet {
	return PartitionSet{^uint64(0), ^uint64(0), ^uint64(0), ^uint64(0)}
}

// Add puts p in the set.
func (s *PartitionSet) Add(p Partition) { s[p/64] |= 1 << (p % 64) }

// Remove takes p out of the set.
func (s *PartitionSet) Remove(p Partition) { s[p/64] &^= 1 << (p % 64) }

// Has reports whether p is in the set.
func (s PartitionSet) Has(p Partition) bool { return s[p/64]>>(p%64)&1 == 1 }

// KeysIn gives the test of whether a key lies in one of the set's partitions.
func (s PartitionSet) KeysIn(secret keyhash.Secret) func(key []byte) bool {
	return func(key []byte) bool { return s.Has(PartitionOf(secret, key)) }
}

// Len is the size of the set.
func (s PartitionSet) Len() int {
	n := 0
	for _, word := range s {
		n += bits.OnesCount64(word)
	}
	return n
}

// Intersect is the set of partitions in both s and t.
func (s PartitionSet) Intersect(t PartitionSet) PartitionSet {
	for i := range s {
		s[i] &= t[i]
	}
	return s
}

// Union is the set of partitions in s or t.
func (s PartitionSet) Union(t PartitionSet) PartitionSet {
	for i := range s {
		s[i] |= t[i]
	}
	return s
}

// Without is the set of partitions in s but not in t.
func (s PartitionSet) Without(t PartitionSet) PartitionSet {
	for i := range s {
		s[i] &^= t[i]
	}
	return s
}

// All visits the partitions in order.
func (s PartitionSet) All() iter.Seq[Partition] {
	return func(yield func(Partition) bool) {
		for i, word := range s {
			for ; word != 0; word &= word - 1 {
				if !yield(Partition(64*i + bits.TrailingZeros64(word))) {
					return
				}
			}
		}
	}
}

// String lists the set's ranges: "0-63,128".
func (s PartitionSet) String() string {
	var ranges []string
	for p := 0; p < Partitions; p++ {
		if !s.Has(Partition(p)) {
			continue
		}
		first := p
		for p+1 < Partitions && s.Has(Partition(p+1)) {
			p++
		}
		text := strconv.Itoa(first)
		if p > first {
			text += "-" + strconv.Itoa(p)
		}
		ranges = append(ranges, text)
	}
	return strings.Join(ranges, ",")
}

// MarshalText is String.
func (s PartitionSet) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText reads what String wrote.
func (s *PartitionSet) UnmarshalText(text []byte) error {
	*s = PartitionSet{}
	for part := range strings.FieldsFuncSeq(string(text), func(r rune) bool { return r == ',' }) {
		from, to, isRange := strings.Cut(part, "-")
		if !isRange {
			to = from
		}
		first, errFirst := strconv.ParseUint(from, 10, 8)
		last, errLast := strconv.ParseUint(to, 10, 8)
		if errFirst != nil || errLast != nil || first > last {
			return fmt.Errorf("%.40q is not a list of partitions such as \"0-63,128\"", text)
		}
		for p := first; p <= last; p++ {
			s.Add(Partition(p))
		}
	}
	return nil
}

// Append encodes the set.
func (s PartitionSet) Append(b []byte) []byte {
	for _, word := range s {
		b = codec.AppendUint(b, word)
	}
	return b
}

// ReadPartitionSet decodes what Append wrote.
func ReadPartitionSet(r *codec.Reader) (s PartitionSet) {
	for i := range s {
		s[i] = r.Uint()
	}
	return s
}
