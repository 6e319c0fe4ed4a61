package upstream

import (
	"holdout/internal/cluster"
	"holdout/internal/engine"
)

// The leader ignores a read that names a disputed partition. A gateway therefore refuses
// such a command itself, so that the others which would have shared its read are answered.
func refuseDisputed(c *cluster.Cluster, reads []engine.Command) {
	if c.Disputed.Len() > 0 {
		engine.RefuseDisputed(reads, c.Disputed.KeysIn(c.HashSecret), nil)
	}
}
