package postings

import (
	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/posting/stored"
)

// MayFollow is exact, because all postings of a block are of one entry.
func (kind) MayFollow(key, _ []byte, at engine.Times) bool {
	first, ok := stored.ParseBlockKey(key)
	return !ok || first > at.Postings
}

// WalkRecent begins at the first posting after the position.
func (s Snapshot) WalkRecent(p cluster.Partition, after engine.Times, first, end uint64, visit func(block uint64, key, value []byte) bool) error {
	if after.Postings > 0 {
		first = max(first, after.Postings+1)
	}
	return s.Walk(p, first, end, visit)
}
