package lognode

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/voting"
)

// transitMemory is how long a gateway's word, or the executor's last idle moment, counts.
const transitMemory = 500 * time.Millisecond

// transit finds the waits that a leader's links to the entry points cause.
//
// Gateways say how long they have waited. That is time in transit only if the
// executor keeps running out of work: otherwise it is overload, which another
// leader would suffer just the same.
type transit struct {
	idleAt atomic.Int64

	mu    sync.Mutex
	waits map[cluster.Process]reportedWait
}

type reportedWait struct {
	wait time.Duration
	at   voting.Time
}

func (t *transit) noteIdle(now voting.Time) { t.idleAt.Store(int64(now)) }

func (t *transit) observe(now voting.Time, gateway cluster.Process, wait time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.waits == nil {
		t.waits = map[cluster.Process]reportedWait{}
	}
	t.waits[gateway] = reportedWait{wait, now}
}

// wait is the longest that most of the gateways in touch have spent in transit.
// One gateway alone proves nothing against the leader: its own links may be thin.
func (t *transit) wait(now voting.Time) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	var waits []time.Duration
	for _, w := range t.waits {
		if now-w.at <= transitMemory {
			waits = append(waits, w.wait)
		}
	}
	if now-voting.Time(t.idleAt.Load()) > transitMemory {
		return 0
	}
	return ofMost(waits)
}

// ofMost is the longest wait that most of them reach, or zero if there are none.
func ofMost(waits []time.Duration) time.Duration {
	if len(waits) == 0 {
		return 0
	}
	slices.Sort(waits)
	return waits[(len(waits)-1)/2]
}
