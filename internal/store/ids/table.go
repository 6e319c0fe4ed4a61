package ids

import (
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"holdout/internal/cluster"
)

// entry is the top 40 bits of a key's hash, its fingerprint, above the number of
// its block, counted from the first block of the table or run that has the entry.
// A fingerprint only narrows the search: the key in the block decides.
type entry uint64

const (
	offsetBits = 24
	offsetMask = 1<<offsetBits - 1
	// maxIndexedBlocks is how many blocks one table or run can speak of: 64 GiB.
	maxIndexedBlocks = offsetMask

	minTableSlots = 1 << 12 // half of them hold the fullest block
	maxTableSlots = 1 << 21 // bounds the pause for a spill, and what Open indexes again
	// staggeredTableSlots make a run of a megabyte. Smaller ones are no burst, even if all stores write them together.
	staggeredTableSlots = 1 << 18
)

func fingerprintOf(hash uint64) uint64 { return hash &^ offsetMask }

func partitionOf(hash uint64) int { return int(cluster.PartitionOfHash(hash)) }

func (e entry) fingerprint() uint64 { return fingerprintOf(uint64(e)) }

func (e entry) offset() uint64 { return uint64(e) & offsetMask }

// table indexes the newest blocks: open addressing, at most half full. One
// goroutine adds while others search, and they ignore blocks past their snapshot.
type table struct {
	*memory // an entry plus one in each slot that is taken
	first   uint64
	used    atomic.Uint64
	counts  [cluster.Partitions]uint64 // for the goroutine that adds

	// The slots are in no order of partitions, so a walk would have to go through them all.
	mu      sync.Mutex
	offsets [cluster.Partitions][]uint32 // of the blocks that have some of each; they only grow
}

// tableSlots leaves room for a spill, when there are two tables and the sorted entries.
func (a *Archive) tableSlots() int {
	slots := min(max(a.MemoryBytes/20/8, minTableSlots), maxTableSlots)
	return 1 << (bits.Len64(uint64(slots)) - 1)
}

func newTable(first uint64, slots int) *table { return &table{memory: allocate(slots), first: first} }

func (t *table) hasRoom(block uint64, entries int) bool {
	return int(t.used.Load())+entries <= len(t.words)/2 && block-t.first < maxIndexedBlocks
}

func (t *table) slot(n uint64) *uint64 { return &t.words[n&uint64(len(t.words)-1)] }

// touch brings a slot into the cache. In a loop of their own, the misses overlap.
func (t *table) touch(hash uint64) { atomic.LoadUint64(t.slot(hash >> offsetBits)) }

func (t *table) add(block uint64, hashes []uint64) {
	for _, hash := range hashes {
		t.touch(hash)
	}
	for _, hash := range hashes {
		n := hash >> offsetBits
		for *t.slot(n) != 0 {
			n++
		}
		atomic.StoreUint64(t.slot(n), fingerprintOf(hash)+(block-t.first)+1)
		t.counts[partitionOf(hash)]++
	}
	t.used.Add(uint64(len(hashes)))
	t.addOffsets(block, hashes)
}

func (t *table) addOffsets(block uint64, hashes []uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, hash := range hashes {
		offsets, offset := &t.offsets[partitionOf(hash)], uint32(block-t.first)
		if n := len(*offsets); n == 0 || (*offsets)[n-1] != offset {
			*offsets = append(*offsets, offset)
		}
	}
}

// offsetsOf lists the blocks that have some of a partition, counted from the first.
func (t *table) offsetsOf(p cluster.Partition) []uint32 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.offsets[p]
}

// candidates appends the blocks that may have a key with this hash.
func (t *table) candidates(blocks []uint64, hash uint64) []uint64 {
	for n := hash >> offsetBits; ; n++ {
		word := atomic.LoadUint64(t.slot(n))
		if word == 0 {
			return blocks
		}
		if e := entry(word - 1); e.fingerprint() == fingerprintOf(hash) {
			blocks = append(blocks, t.first+e.offset())
		}
	}
}

func (t *table) each(visit func(entry)) {
	for i := range t.words {
		if word := atomic.LoadUint64(&t.words[i]); word != 0 {
			visit(entry(word - 1))
		}
	}
}

// sorted deals the entries into buckets by their top bits, and sorts each bucket.
func (t *table) sorted() *memory {
	shift := 64 - (bits.Len(uint(len(t.words))) - 4)
	next := make([]uint32, 1<<(64-shift)+1)
	t.each(func(e entry) { next[e>>shift+1]++ })
	for i := 1; i < len(next); i++ {
		next[i] += next[i-1]
	}
	out := allocate(int(t.used.Load()))
	t.each(func(e entry) {
		out.words[next[e>>shift]] = uint64(e)
		next[e>>shift]++
	})
	start := uint32(0)
	for _, end := range next {
		slices.Sort(out.words[start:end])
		start = end
	}
	return out
}
