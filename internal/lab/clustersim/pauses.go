package clustersim

import (
	"hash/crc32"
	"time"

	"holdout/internal/cluster"
)

// In one run of pausesOneIn, every store falls silent for a moment in each pauseEvery, as for a slow
// collection. That is no fault, and excuses nothing. It has the leader ask second copies all through the run.
const (
	pausesOneIn  = 4
	pauseEvery   = 900 * time.Millisecond
	longestPause = 300 * time.Millisecond
)

// pauseLeft is for how much longer a host is paused. It draws no dice, and so leaves the schedule as it is.
func (w *world) pauseLeft(host string) time.Duration {
	if w.seed%pausesOneIn != pausesOneIn-1 && !w.stalling.Load() || cluster.Process(host).Role() != cluster.RoleStore {
		return 0
	}
	draw := time.Duration(crc32.Update(uint32(w.seed), crc32.IEEETable, []byte(host)))
	return max(0, draw%longestPause-(w.now()+draw)%pauseEvery)
}
