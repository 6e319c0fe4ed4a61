package lognode

import (
	"sync"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/voting"
)

// inbound measures how long batches take to reach the leader. A gateway's Hello
// overtakes them on a lane of its own, and says which was sent last. Unlike a
// gateway's wait, this does not grow when it is a follower that holds up writes.
type inbound struct {
	mu       sync.Mutex
	fullAt   voting.Time
	gateways map[cluster.Process]*arrivals
}

type arrivals struct {
	last    uint64      // the batch that came last
	awaited uint64      // one that has been announced and has not come, or zero
	since   voting.Time // when it was announced
	heard   voting.Time
}

func (in *inbound) of(gateway cluster.Process) *arrivals {
	if in.gateways == nil {
		in.gateways = map[cluster.Process]*arrivals{}
	}
	if in.gateways[gateway] == nil {
		in.gateways[gateway] = new(arrivals)
	}
	return in.gateways[gateway]
}

func (in *inbound) announced(now voting.Time, gateway cluster.Process, sent uint64) {
	in.mu.Lock()
	defer in.mu.Unlock()
	a := in.of(gateway)
	switch a.heard = now; {
	case sent <= a.last || sent < a.awaited: // all have come, or it has a new stream
		a.awaited = 0
	case a.awaited == 0:
		a.awaited, a.since = sent, now
	}
}

func (in *inbound) arrived(gateway cluster.Process, number uint64) {
	in.mu.Lock()
	defer in.mu.Unlock()
	a := in.of(gateway)
	if a.last = number; number >= a.awaited {
		a.awaited = 0
	}
}

// noteFull says that the leader itself keeps batches out. That time is not the links'.
func (in *inbound) noteFull(now voting.Time) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.fullAt = now
}

// delay is the longest for which most of the gateways in touch have had a batch under way.
func (in *inbound) delay(now voting.Time) time.Duration {
	in.mu.Lock()
	defer in.mu.Unlock()
	var delays []time.Duration
	for _, a := range in.gateways {
		switch {
		case now-a.heard > transitMemory:
		case a.awaited == 0:
			delays = append(delays, 0)
		default:
			delays = append(delays, now-max(a.since, in.fullAt))
		}
	}
	return ofMost(delays)
}
