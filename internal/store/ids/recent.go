package ids

import (
	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/engine/schema"
)

// MayFollow is true of the ids that settled after the position, and of those that settled earlier in the same second of
// the uptime. Before format.Third a record's time includes the retention, so it is also true of all ids from then.
func (kind) MayFollow(_, value []byte, at engine.Times) bool {
	return schema.ForgetAt(value) > at.Uptime
}

// WalkRecent leaves out the oldest generations, as far as all their ids settled before the position.
func (s settledSnapshot) WalkRecent(p cluster.Partition, after engine.Times, first, end uint64, visit func(block uint64, key, value []byte) bool) error {
	for _, g := range s.generations {
		if g.until > int64(after.Uptime) {
			break
		}
		first = max(first, g.end)
	}
	return s.WalkBlocks(p, first, end, visit)
}
