package lognode

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/voting"
	"holdout/internal/wire"
)

// transitMemory is how long a gateway's word, or the executor's last idle moment, counts.
const transitMemory = 500 * time.Millisecond

const (
	// mostBallast is little enough for a connection that was idle to carry it in a few round trips.
	mostBallast = 256 << 10
	soundEvery  = 500 * time.Millisecond
	// soundingLost is when a sounding is given up: its connection may have broken.
	soundingLost = 5 * time.Second
)

// mostStreams bounds what is remembered of a gateway, which has new streams after each restart.
const mostStreams = 256

// transit finds the waits that a leader's links to the entry points cause, in three ways.
//
// Gateways say how long they have waited. That is time in transit only if the executor keeps
// running out of work: otherwise it is overload, which another leader would suffer just the same.
//
// A gateway's Hello also names the batch that it sent last, and overtakes that on a lane of its own.
// Unlike the gateway's wait, the batch's delay does not grow when a follower holds up writes.
//
// Links can carry the batches and yet not the log, which is several times as much.
// So when the core asks for it, the leader sends each gateway some ballast, and times that.
type transit struct {
	idleAt, fullAt atomic.Int64

	mu       sync.Mutex
	gateways map[cluster.Process]*gatewayLink
}

type gatewayLink struct {
	heard   voting.Time
	waited  time.Duration              // by its own account
	last    map[engine.StreamID]uint64 // the batch that came last, of each of its streams
	stream  engine.StreamID            // that it tells of
	awaited uint64                     // one that has been announced and has not come, or zero
	since   voting.Time                // when it was announced

	sounded  voting.Time // when the last sounding left
	sounding bool        // it has not come back
}

func (t *transit) noteIdle(now voting.Time) { t.idleAt.Store(int64(now)) }

// noteFull says that the leader itself keeps batches out. That time is not the links'.
func (t *transit) noteFull(now voting.Time) { t.fullAt.Store(int64(now)) }

func (t *transit) linkTo(gateway cluster.Process) *gatewayLink {
	if t.gateways == nil {
		t.gateways = map[cluster.Process]*gatewayLink{}
	}
	if t.gateways[gateway] == nil {
		t.gateways[gateway] = &gatewayLink{last: map[engine.StreamID]uint64{}}
	}
	return t.gateways[gateway]
}

func (t *transit) noteHello(now voting.Time, gateway cluster.Process, hello *wire.Hello) {
	t.mu.Lock()
	defer t.mu.Unlock()
	l := t.linkTo(gateway)
	l.heard, l.waited = now, hello.Waited
	if hello.Stream != l.stream {
		l.stream, l.awaited = hello.Stream, 0
	}
	switch {
	case hello.Sent <= l.last[l.stream]: // all have come
		l.awaited = 0
	case l.awaited == 0:
		l.awaited, l.since = hello.Sent, now
	}
}

func (t *transit) noteBatch(gateway cluster.Process, stream engine.StreamID, number uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	l := t.linkTo(gateway)
	if len(l.last) >= mostStreams {
		clear(l.last)
	}
	if l.last[stream] = number; stream == l.stream && number >= l.awaited {
		l.awaited = 0
	}
}

// startSoundings gives the gateways in touch that are due one, and counts it as sent.
func (t *transit) startSoundings(now voting.Time) (due []cluster.Process) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for gateway, l := range t.gateways {
		if age := now - l.sounded; now-l.heard <= transitMemory && (age >= soundingLost || age >= soundEvery && !l.sounding) {
			l.sounded, l.sounding, due = now, true, append(due, gateway)
		}
	}
	return due
}

func (t *transit) noteSounding(gateway cluster.Process, sent voting.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if l := t.linkTo(gateway); l.sounded == sent {
		l.sounding = false
	}
}

// sound sends the ballast on the lane of the replies, whose connection is open and warm.
func (r *reign) sound(now voting.Time, ballast uint64) {
	for _, gateway := range r.transit.startSoundings(now) {
		r.Send(gateway, &wire.Sounding{Sent: now, Ballast: make([]byte, min(ballast, mostBallast))})
	}
}

// measure gives what most of the entry points in touch suffer, however many gateways each has.
// One entry point alone proves nothing against the leader: its own links may be thin.
func (t *transit) measure(now voting.Time) voting.Transit {
	t.mu.Lock()
	defer t.mu.Unlock()
	waits, inbound, outbound := byEntry{}, byEntry{}, byEntry{}
	for gateway, l := range t.gateways {
		if now-l.heard > transitMemory {
			continue
		}
		var in, out time.Duration
		if l.awaited != 0 {
			in = now - max(l.since, voting.Time(t.fullAt.Load()))
		}
		if l.sounding && now-l.sounded < soundingLost {
			out = now - l.sounded
		}
		at := gateway.Place()
		waits[at], inbound[at], outbound[at] = append(waits[at], l.waited), append(inbound[at], in), append(outbound[at], out)
	}
	if now-voting.Time(t.idleAt.Load()) > transitMemory {
		waits = nil
	}
	return voting.Transit{Wait: waits.ofMost(), Inbound: inbound.ofMost(), Outbound: outbound.ofMost()}
}

// byEntry has a wait for each gateway, by entry point.
type byEntry map[string][]time.Duration

func (b byEntry) ofMost() time.Duration {
	var entries []time.Duration
	for _, gateways := range b {
		entries = append(entries, ofMost(gateways))
	}
	return ofMost(entries)
}

// ofMost is the longest wait that most of them reach, or zero if there are none.
func ofMost(waits []time.Duration) time.Duration {
	if len(waits) == 0 {
		return 0
	}
	slices.Sort(waits)
	return waits[(len(waits)-1)/2]
}
