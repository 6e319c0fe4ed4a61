package db

import (
	"iter"

	"holdout/internal/cluster"
	"holdout/internal/keyhash"
	"holdout/internal/store/table"
)

// Keys are random and the tables are far larger than the processor's caches, so a store
// mostly waits for memory. The functions here load what the next few keys will need, in
// loops whose loads do not depend on each other, so that the processor waits for many at a time.
// They change nothing, and no answer depends on them.

// hashAhead gives the numbers from 0 to n, each with the hash of that key. A little
// ahead, it passes the hashes to prefetch: those of the cacheable keys, and all the others.
func hashAhead(secret keyhash.Secret, n int, key func(int) []byte, prefetch func(cached, others []uint64)) iter.Seq2[int, uint64] {
	return func(yield func(int, uint64) bool) {
		var hashes, cachedSpace, otherSpace [table.PrefetchBatch]uint64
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
	v.DB.table.Prefetch(cached)
	if len(others) == 0 {
		return
	}
	v.keyFilters.prefetch(others)
	v.buffered.Prefetch(others)
}
