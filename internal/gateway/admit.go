package gateway

import (
	"time"

	"holdout/internal/gateway/admission"
	"holdout/internal/gateway/upstream"
	"holdout/internal/resp"
)

const (
	// freshFor is the wait up to which a flow is served in the order of arrival.
	freshFor = 20 * time.Millisecond
	// yieldFor is how long reads keep to their least window, once both paths are found to be overloaded.
	yieldFor = 3 * time.Second
	// turnCommands is how many commands a flow sends off in its turn.
	turnCommands = 4
)

var refusalQueue = resp.AppendError(nil, "UNAVAILABLE overload: commands come faster than the cluster answers them; slow down and try again")

// admissionQueue admits commands to a path while its window has room, and has the other connections wait in a fair queue.
//
// Its controller is the one place that refuses a command for having waited. That counts the
// whole wait, from the socket on, and whether it is for the window or for the path's budget.
type admissionQueue struct {
	shard      *shard
	path       path
	window     *admission.Window
	volume     *admission.Volume // nil for reads, which cross no link between sites
	waiting    admission.Queue[*pipeline]
	controller admission.Controller
	bottleneck []byte // the refusal while a link is known to be full
}

// path is a way to the cluster: an upstream.Stream, or an upstream.Reads.
type path interface {
	Add(upstream.Ticket)
	Serving() bool
	Queued() int // commands that have been added and not answered
	InFlight() int
}

// wait is what a pipeline's next request waits for. The zero value is nothing that an admission queue answers for.
type wait struct {
	queue     *admissionQueue
	class     admission.Class
	forBudget bool // of the queue's path; otherwise it is in the queue
}

func newAdmissionQueue(sh *shard, path path, w *admission.Window) *admissionQueue {
	return &admissionQueue{shard: sh, path: path, window: w}
}

func (q *admissionQueue) hasRoom() bool {
	return q.path.Serving() && q.path.Queued() < q.window.Limit() && (q.volume == nil || !q.volume.Full())
}

// pass reports whether the next request may go on. If not, it has been refused, or p is to queue.
func (q *admissionQueue) pass(p *pipeline, r *request) bool {
	switch {
	case r.admitted:
	case q.shed(p, r, p.profile.Class()):
	case p.turn > 0 && p.turnAt == q:
		p.turn -= r.Commands()
		r.admitted = true
	case q.waiting.Empty() && q.hasRoom():
		r.admitted = true
	default:
		p.stoppedAt = q
	}
	return r.admitted
}

// shed refuses the next request if it has waited too long, and reports whether it has.
func (q *admissionQueue) shed(p *pipeline, r *request, class admission.Class) bool {
	if now := q.shard.now; !q.controller.Refuses(class, now-r.Came, now) {
		return false
	}
	if class == admission.Retrying {
		q.shard.timeouts.Prolong(q.shard.now)
	}
	q.shard.counts.Overloaded += uint64(r.Commands())
	q.shard.noteFailure(r, "it is overloaded")
	if p.refuse(r, q.refusal()); p.deep() {
		p.oweForRefusal(r)
	}
	return true
}

func (q *admissionQueue) refusal() []byte {
	if q.bottleneck != nil {
		return q.bottleneck
	}
	return refusalQueue
}

// presses reports that the path would send more if it could, and has more than the least under way.
func (q *admissionQueue) presses() bool { return !q.waiting.Empty() && q.window.CanShrink() }

// noteWait ends an advance. It tells the admission queues what the pipeline now waits for.
func (p *pipeline) noteWait() {
	switch class := p.profile.Class(); {
	case p.stoppedAt != nil:
		p.setWait(wait{queue: p.stoppedAt, class: class})
	case p.meteredAt != nil && p.next < p.requests.Tail && p.requests.At(p.next).claiming:
		if class == admission.Single {
			class = admission.Metered
		}
		p.setWait(wait{queue: p.meteredAt, class: class, forBudget: true})
	default:
		p.setWait(wait{})
	}
}

// setWait keeps the pipeline's place if its wait has not changed.
func (p *pipeline) setWait(to wait) {
	if p.wait == to {
		return
	}
	if q := p.wait.queue; q != nil {
		q.controller.Leave(p.wait.class, p.shard.now)
		q.waiting.Remove(p.place)
	}
	p.wait, p.place = to, admission.Place[*pipeline]{}
	if q := to.queue; q != nil {
		if q.controller.Enter(to.class, p.shard.now); !to.forBudget {
			p.place = q.waiting.Add(p, p.host.As16(), to.class)
			p.shard.Wake()
		}
	}
}

// serve fills the room in the window. A merged request may take a connection beyond its turn, and its next turns are then shorter by as much.
func (q *admissionQueue) serve() {
	for !q.waiting.Empty() && q.hasRoom() {
		flow := q.waiting.Next()
		for left := turnCommands; left > 0 && !flow.Empty(); {
			p := q.nextOf(flow, left)
			p.setWait(wait{})
			p.turnAt, p.turn = q, left-p.overrun
			p.advance()
			left, p.turn, p.overrun = min(p.turn, left-1), 0, max(-p.turn, 0)
		}
	}
}

// nextOf takes the newest first, once a flow of single commands has grown stale. The oldest are then
// the likeliest to be given up by their clients before the answer comes, and serving them in order
// would make every command just as old. Those that waited through an outage get every
// other place, so that a patient client's pause ends with the outage.
func (q *admissionQueue) nextOf(flow *admission.Flow[*pipeline], count int) *pipeline {
	oldest := flow.Oldest()
	waited := oldest.waited()
	if flow.Class() != admission.Single || waited > q.shard.now-q.controller.ResumedAt() && count%2 == 0 || waited <= freshFor {
		return oldest
	}
	return flow.Newest()
}

// waited is the age of the request with which p queues.
func (p *pipeline) waited() time.Duration {
	if p.next >= p.requests.Tail { // it has just been given up
		return 0
	}
	return p.shard.now - p.requests.At(p.next).Came
}

// tickQueues gives the windows the log's time, which is the same at all gateways.
func (sh *shard) tickQueues() {
	logTime := time.Duration(sh.stopwatch.Read().LogTime())
	for _, q := range [...]*admissionQueue{sh.writeQueue, sh.readQueue, sh.localQueues[0], sh.localQueues[1]} {
		q.window.ProbeFloor(logTime)
		q.tick()
	}
}

// tick brings the controller up to date, and advances the connections whose commands it would refuse.
func (q *admissionQueue) tick() {
	now := q.shard.now
	haste := q.shard.timeouts.Haste(q.window.Floor(), now)
	q.window.SetHaste(haste)
	q.controller.Tick(admission.Path{
		Stopped: !q.path.Serving() || q.window.Still(now), MovedAt: q.window.MovedAt(), Saturated: q.bottleneck != nil, Haste: haste,
		Opening: q.volume != nil && q.volume.Opening(),
	}, now)
	for flow := range q.waiting.Flows() {
		limit, limited := q.controller.Limit(flow.Class(), now)
		if !limited {
			continue
		}
		for p := range flow.All() {
			if p.waited() > limit {
				q.shard.touch(p)
			} else if flow.Class() == admission.Single { // these are in the order of their commands
				break
			}
		}
	}
}

// tickWindows has reads make way for writes, but not so far that they starve. A link that is shared
// evenly between connections would give them half, so it is not left to their lower target alone.
func (sh *shard) tickWindows() {
	writes, reads, heavy, now := sh.writeQueue, sh.readQueue, sh.router.HeavyStream, sh.now
	writes.window.Tick(writes.path.Queued(), sh.limits.leastWindow, reads.presses(), now)
	least := max(sh.limits.leastWindow, writes.path.InFlight()/4)
	if reads.window.Tick(reads.path.Queued(), least, writes.presses(), now); writes.presses() && writes.controller.Standing(now) {
		if now < sh.readsYieldUntil {
			reads.window.SetSize(least)
		} else if reads.window.Queueing() {
			sh.readsYieldUntil = now + yieldFor
		}
	}
	heavy.Window.Tick(heavy.Queued(), sh.limits.leastWindow, reads.presses(), now) // for its ceiling
}

// refuse answers the next request, which has never left the gateway.
func (p *pipeline) refuse(r *request, text []byte) {
	r.Text, r.done, r.Price = text, true, admission.Price{}
	p.shard.touch(p)
}
