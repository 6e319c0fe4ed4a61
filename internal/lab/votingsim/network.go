package votingsim

import (
	"math/rand/v2"
	"time"

	"holdout/internal/voting/quorum"
)

// A lane is one of the connections that share a link.
type lane int

const (
	controlLane lane = iota
	bulkLane
	lanes
)

const (
	// maxBacklog bounds a lane's queue, as the time that it takes to drain.
	maxBacklog = 20 * time.Second
	// maxHeld bounds what a cut link keeps, to deliver when it heals.
	maxHeld = 64
	// maxStraggle is the longest that a straggling message is held up.
	maxStraggle = 4 * time.Second
)

// weather is the chance of each mishap, for every message on every link.
type weather struct {
	loss      float64
	duplicate float64
	reorder   float64 // later messages may overtake it
	straggle  float64 // it arrives seconds late
}

// A link carries messages one way between two places.
type link struct {
	delay         time.Duration
	queueing      time.Duration // the most that a message waits besides
	bitsPerSecond float64       // 0 is unlimited
	loss          float64
	cut           bool
	// holds makes a cut behave as TCP does: what was sent arrives on healing.
	holds bool
	held  []func()
	// drained is when each lane will have sent what it has queued.
	drained [lanes]time.Duration
	// arrival is that of each lane's latest message, which keeps it in order.
	arrival [lanes]time.Duration
	// resets is the times at which the bulk lane's connection was reset.
	resets []time.Duration
}

type network struct {
	agenda  *agenda
	dice    *rand.Rand
	weather weather
	near    []quorum.HostSet // each is a region, whatever the layout says
	links   [hostSlots][hostSlots]link
}

// send calls deliver when, and as often as, the message arrives.
func (n *network) send(from, to quorum.Host, via lane, bytes int, deliver func()) {
	l := &n.links[from][to]
	if l.cut {
		l.hold(deliver)
		return
	}
	queued, ok := l.enqueue(n.agenda.now, via, bytes)
	if !ok || n.happens(n.weather.loss) || n.happens(l.loss) {
		return
	}
	resets, leaves := len(l.resets), n.agenda.now+queued
	arrive := func() {
		if via == bulkLane && len(l.resets) > resets && l.resets[resets] < leaves {
			return
		}
		if l.cut {
			l.hold(deliver)
		} else {
			deliver()
		}
	}
	n.agenda.after(n.transit(l, via, queued), arrive)
	if n.happens(n.weather.duplicate) {
		n.agenda.after(queued+l.delay+upTo(n.dice, time.Second), arrive)
	}
}

// reset does to the bulk lane what transport.Network.Reset does. What has not wholly left is lost, and what
// follows waits for a new connection: a round trip each for TCP, TLS and the hello.
func (n *network) reset(from, to quorum.Host) {
	l, now := &n.links[from][to], n.agenda.now
	l.resets = append(l.resets, now)
	l.drained[bulkLane] = max(now, l.drained[controlLane]) + 3*(l.delay+n.links[to][from].delay)
	l.arrival[bulkLane] = l.drained[bulkLane] + l.delay
}

func (n *network) transit(l *link, via lane, queued time.Duration) time.Duration {
	took := queued + l.delay + upTo(n.dice, l.queueing+l.delay/10+200*time.Microsecond)
	switch {
	case n.happens(n.weather.straggle):
		return took + upTo(n.dice, maxStraggle)
	case n.happens(n.weather.reorder):
		return took + upTo(n.dice, 50*time.Millisecond)
	}
	l.arrival[via] = max(l.arrival[via], n.agenda.now+took)
	return l.arrival[via] - n.agenda.now
}

func (n *network) happens(chance float64) bool { return chance > 0 && n.dice.Float64() < chance }

// enqueue says how long it takes until a message has left, or that the queue is
// full. Control messages pass the bulk queue, which pays for the bandwidth they use.
func (l *link) enqueue(now time.Duration, via lane, bytes int) (time.Duration, bool) {
	if l.bitsPerSecond == 0 {
		return 0, true
	}
	if l.drained[via]-now > maxBacklog {
		return 0, false
	}
	takes := time.Duration(float64(8*bytes) / l.bitsPerSecond * float64(time.Second))
	for slower := via; slower < lanes; slower++ {
		l.drained[slower] = max(l.drained[slower], now) + takes
	}
	return l.drained[via] - now, true
}

func (l *link) hold(deliver func()) {
	if l.holds && len(l.held) < maxHeld {
		l.held = append(l.held, deliver)
	}
}

// eachLink visits the links from each host of one set to each host of another.
func (n *network) eachLink(from, to quorum.HostSet, visit func(a, b quorum.Host, l *link)) {
	for a := range from.All() {
		for b := range to.All() {
			if a != b {
				visit(a, b, &n.links[a][b])
			}
		}
	}
}

func (n *network) cut(from, to quorum.HostSet, holds bool) {
	n.eachLink(from, to, func(_, _ quorum.Host, l *link) { l.cut, l.holds = true, holds })
}

// heal undoes cuts, throttles and delays.
func (n *network) heal(from, to quorum.HostSet) {
	n.eachLink(from, to, func(a, b quorum.Host, l *link) {
		held := l.held
		*l = link{delay: n.roundTrip(a, b) / 2, resets: l.resets}
		for _, deliver := range held {
			n.agenda.after(l.delay, deliver)
		}
	})
}

// joins reports whether messages pass both ways between two places.
func (n *network) joins(a, b quorum.Host) bool { return !n.links[a][b].cut && !n.links[b][a].cut }

// upTo draws a duration from 0 to limit.
func upTo(dice *rand.Rand, limit time.Duration) time.Duration {
	return time.Duration(dice.Int64N(int64(limit) + 1))
}
