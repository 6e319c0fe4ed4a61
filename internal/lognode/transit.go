package lognode

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/voting"
	"holdout/internal/wire"
)

// transitMemory is how long a gateway's word, or the executor's last idle moment, counts.
const transitMemory = 500 * time.Millisecond

// transit finds the waits that a leader's links to the entry points cause, in two ways.
//
// Gateways say how long they have waited. That is time in transit only if the executor keeps
// running out of work: otherwise it is overload, which another leader would suffer just the same.
//
// A gateway's Hello also names the batch that it sent last, and overtakes that on a lane of its own.
// Unlike the gateway's wait, the batch's delay does not grow when a follower holds up writes.
type transit struct {
	idleAt, fullAt atomic.Int64

	mu       sync.Mutex
	gateways map[cluster.Process]*gatewayLink
}

type gatewayLink struct {
	heard   voting.Time
	waited  time.Duration // by its own account
	last    uint64        // the batch that came last
	awaited uint64        // one that has been announced and has not come, or zero
	since   voting.Time   // when it was announced
}

func (t *transit) noteIdle(now voting.Time) { t.idleAt.Store(int64(now)) }

// noteFull says that the leader itself keeps batches out. That time is not the links'.
func (t *transit) noteFull(now voting.Time) { t.fullAt.Store(int64(now)) }

func (t *transit) linkTo(gateway cluster.Process) *gatewayLink {
	if t.gateways == nil {
		t.gateways = map[cluster.Process]*gatewayLink{}
	}
	if t.gateways[gateway] == nil {
		t.gateways[gateway] = new(gatewayLink)
	}
	return t.gateways[gateway]
}

func (t *transit) noteHello(now voting.Time, gateway cluster.Process, hello *wire.Hello) {
	t.mu.Lock()
	defer t.mu.Unlock()
	l := t.linkTo(gateway)
	l.heard, l.waited = now, hello.Waited
	switch {
	case hello.Sent <= l.last || hello.Sent < l.awaited: // all have come, or it has a new stream
		l.awaited = 0
	case l.awaited == 0:
		l.awaited, l.since = hello.Sent, now
	}
}

func (t *transit) noteBatch(gateway cluster.Process, number uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	l := t.linkTo(gateway)
	if l.last = number; number >= l.awaited {
		l.awaited = 0
	}
}

// measure gives what most of the gateways in touch suffer.
// One gateway alone proves nothing against the leader: its own links may be thin.
func (t *transit) measure(now voting.Time) voting.Transit {
	t.mu.Lock()
	defer t.mu.Unlock()
	var waits, delays []time.Duration
	for _, l := range t.gateways {
		if now-l.heard > transitMemory {
			continue
		}
		var delay time.Duration
		if l.awaited != 0 {
			delay = now - max(l.since, voting.Time(t.fullAt.Load()))
		}
		waits, delays = append(waits, l.waited), append(delays, delay)
	}
	if now-voting.Time(t.idleAt.Load()) > transitMemory {
		waits = nil
	}
	return voting.Transit{Wait: ofMost(waits), Inbound: ofMost(delays)}
}

// ofMost is the longest wait that most of them reach, or zero if there are none.
func ofMost(waits []time.Duration) time.Duration {
	if len(waits) == 0 {
		return 0
	}
	slices.Sort(waits)
	return waits[(len(waits)-1)/2]
}
