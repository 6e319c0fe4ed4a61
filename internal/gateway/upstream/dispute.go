package upstream

import (
	"slices"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/engine/reach"
)

// refuseDisputed puts a refusal in the place of each read that needs a disputed partition, for a key that it names or
// one that it has followed. It returns the followed keys of the other reads. Each read has the handle of the same index.
//
// The leader ignores a whole request if any of its keys is disputed. So no such key may be sent, or the reads that share the request would fail.
func refuseDisputed(c *cluster.Cluster, reads []engine.Command, handles []Handle) (followed [][]byte) {
	var disputed func(key []byte) bool
	if c.Disputed.Len() > 0 {
		disputed = c.Disputed.KeysIn(c.HashSecret)
	}
	for i := range reads {
		keys := handles[i].call().Followed
		if disputed != nil && (reach.Touches(reads[i], disputed, nil) || slices.ContainsFunc(keys, disputed)) {
			reads[i] = reads[i].Refused(reach.ReplyDisputed)
		} else {
			followed = append(followed, keys...)
		}
	}
	return followed
}
