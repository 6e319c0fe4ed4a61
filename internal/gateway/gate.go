package gateway

import (
	"time"

	"holdout/internal/gateway/admission"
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

// gate admits commands to a path while its window has room, and has the other connections wait in a fair queue.
//
// Its controller is the one place that refuses a command for having waited. That counts the
// whole wait, from the socket on, and whether it is for the window or for the path's budget.
type gate struct {
	relay      *relay
	path       gated
	window     *admission.Window
	queue      admission.Queue[*pipeline]
	controller admission.Controller
	bottleneck []byte // the refusal while a link is known to be full
}

// gated is what a gate needs to know of its path.
type gated interface {
	serving() bool
	queued() int // commands that have been admitted and not answered
}

// wait is what a pipeline's next request waits for. The zero value is nothing that a gate answers for.
type wait struct {
	gate      *gate
	class     admission.Class
	forBudget bool // of the gate's path; otherwise it is in the gate's queue
}

func newGate(r *relay, path gated, w *admission.Window) *gate {
	return &gate{relay: r, path: path, window: w}
}

func (g *gate) hasRoom() bool { return g.path.serving() && g.path.queued() < g.window.Limit() }

// pass reports whether the next request may go on. If not, it has been refused, or p is to queue.
func (g *gate) pass(p *pipeline, r *request) bool {
	switch {
	case r.admitted:
	case g.shed(p, r, p.profile.Class()):
	case p.turn > 0 && p.turnAt == g:
		p.turn--
		r.admitted = true
	case g.queue.Empty() && g.hasRoom():
		r.admitted = true
	default:
		p.stoppedAt = g
	}
	return r.admitted
}

// shed refuses the next request if it has waited too long, and reports whether it has.
func (g *gate) shed(p *pipeline, r *request, class admission.Class) bool {
	if now := g.relay.now; !g.controller.Refuses(class, now-r.came, now) {
		return false
	}
	if class == admission.Retrying {
		g.relay.timeouts.Prolong(g.relay.now)
	}
	g.relay.counts.Overloaded++
	g.relay.noteFailure(r, "it is overloaded")
	if p.refuse(r, g.refusal()); p.deep() {
		p.oweForRefusal(r)
	}
	return true
}

func (g *gate) refusal() []byte {
	if g.bottleneck != nil {
		return g.bottleneck
	}
	return refusalQueue
}

// presses reports that the path would send more if it could, and has more than the least under way.
func (g *gate) presses() bool { return !g.queue.Empty() && g.window.CanShrink() }

// noteWait ends an advance. It tells the gates what the pipeline now waits for.
func (p *pipeline) noteWait() {
	switch class := p.profile.Class(); {
	case p.stoppedAt != nil:
		p.setWait(wait{gate: p.stoppedAt, class: class})
	case p.meteredAt != nil && p.next < p.requests.tail && p.requests.at(p.next).claiming:
		if class == admission.Single {
			class = admission.Metered
		}
		p.setWait(wait{gate: p.meteredAt, class: class, forBudget: true})
	default:
		p.setWait(wait{})
	}
}

// setWait keeps the pipeline's place if its wait has not changed.
func (p *pipeline) setWait(to wait) {
	if p.wait == to {
		return
	}
	if g := p.wait.gate; g != nil {
		g.controller.Leave(p.wait.class, p.relay.now)
		g.queue.Remove(p.place)
	}
	p.wait, p.place = to, admission.Place[*pipeline]{}
	if g := to.gate; g != nil {
		if g.controller.Enter(to.class, p.relay.now); !to.forBudget {
			p.place = g.queue.Add(p, p.host.As16(), to.class)
			p.relay.wake()
		}
	}
}

// serve fills the room in the window.
func (g *gate) serve() {
	for !g.queue.Empty() && g.hasRoom() {
		flow := g.queue.Next()
		for left := turnCommands; left > 0 && !flow.Empty(); {
			p := g.nextOf(flow, left)
			p.setWait(wait{})
			p.turnAt, p.turn = g, left
			p.advance()
			left, p.turn = min(p.turn, left-1), 0
		}
	}
}

// nextOf takes the newest first, once a flow of single commands has grown stale. The oldest are then
// the likeliest to be given up by their clients before the answer comes, and serving them in order
// would make every command just as old. Those that waited through an outage get every
// other place, so that a patient client's pause ends with the outage.
func (g *gate) nextOf(flow *admission.Flow[*pipeline], count int) *pipeline {
	oldest := flow.Oldest()
	waited := oldest.waited()
	if flow.Class() != admission.Single || waited > g.relay.now-g.controller.ResumedAt() && count%2 == 0 || waited <= freshFor {
		return oldest
	}
	return flow.Newest()
}

// waited is the age of the request with which p queues.
func (p *pipeline) waited() time.Duration {
	if p.next >= p.requests.tail { // it has just been given up
		return 0
	}
	return p.relay.now - p.requests.at(p.next).came
}

// tickGates gives both windows the log's time, which is the same at all gateways.
func (r *relay) tickGates() {
	logTime := time.Duration(r.logTime())
	for _, g := range [...]*gate{r.writeGate, r.readGate} {
		g.window.ProbeFloor(logTime)
		g.tick()
	}
}

// tick brings the controller up to date, and advances the connections whose commands it would refuse.
func (g *gate) tick() {
	now := g.relay.now
	haste := g.relay.timeouts.Haste(g.window.Floor(), now)
	g.window.SetHaste(haste)
	g.controller.Tick(admission.Path{
		Stopped: !g.path.serving() || g.window.Still(now), MovedAt: g.window.MovedAt(), Saturated: g.bottleneck != nil, Haste: haste,
	}, now)
	for flow := range g.queue.Flows() {
		limit, limited := g.controller.Limit(flow.Class(), now)
		if !limited {
			continue
		}
		for p := range flow.All() {
			if p.waited() > limit {
				g.relay.touch(p)
			} else if flow.Class() == admission.Single { // these are in the order of their commands
				break
			}
		}
	}
}

func (s *stream) tickWindow() {
	s.window.Tick(s.queued(), s.relay.limits.leastWindow, s.relay.readGate.presses(), s.relay.now)
}

// tickWindow has reads make way for writes, but not so far that they starve. A link that is shared
// evenly between connections would give them half, so it is not left to their lower target alone.
func (s *reads) tickWindow() {
	least := max(s.relay.limits.leastWindow, s.relay.stream.commands/4)
	w, writes, now := &s.window, s.relay.writeGate, s.relay.now
	if w.Tick(s.queued(), least, writes.presses(), now); writes.presses() && writes.controller.Standing(now) {
		if now < s.yieldUntil {
			w.SetSize(least)
		} else if w.Queueing() {
			s.yieldUntil = now + yieldFor
		}
	}
}

// refuse answers the next request, which has never left the gateway.
func (p *pipeline) refuse(r *request, text []byte) {
	r.text, r.done, r.price = text, true, price{}
	p.relay.touch(p)
}
