// Package bandwidth finds out which links carry less than they should, and how much that is.
//
// A link shows its capacity only while it is full. So a sender puts a numbered mark behind
// its data, and announces the mark on the Control lane, which overtakes the data. If the
// receiver still waits for one mark when the next is announced, a queue stands before
// the link, and the bytes that arrive meanwhile are all that it carries (queue.go).
// A long round trip delays both alike, and a receiver that is too busy to read says so.
//
// A link that carries what is needed of it proves itself, and costs a few small messages.
// One that is idle is tried with padding, a little at first (trial.go).
// To have shown no limit is not to be sound, so a link is proven only by what it was seen to carry.
// What is needed of it is what has lately been carried, up to the stated minimum (traffic.go).
package bandwidth

import (
	"fmt"
	"sync"
	"time"

	"holdout/internal/clock"
	"holdout/internal/cluster"
	"holdout/internal/net/transport"
	"holdout/internal/voting"
	"holdout/internal/wire"
)

const (
	// Every is how often Tick should be called, and so the shortest queue that is noticed.
	Every = 100 * time.Millisecond
	// lapse is how long a limit stands without being seen again. It is longer than trialEvery and a trial.
	lapse = 5 * time.Second
	// proofLasts is how long a link counts as proven. It allows for two trials that settle nothing.
	proofLasts = 10 * time.Second
	// leastBytes of data are worth a mark.
	leastBytes = 1 << 10
	// A burst of burstBytes may be waiting in buffers that the sender cannot see, so marks go on for burstWatch.
	burstBytes, burstWatch = 16 << 10, 5 * Every
	// idleEvery is how often an idle link is marked, for its round trip.
	idleEvery = time.Second
)

// lanes are those that are marked. Padding takes the second, so that no payment waits behind it.
var lanes = [2]transport.Lane{transport.Bulk, transport.Heavy}

const padded = 1 // in lanes

// Network is the part of a transport.Network that a Meter uses.
type Network interface {
	Send(to cluster.Process, lane transport.Lane, frame []byte) bool
	Usage(peer cluster.Process, lane transport.Lane) transport.Usage
}

// Reading is what is known of the link to one process. Rates are in bytes a second.
type Reading struct {
	Out, In uint64 // what it carries each way, or zero if no limit has been seen
	// Sent and Received are the bytes of data since the last tick.
	Sent, Received uint64
	// RoundTrip is the shorter of the last two on the Control lane, or zero before there are two.
	RoundTrip time.Duration
	// Proven means that it has lately been seen to carry the need with room for bursts, or else voting.Trickle.
	Proven bool
}

// Meter measures one process's links. It is safe for concurrent use.
type Meter struct {
	net   Network
	clock clock.Clock

	mu    sync.Mutex
	links map[cluster.Process]*link
}

type link struct {
	peer cluster.Process

	number   uint64            // of the last mark sent
	markedAt [32]time.Duration // by number, of the latest
	trips    [2]time.Duration
	unmarked uint64          // bytes of data since
	watched  time.Duration   // until when, after a burst
	usage    transport.Usage // of the data's lane, as of the last tick
	use      float64         // the rate at which data is sent, smoothed
	told     uint64          // the limit that the peer has been told of
	queue    queue
	trial    trial
	out, in  limit
	provenTo time.Duration // until when

	arrived [len(lanes)]uint64 // the peer's last mark on each lane
}

type limit struct {
	rate  uint64
	until time.Duration
}

func (l limit) at(now time.Duration) uint64 {
	if now >= l.until {
		return 0
	}
	return l.rate
}

// New makes a Meter, to which the process must pass each wire.LinkMark and wire.LinkReport.
func New(net Network, c clock.Clock) *Meter {
	return &Meter{net: net, clock: c, links: map[cluster.Process]*link{}}
}

func (m *Meter) linkTo(peer cluster.Process) *link {
	if m.links[peer] == nil {
		m.links[peer] = &link{peer: peer}
	}
	return m.links[peer]
}

// Tick takes the peers that are in touch, each with the rate that its link should be able
// to carry, and gives a reading for each.
func (m *Meter) Tick(needs map[cluster.Process]uint64) map[cluster.Process]Reading {
	m.mu.Lock()
	defer m.mu.Unlock()
	now, readings := m.clock.Monotonic(), map[cluster.Process]Reading{}
	var troubled bool
	for peer, need := range needs {
		troubled = troubled || Full(m.linkTo(peer).out.at(now), need)
	}
	for peer, need := range needs {
		l := m.linkTo(peer)
		usage := m.net.Usage(peer, transport.Bulk)
		sent, received := usage.Sent-min(l.usage.Sent, usage.Sent), usage.Received-min(l.usage.Received, usage.Received)
		if l.unmarked += sent; sent >= burstBytes {
			l.watched = now + burstWatch
		}
		l.usage, l.use = usage, l.use+(float64(sent)/Every.Seconds()-l.use)/4
		if out := l.out.at(now); out == 0 && l.use >= voting.Trickle {
			l.provenTo = now + proofLasts
		} else if out != 0 && out < voting.Trickle && l.trips[1] > promptly { // no trial can see the limit again, nor lift it
			l.out.until = now + lapse
		}
		if padding := l.startTrial(float64(need), troubled, now); padding > 0 || l.needsMark(now) {
			m.mark(l, padding, now)
		}
		readings[peer] = Reading{Out: l.out.at(now), In: l.in.at(now), Sent: sent, Received: received, RoundTrip: min(l.trips[0], l.trips[1]), Proven: now < l.provenTo}
	}
	return readings
}

func (l *link) needsMark(now time.Duration) bool {
	return l.unmarked >= leastBytes || now < l.watched || l.trial.mark != 0 || l.queue.stands(now) || l.told != l.out.at(now) || now-*l.timeOf(l.number) >= idleEvery
}

func (l *link) timeOf(mark uint64) *time.Duration { return &l.markedAt[mark%uint64(len(l.markedAt))] }

func (m *Meter) mark(l *link, padding int, now time.Duration) {
	if padding > 0 {
		l.trial.send(l.number+1, padding, now)
	}
	l.number++
	l.unmarked, l.told, *l.timeOf(l.number) = 0, l.out.at(now), now
	m.net.Send(l.peer, transport.Control, wire.Encode(&wire.LinkMark{Number: l.number, Lane: uint8(transport.Control), Limit: l.told}))
	for i, lane := range lanes {
		mark := &wire.LinkMark{Number: l.number, Lane: uint8(lane)}
		if i == padded {
			mark.Padding = make([]byte, padding)
		}
		m.net.Send(l.peer, lane, wire.Encode(mark))
	}
}

// Marked answers an announcement, and the end of some padding.
func (m *Meter) Marked(from cluster.Process, mark *wire.LinkMark) {
	m.mu.Lock()
	defer m.mu.Unlock()
	l, report := m.linkTo(from), &wire.LinkReport{At: m.clock.Monotonic()}
	for i, lane := range lanes {
		if lane == transport.Lane(mark.Lane) {
			l.arrived[i] = mark.Number
		}
		usage := m.net.Usage(from, lane)
		report.Lanes[i] = wire.LaneReport{Mark: l.arrived[i], Bytes: usage.Received, Handling: usage.Handling}
	}
	if transport.Lane(mark.Lane) == transport.Control {
		// A link that has just become full inwards is taken to be so both ways, until a trial shows otherwise.
		// Or else an idle site would look better than the leader, and be handed the lead.
		if Full(mark.Limit, uint64(l.trial.need)) && l.in.at(report.At) == 0 && l.out.at(report.At) == 0 {
			l.out, l.trial.due = limit{mark.Limit, report.At + lapse}, 0
		}
		report.Announced, l.in = mark.Number, limit{mark.Limit, report.At + lapse}
	}
	if report.Announced != 0 || len(mark.Padding) > 0 {
		m.net.Send(from, transport.Control, wire.Encode(report))
	}
}

// Reported takes the answer to a mark.
func (m *Meter) Reported(from cluster.Process, report *wire.LinkReport) {
	m.mu.Lock()
	defer m.mu.Unlock()
	l, now := m.linkTo(from), m.clock.Monotonic()
	if report.Announced != 0 && l.number-report.Announced < uint64(len(l.markedAt)) {
		l.trips = [2]time.Duration{l.trips[1], now - *l.timeOf(report.Announced)}
	}
	if rate := l.queue.observe(report, l.out.at(now) != 0, now); rate != 0 {
		if l.out, l.provenTo = (limit{rate, now + lapse}), 0; rate >= voting.Trickle {
			l.provenTo = now + proofLasts
		}
		l.trial.due, l.trial.done = now+trialEvery, true
	} else if l.out.at(now) != 0 { // a connection that has sped up must not keep the limit that it showed on the way
		l.out.rate = max(l.out.rate, l.queue.carried())
	}
	if padding := l.continueTrial(report, now); padding > 0 {
		m.mark(l, padding, now)
	}
}

// Text gives a rate in the unit in which links are sold.
func Text(bytesPerSecond uint64) string {
	mbit := float64(bytesPerSecond) * 8 / 1e6
	if mbit < 10 {
		return fmt.Sprintf("%.2g Mbit/s", mbit)
	}
	return fmt.Sprintf("%.0f Mbit/s", mbit)
}
