package cluster

import (
	"fmt"
	"iter"
	"math/bits"

	"github.com/cespare/xxhash/v2"
)

// Partitions is the number of hash partitions. Data on disk depends on it.
const Partitions = 256

// Partition is one 256th of the keys. Every site holds every partition, each in
// exactly one of its stores.
type Partition uint8

// KeyHash is the hash that places a key. Data on disk depends on it.
func KeyHash(key []byte) uint64 { return xxhash.Sum64(key) }

// PartitionOf is the top of the key's hash, so that hash order is partition order.
func PartitionOf(key []byte) Partition { return PartitionOfHash(KeyHash(key)) }

// PartitionOfHash is PartitionOf, for a hash already computed.
func PartitionOfHash(hash uint64) Partition { return Partition(hash >> 56) }

// StoreNumber says which of a site's stores owns the partition, given how many
// it has. Each store owns one unbroken range.
func (p Partition) StoreNumber(stores int) int { return int(p) * stores / Partitions }

// StoreFor is the store that owns a partition at a site. It builds a name: for
// each key of a batch, index Stores with StoreNumber instead.
func (c *Cluster) StoreFor(site string, p Partition) Process {
	s, ok := c.Site(site)
	if !ok {
		panic(fmt.Sprintf("cluster %s has no site %q", c.Name, site))
	}
	return StoreAt(site, p.StoreNumber(len(s.Stores)))
}

// PartitionsOf is the set of partitions that a store owns.
func (c *Cluster) PartitionsOf(store Process) PartitionSet {
	if store.Role() != RoleStore || !c.Has(store) {
		panic(fmt.Sprintf("cluster %s has no store %q", c.Name, store))
	}
	site, _ := c.Site(store.Place())
	number := store.storeNumber()
	var owned PartitionSet
	for p := range AllPartitions().All() {
		if p.StoreNumber(len(site.Stores)) == number {
			owned.Add(p)
		}
	}
	return owned
}

// PartitionSet is a set of partitions. The zero value is empty, and == compares.
type PartitionSet [Partitions / 64]uint64

// AllPartitions is the full set.
func AllPartitions() PartitionSet {
	return PartitionSet{^uint64(0), ^uint64(0), ^uint64(0), ^uint64(0)}
}

// Add puts p in the set.
func (s *PartitionSet) Add(p Partition) { s[p/64] |= 1 << (p % 64) }

// Has reports whether p is in the set.
func (s PartitionSet) Has(p Partition) bool { return s[p/64]>>(p%64)&1 == 1 }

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
		for p := range Partitions {
			if s.Has(Partition(p)) && !yield(Partition(p)) {
				return
			}
		}
	}
}
