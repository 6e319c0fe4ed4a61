package operator

import (
	"maps"
	"slices"
	"sync"
	"time"

	"holdout/internal/cluster"
)

// GatewaySilence is how long after its last Hello a gateway is taken to run. It sends ten in that time.
const GatewaySilence = time.Second

// stopNoticedWithin is as long as any process takes to stop, and then to be missed. A gateway is the slowest.
const stopNoticedWithin = departureGrace + 2*GatewaySilence

// readdressed is when each process was last given other addresses. Such a process stops, but seems in service until
// its silence is noticed. Every log keeps this, since a move may end the very leader that made it. It is safe for concurrent use.
type readdressed struct {
	mu   sync.Mutex
	seen *cluster.Cluster
	at   map[cluster.Process]time.Time // by the timers, which run even if the log's clock does not
}

// lately takes note of the current layout, and lists the processes whose last signs of life may be from before their move.
func (r *readdressed) lately(live *cluster.Live) []cluster.Process {
	r.mu.Lock()
	defer r.mu.Unlock()
	layout := live.Current()
	if r.seen == nil {
		r.at = map[cluster.Process]time.Time{}
	} else if layout != r.seen {
		for _, p := range layout.Processes() {
			if old := r.seen.Addresses(p); old != nil && !slices.Equal(old, layout.Addresses(p)) {
				r.at[p] = time.Now()
			}
		}
	}
	r.seen = layout
	maps.DeleteFunc(r.at, func(_ cluster.Process, at time.Time) bool { return time.Since(at) >= stopNoticedWithin })
	return slices.Sorted(maps.Keys(r.at))
}
