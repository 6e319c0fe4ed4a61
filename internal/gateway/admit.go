package gateway

import (
	"cmp"
	"time"

	"holdout/internal/gateway/admission"
	"holdout/internal/gateway/upstream"
	"holdout/internal/resp"
)

const (
	// freshFor is the wait up to which a flow is served in the order of arrival. No client is near its timeout by then.
	freshFor = 20 * time.Millisecond
	// A flow's turn is so many bytes, or so large a part of the window. Shorter turns would cost more than the commands
	// that they admit, and longer ones would let one host fill the window before the next has had any.
	leastTurnBytes, turnsInWindow = 1 << 10, 64
)

var refusalQueue = resp.AppendError(nil, "UNAVAILABLE overload: commands come faster than the cluster answers them; slow down and try again")

// gates has one for each window. A request passes one that is chosen by its path and its price, and a bulk load first passes stores.
type gates struct {
	writes, reads, localReady, localWaiting gate // for ordinary commands
	largeWrites, largeReads                 gate
	heavyWrites, heavyReads                 gate // all that takes a heavy path: see heavy.go
	feed                                    gate // see shards.Ask
	stores                                  gate // see allowance.go
}

func (g *gates) all() [10]*gate {
	return [...]*gate{&g.stores, &g.writes, &g.reads, &g.localReady, &g.localWaiting, &g.largeWrites, &g.largeReads, &g.heavyWrites, &g.heavyReads, &g.feed}
}

// gate admits commands while its window has room, and has the other connections wait in a fair queue.
//
// A gate for ordinary commands also has a controller, which is the one place that refuses a
// command for having waited. That counts the whole wait, from the socket on.
type gate struct {
	shard      *shard
	window     *admission.Window
	waiting    admission.Queue[*pipeline]
	path       path // of ordinary commands, or nil
	heavy      path // or nil
	controller admission.Controller
	meter      gateMeter
	bottleneck []byte // the refusal while a link is known to be full
}

// path is a way to the cluster: an upstream.Stream, or an upstream.Reads.
type path interface {
	Add(upstream.Handle)
	Serving() bool
	Queued() int // commands that have been added and not answered
}

// wait is where a pipeline's next request queues. The zero value is nowhere.
type wait struct {
	gate  *gate
	class admission.Class
	size  uint8
}

func (sh *shard) openGates() {
	g, r, l := &sh.gates, sh.router, &sh.limits
	r.Stores = admission.NewStoreWindow(l.stores, l.leastWindow, l.leastLoad)
	g.stores = gate{shard: sh, window: &r.Stores.Window}
	open := func(terms admission.Terms, ordinary, heavy path) gate {
		return gate{shard: sh, window: new(admission.NewWindow(terms, l.leastWindow)), path: ordinary, heavy: heavy}
	}
	g.writes, g.reads = open(admission.Writes, r.Stream, nil), open(admission.Reads, r.Reads, nil)
	g.localReady, g.localWaiting = open(admission.Reads, r.Local.Ready, nil), open(admission.Reads, r.Local.Waiting, nil)
	g.largeWrites, g.largeReads = open(l.large, nil, nil), open(l.large, nil, nil)
	g.feed = open(admission.Feed, nil, nil)
	g.heavyWrites, g.heavyReads = open(l.large, nil, r.HeavyStream), open(l.large, nil, r.HeavyReads)
}

func (g *gate) hasRoom() bool { return !g.window.Full() && (g.path == nil || g.path.Serving()) }

// pass reports whether the next request may go on. If not, it has been refused, or p is to queue.
func (g *gate) pass(p *pipeline, r *request) bool {
	switch {
	case g.path != nil && r.admitted: // it has been taken back, and does not queue twice
		return true
	case g.path != nil && g.shed(p, r, p.profile.Class()):
		return false
	case g.heavy != nil && !g.passHeavy(p, r):
		p.stoppedAt = g
		return false
	case p.turn > 0 && p.turnAt == g:
		p.turn -= r.Price.Bytes
	case g.heavy == nil && (!g.waiting.Empty() || !g.hasRoom()):
		p.stoppedAt = g
		return false
	}
	if g.meter.pass(r.Commands(), g.shard.now-r.Came); r.payment && g.path != nil {
		g.shard.paymentWaits.Note(g.shard.now-r.Came, g.shard.now)
	}
	r.admitted = r.admitted || g.path != nil
	return true
}

// shed refuses the next request if it has waited too long, and reports whether it has.
func (g *gate) shed(p *pipeline, r *request, class admission.Class) bool {
	sh := g.shard
	if !g.controller.Refuses(p.host.As16(), class, sh.now-r.Came, sh.now) {
		return false
	}
	if class == admission.Retrying {
		sh.timeouts.Prolong(sh.now)
	}
	p.profile.NoteRefusal(sh.now)
	sh.counts.Overloaded += uint64(r.Commands())
	sh.noteFailure(r, "it is overloaded")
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

// noteWait ends an advance. It tells the gates what the pipeline now waits for.
func (p *pipeline) noteWait() {
	switch g := p.stoppedAt; {
	case g == nil:
		p.setWait(wait{})
	case g.path != nil:
		p.setWait(wait{gate: g, class: p.profile.Class()})
	default:
		p.setWait(wait{gate: g, size: p.shard.sizeOf(p.requests.At(p.next))})
	}
}

// setWait keeps the pipeline's place if its wait has not changed.
func (p *pipeline) setWait(to wait) {
	if p.wait == to {
		return
	}
	if g := p.wait.gate; g != nil {
		g.controller.Leave(p.wait.class, p.shard.now)
		g.waiting.Remove(p.place)
	}
	p.wait, p.place, p.queuedAt = to, admission.Place[*pipeline]{}, p.shard.now
	if g := to.gate; g != nil {
		g.controller.Enter(to.class, p.shard.now)
		p.place = g.waiting.Add(p, admission.Key{Host: p.host.As16(), Class: to.class, Size: to.size})
		p.shard.Wake()
	}
}

// serve fills the room in the window.
func (g *gate) serve() {
	for flow := g.nextFlow(); flow != nil; flow = g.nextFlow() {
		turn := max(leastTurnBytes, g.window.Limit()/turnsInWindow)
		if g.heavy != nil {
			turn = 1
		}
		flow.FirstTurn = cmp.Or(flow.FirstTurn, g.shard.now)
		p := g.nextOf(flow)
		since, pipelines := p.queuedAt, p.unanswered > 1
		p.setWait(wait{})
		p.turnAt, p.turn = g, turn
		p.advance()
		sent := turn - p.turn
		if p.turn = 0; pipelines || sent > freeBytes {
			p.waitedFor(sent, since)
		}
		g.waiting.Charge(flow, sent)
	}
}

// nextFlow is nil if none may go.
func (g *gate) nextFlow() *admission.Flow[*pipeline] {
	if g.heavy != nil {
		return g.waiting.NextOf(func(f *admission.Flow[*pipeline]) bool { return g.admitsHeavy(f.Oldest()) })
	}
	if flow := g.waiting.Next(); g.hasRoom() {
		return flow
	}
	return nil
}

// nextOf takes the newest first, once a flow of single commands has grown stale. The oldest are then
// the likeliest to be given up by their clients before the answer comes, and serving them in order
// would make every command just as old. Those that waited through an outage get every
// other place, so that a patient client's pause ends with the outage.
func (g *gate) nextOf(flow *admission.Flow[*pipeline]) *pipeline {
	oldest := flow.Oldest()
	waited := oldest.waited()
	if g.path == nil || flow.Class != admission.Single || waited <= freshFor {
		return oldest
	}
	if g.shard.oldestFirst = !g.shard.oldestFirst; g.shard.oldestFirst && waited > g.shard.now-g.controller.ResumedAt() {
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

func (g *gates) anyWaiting() bool {
	for _, each := range g.all() {
		if !each.waiting.Empty() {
			return true
		}
	}
	return false
}

// tickGates gives the windows the log's time, which is the same at all gateways.
func (sh *shard) tickGates(logTime time.Duration) {
	g := &sh.gates
	if sh.router.Stores.Tick(!g.stores.waiting.Empty(), sh.now); !g.stores.waiting.Empty() {
		sh.router.Stream.AskStanding()
	}
	sh.yieldReads()
	all := g.all()
	for _, each := range all[1:] {
		each.window.Tick(!each.waiting.Empty(), sh.now)
		if each.path == nil && sh.census.crowd {
			each.window.Yield(sh.delay())
		} else {
			each.window.Probe(logTime, sh.now)
		}
		if each.path != nil {
			each.tickController()
		}
	}
}

// delay is that of ordinary commands. It goes by the worse of the two paths, since a store that is slow to write delays reads.
func (sh *shard) delay() time.Duration {
	return max(sh.gates.writes.window.Delay(), sh.gates.reads.window.Delay())
}

// canWait reports that the next request is to pass a gate of large commands, and so gives way to the others.
// Beside a crowd of unpipelined clients, that goes for a patient pipeline too, however small its commands are.
func (p *pipeline) canWait(r *request) bool {
	return !r.ordinary() || p.shard.census.crowd && p.profile.Insatiable()
}

// yieldReads has reads make way while writes keep waiting, but not so far that they starve.
// A link that is shared evenly between connections would give them half, so it is not left to their lower target alone.
func (sh *shard) yieldReads() {
	least, writes := 0, &sh.gates.writes
	if !writes.waiting.Empty() && writes.controller.Standing(sh.now) {
		least = admission.ReadsBeside(writes.window)
	} else if sh.paymentWaits.Standing(sh.now) || sh.waitAtGateway || sh.waitAtLeader {
		// The shard may have few writes to go by, and so few reads are not what takes the cores.
		least = max(admission.ReadsBeside(writes.window), admission.Writes.Start/4)
	}
	sh.gates.reads.window.GiveWay(least)
	sh.gates.localReady.window.GiveWay(least)
}

// tickController brings the controller up to date, and advances the connections whose commands it would refuse.
func (g *gate) tickController() {
	now, flows := g.shard.now, 0
	for flow := range g.waiting.Flows() {
		g.controller.NoteTurns(flow.Host, now-cmp.Or(flow.FirstTurn, now), now)
		flows++
	}
	haste := g.shard.timeouts.Haste(g.window.RoundTrip(), now)
	g.window.SetHaste(haste)
	g.controller.Tick(admission.Path{
		Stopped: !g.path.Serving() || g.window.Still(now), MovedAt: g.window.MovedAt(), Saturated: g.bottleneck != nil, Flows: flows, Haste: haste, Opening: g.window.Opening(),
	}, now)
	for flow := range g.waiting.Flows() {
		limit, limited := g.controller.Limit(flow.Class, now)
		if !limited {
			continue
		}
		for p := range flow.All() {
			if p.waited() > limit {
				g.shard.touch(p)
			} else if flow.Class == admission.Single { // these are in the order of their commands
				break
			}
		}
	}
}

// refuse answers the next request, which has never left the gateway.
func (p *pipeline) refuse(r *request, text []byte) {
	r.Text, r.done, r.Price = text, true, admission.Price{}
	p.shard.touch(p)
}

// noteNetworkFloor tells a longer path from a queue, which the latencies of commands cannot.
func (sh *shard) noteNetworkFloor(floor time.Duration) {
	if floor == 0 {
		return
	}
	for _, g := range sh.gates.all() {
		g.window.SetNetworkFloor(floor) // a read needs no more round trips than a write
	}
	sh.gates.writes.window.AllowForSyncs()
	switch {
	case floor < sh.networkFloor || sh.networkFloor == 0:
		sh.networkFloor = floor
	case floor > sh.networkFloor+admission.WriteDelayTarget:
		sh.networkFloor = floor
		sh.ForgetFloors()
	}
}

// ForgetFloors is for when the shortest round trip may have changed.
func (sh *shard) ForgetFloors() {
	for _, g := range sh.gates.all() {
		g.window.ForgetFloor()
	}
}
