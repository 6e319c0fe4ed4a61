package gateway

import (
	"slices"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/wire"
)

// The leader ignores a read that names a disputed partition. A gateway therefore refuses
// such a command itself, so that the others which would have shared its read are answered.
func refuseDisputed(c *cluster.Cluster, reads []engine.Command) {
	if c.Disputed.Len() > 0 {
		engine.RefuseDisputed(reads, c.Disputed.KeysIn(c.HashSecret), nil)
	}
}

// cutBeforeRulings ends a page of a scan before it enters a partition whose copies differ. A store goes on
// into the next partitions that it has, but the leader has chosen it only for the one in which the page begins.
func cutBeforeRulings(c *cluster.Cluster, from uint64, page *wire.Fetched) {
	for p := range c.Ruled().All() {
		if end := p.FirstHash(); from < end && (page.Next == 0 || end < page.Next) {
			if n := slices.IndexFunc(page.Keys, func(key []byte) bool { return c.HashSecret.Hash(key) >= end }); n >= 0 {
				page.Keys, page.Values = page.Keys[:n], page.Values[:n]
			}
			page.Next = end
			return
		}
	}
}
