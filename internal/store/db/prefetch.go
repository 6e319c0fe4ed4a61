package db

import (
	"iter"
	"runtime"

	"holdout/internal/cluster"
	"holdout/internal/keyhash"
	"holdout/internal/store/cache"
)

// Keys are random and the tables are far larger than the processor's caches, so a store
// mostly waits for memory. The functions here load what the next few keys will need, in
// loops whose loads do not depend on each other, so that the processor waits for many at a time.
// They change nothing, and no answer depends on them.

// hashAhead gives the numbers from 0 to n, each with the hash of that key. A little
// ahead, it passes the hashes to prefetch: those of the cacheable keys, and all the others.
func hashAhead(secret keyhash.Secret, n int, key func(int) []byte, prefetch func(cached, others []uint64)) iter.Seq2[int, uint64] {
	return func(yield func(int, uint64) bool) {
		var hashes, cachedSpace, otherSpace [cache.PrefetchBatch]uint64
		for first := 0; first < n; first += len(hashes) {
			batch, cached, others := hashes[:min(len(hashes), n-first)], cachedSpace[:0], otherSpace[:0]
			for i := range batch {
				key := key(first + i)
				if batch[i] = cluster.KeyHash(secret, key); cacheable(key) {
					cached = append(cached, batch[i])
				} else {
					others = append(others, batch[i])
				}
			}
			prefetch(cached, others)
			for i, hash := range batch {
				if !yield(first+i, hash) {
					return
				}
			}
		}
	}
}

// prefetch prepares for lookUp. The keys that are not cached are mostly new ids, which every segment must deny.
func (v *View) prefetch(cached, others []uint64) {
	v.DB.cache.Prefetch(cached)
	if len(others) == 0 {
		return
	}
	v.holdFilters.prefetch(others)
	v.DB.buffer.mu.RLock() // for the segment that still grows
	defer v.DB.buffer.mu.RUnlock()
	for _, seg := range v.segments {
		seg.prefetchChains(others)
	}
	for _, seg := range v.segments {
		seg.prefetchHeads(others)
	}
}

func (h *holdFilters) prefetch(hashes []uint64) {
	var sum uint64
	for _, hash := range hashes {
		if f := h[cluster.PartitionOfHash(hash)]; f != nil {
			sum += f.word(hash).Load()
		}
	}
	runtime.KeepAlive(sum)
}

func (seg *Segment) prefetchChains(hashes []uint64) {
	var sum link
	for _, hash := range hashes {
		sum += *seg.chain(uint32(hash))
	}
	runtime.KeepAlive(sum)
}

// prefetchHeads loads the first version in each chain. For an empty chain it loads the segment's first, to avoid a branch.
func (seg *Segment) prefetchHeads(hashes []uint64) {
	if len(seg.versions) == 0 {
		return
	}
	var sum uint32
	for _, hash := range hashes {
		sum += seg.versions[max(*seg.chain(uint32(hash)), 1)-1].hash
	}
	runtime.KeepAlive(sum)
}
