package gateway

import (
	"container/list"
	"net/netip"
	"time"

	"holdout/internal/resp"
)

const (
	// Commands must have queued for overloadAfter without a break before any is refused, so that a
	// burst or a pause is not taken for overload. It then lasts for as long after the last refusal.
	overloadAfter = time.Second
	// For graceFactor times the length of an outage, but at most maxGrace, nothing is refused for having
	// waited: the backlog is no sign of overload, and a new leader's stores are slow until their caches fill.
	graceFactor, maxGrace = 10, 5 * time.Second
	// maxWait is how long a command may wait under overload. A refusal costs a gateway nearly as much as
	// an answer, and may bring the client straight back, so it is not given sooner. Waiting costs nothing.
	maxWait = 125 * time.Millisecond
	// freshFor is the wait up to which a queue is served in the order of arrival.
	freshFor = 20 * time.Millisecond
	// pipelinedWait is the wait for the commands of deep pipelines, whose refusals are cheap.
	pipelinedWait = 500 * time.Millisecond
	// While fewer than a crowd of either kind of connection queue, they are not refused. A few pipelines
	// are slowed instead, since a bulk load looks the same as a storm, and a few others are not the cause.
	crowd = 8
	// A connection with under fewQueued commands unanswered does not count as a deep pipeline.
	fewQueued = 8
	// turnCommands is how many commands a queue sends off in its turn.
	turnCommands = 4
)

var refusalQueue = resp.AppendError(nil, "UNAVAILABLE overload: commands come faster than the cluster answers them; slow down and try again")

// gate admits commands to a path while its window has room, and queues the rest.
//
// What queues is connections and not commands. Each waits with the first command that it
// has not sent off, so the order within a connection holds whatever the order among them.
// Each host has one queue for its deep pipelines and one for its other connections, and
// the queues take turns. So however much a client asks for, it waits only for itself.
type gate struct {
	relay       *relay
	path        gated
	window      *window
	usualTarget time.Duration // of the window

	queues        map[queueKey]*hostQueue
	turns         list.List // of those queues, none of which is empty
	deep, shallow int       // connections in them

	queuedSince        time.Duration // without a break
	overloadUntil      time.Duration
	movedAt, resumedAt time.Duration // when the path was last seen to move; and not to
	graceUntil         time.Duration
	// bottleneck is the refusal while a link is known to be full. A queue is then no burst, and gets no grace.
	bottleneck []byte
}

// gated is what a gate needs to know of its path.
type gated interface {
	serving() bool
	queued() int // commands that have been admitted and not answered
}

type queueKey struct {
	host      netip.Addr
	pipelined bool
}

type hostQueue struct {
	queueKey
	waiting list.List // of pipelines, the oldest first
	turn    *list.Element
}

// place is where a pipeline waits. The zero value is nowhere.
type place struct {
	gate    *gate
	queue   *hostQueue
	element *list.Element
}

func newGate(r *relay, path gated, w *window) *gate {
	return &gate{relay: r, path: path, window: w, usualTarget: w.target, queues: map[queueKey]*hostQueue{}}
}

func (g *gate) hasRoom() bool { return g.path.serving() && g.path.queued() < g.window.limit() }

func (p *pipeline) deep() bool { return p.requests.len() >= fewQueued }

// pass reports whether the next request may go on. If not, it has been refused, or p is to queue.
func (g *gate) pass(p *pipeline, r *request) bool {
	switch {
	case r.admitted:
	case g.tooLate(p, r):
		g.overloadUntil = g.relay.now + overloadAfter
		g.relay.counts.Overloaded++
		g.relay.noteFailure(r, "it is overloaded")
		if p.refuse(r, g.refusal()); p.deep() {
			p.owe(r.cost.Fixed) // or a flood could have them refused as fast as it can send
		}
	case p.turn > 0 && p.turnAt == g:
		p.turn--
		r.admitted = true
	case g.turns.Len() == 0 && g.hasRoom():
		r.admitted = true
	default:
		p.stoppedAt = g
	}
	return r.admitted
}

func (g *gate) refusal() []byte {
	if g.bottleneck != nil {
		return g.bottleneck
	}
	return refusalQueue
}

func (g *gate) tooLate(p *pipeline, r *request) bool {
	switch now, age := g.relay.now, g.relay.ageOf(r); {
	case now >= g.overloadUntil || now < g.graceUntil:
		return false
	case p.deep():
		return g.deep >= crowd && age > pipelinedWait
	default:
		return g.shallow >= crowd && age > maxWait
	}
}

// presses reports that the path would send more if it could, and has more than the least under way.
func (g *gate) presses() bool { return g.turns.Len() > 0 && g.window.spare }

// queueAt has p wait at a gate, or at none. It keeps its place if it has one there.
func (p *pipeline) queueAt(g *gate) {
	if p.place.gate == g {
		return
	}
	if was := p.place; was.gate != nil {
		was.gate.leave(was)
		p.place = place{}
	}
	if g != nil {
		p.place = g.enter(p)
	}
}

func (g *gate) enter(p *pipeline) place {
	if g.turns.Len() == 0 {
		g.queuedSince = g.relay.now
	}
	key := queueKey{p.host, p.deep()}
	q := g.queues[key]
	if q == nil {
		q = &hostQueue{queueKey: key}
		q.turn, g.queues[key] = g.turns.PushBack(q), q
	}
	g.count(q, 1)
	g.relay.wake()
	return place{g, q, q.waiting.PushBack(p)}
}

func (g *gate) count(q *hostQueue, more int) {
	if q.pipelined {
		g.deep += more
	} else {
		g.shallow += more
	}
}

func (g *gate) leave(from place) {
	q := from.queue
	q.waiting.Remove(from.element)
	g.count(q, -1)
	if q.waiting.Len() == 0 {
		g.turns.Remove(q.turn)
		delete(g.queues, q.queueKey)
	}
}

// serve fills the room in the window.
func (g *gate) serve() {
	for g.turns.Len() > 0 && g.hasRoom() {
		q := g.turns.Front().Value.(*hostQueue)
		g.turns.MoveToBack(q.turn)
		for left := turnCommands; left > 0 && q.waiting.Len() > 0; {
			p := g.nextOf(q, left)
			p.queueAt(nil)
			p.turnAt, p.turn = g, left
			p.advance()
			left, p.turn = min(p.turn, left-1), 0
		}
	}
}

// nextOf takes the newest first, once the queue has grown stale. The oldest are then the
// likeliest to be given up by their clients before the answer comes, and serving them in order
// would make every command just as old. Those that waited through an outage get every
// other place, so that a patient client's pause ends with the outage.
func (g *gate) nextOf(q *hostQueue, count int) *pipeline {
	oldest := q.waiting.Front().Value.(*pipeline)
	if q.pipelined || oldest.waited() > g.relay.now-g.resumedAt && count%2 == 0 || oldest.waited() <= freshFor {
		return oldest
	}
	return q.waiting.Back().Value.(*pipeline)
}

// waited is the age of the request with which p queues.
func (p *pipeline) waited() time.Duration {
	if p.next >= p.requests.tail { // it has just been given up
		return 0
	}
	return p.relay.ageOf(p.requests.at(p.next))
}

// tick tells overload from an outage, and refuses what has waited too long.
func (g *gate) tick() {
	now := g.relay.now
	g.window.target = g.relay.timeouts.delayTarget(g.usualTarget, g.window.floor, now)
	if g.path.serving() && !g.window.still(now) {
		g.movedAt = g.window.moved
	} else {
		g.resumedAt, g.graceUntil = now, max(g.graceUntil, now+min(graceFactor*(now-g.movedAt), maxGrace))
	}
	if g.bottleneck != nil {
		g.graceUntil = 0
	}
	if g.turns.Len() > 0 && now >= g.graceUntil && (now-g.queuedSince >= overloadAfter || g.bottleneck != nil) {
		g.overloadUntil = now + overloadAfter
	}
	if now >= g.overloadUntil || now < g.graceUntil {
		return
	}
	for turn := g.turns.Front(); turn != nil; turn = turn.Next() {
		q := turn.Value.(*hostQueue)
		for e := q.waiting.Front(); e != nil && e.Value.(*pipeline).waited() > maxWait; e = e.Next() {
			if p := e.Value.(*pipeline); p.next < p.requests.tail && g.tooLate(p, p.requests.at(p.next)) {
				g.relay.touch(p)
			}
		}
	}
}

// refuse answers the next request, which has never left the gateway.
func (p *pipeline) refuse(r *request, text []byte) {
	r.text, r.done, r.price = text, true, price{}
	p.relay.touch(p)
}
