package gateway

import (
	"time"

	"holdout/internal/engine"
	"holdout/internal/gateway/admission"
)

// What a request is charged (see engine.Cost), and what follows from that:
//
//	up to freeBytes, and alone on its connection   it leaves at once
//	up to ordinaryBytes                            it waits for the budget of ordinary commands
//	more                                           it waits for the budget of large ones
//	more than heavyBytes                           and then it takes a heavy path
//
// The heavy paths have a lane, a stream, a queue at the leader and a worker at each store to themselves.
const (
	freeBytes     = 512
	ordinaryBytes = 2 << 10
	heavyBytes    = 64 << 10

	// The lengths of stored values are guessed from the connection's recent ones. A guess
	// that is too low costs that connection a round trip, and one too high some of its share.
	leastGuess    = 128
	loneGuess     = 2 << 10              // in all, and without charge, for a command that is alone
	mostGuess     = engine.MaxValueBytes // in all, so that a huge command is known as such before it runs
	guessHalfLife = 250 * time.Millisecond
)

// The kinds of work, each of which has a budget.
const (
	ordinaryWrites = iota
	largeWrites
	ordinaryReads
	largeReads
	ownWork // of the gateway: see connection.payUp
	kindsOfWork
)

// defaultRates give ordinary commands at least twice a gateway's third of the peak, but see budget.terms.
// Large ones may be slowed to what gets the largest through within the deadline, and thin links can carry.
var defaultRates = [kindsOfWork]rates{
	ordinaryWrites: {least: 24 << 20, ample: 24 << 20, most: 256 << 20, burst: 2 << 20, tolerance: 20 * time.Millisecond},
	largeWrites:    {least: 4 << 20, usual: 8 << 20, ample: 8 << 20, most: 64 << 20, burst: 256 << 10, tolerance: 10 * time.Millisecond},
	ordinaryReads:  {least: 64 << 20, ample: 64 << 20, most: 1 << 30, burst: 2 << 20, tolerance: 20 * time.Millisecond},
	largeReads:     {least: 8 << 20, usual: 32 << 20, ample: 32 << 20, most: 256 << 20, burst: 256 << 10, tolerance: 10 * time.Millisecond},
	// A byte of this takes up to 25 ns, so at most it has about one of a relay's four cores.
	ownWork: {least: 8 << 20, usual: 16 << 20, ample: 16 << 20, most: 32 << 20, burst: 256 << 10, tolerance: 10 * time.Millisecond},
}

// price is a request's for one dispatch. The zero value is none.
type price struct {
	bytes int
	heavy bool
	free  bool
}

// quote sets the price of the next request, and the limit on the values that it may read.
func (p *pipeline) quote(r *request) {
	if r.scan != nil { // even an empty page may take a store through all its partitions
		r.price = price{bytes: max(heavyBytes, r.cost.Fixed), heavy: true}
		return
	}
	alone, values := p.next == p.requests.head, r.cost.Values
	limit, bytes := 0, r.cost.Fixed
	switch {
	case r.need.Total > 0:
		limit, bytes = 2*r.need.Longest, bytes+r.need.Total // the values may grow meanwhile
	case values > 0:
		limit = min(max(2*p.expected, leastGuess), engine.MaxValueBytes, mostGuess/values)
		if bytes += values * limit; alone {
			limit = max(limit, loneGuess/values)
		}
	}
	if values > 0 {
		r.command = r.command.Limited(limit)
	}
	r.price = price{bytes: bytes, heavy: max(bytes, values*limit) > heavyBytes, free: alone && bytes <= freeBytes && p.credit >= 0}
}

// pay reports whether the next request may leave. If not, the pipeline is advanced when it may.
func (p *pipeline) pay(r *request, streamed bool) bool {
	kind, g := ordinaryReads, p.relay.readGate
	if streamed {
		kind, g = ordinaryWrites, p.relay.writeGate
	}
	if p.pipelines = p.pipelines || p.requests.len() > 1; r.price.free && !p.pipelines {
		p.joinCrowd(kind, r.price.bytes)
	}
	if !r.price.free {
		if p.meteredAt = g; r.price.bytes > ordinaryBytes {
			kind, p.meteredAt = kind+1, nil
		}
		if owed := r.price.bytes - p.credit; owed > 0 {
			r.claiming, r.claimedAt = !p.relay.budgets[kind].take(claim{ticket: p.ticket(r), bytes: owed}, p.relay.now), p.relay.now
		}
		if r.claiming {
			return false
		}
		p.credit -= r.price.bytes
		if r.price.bytes > ordinaryBytes {
			p.relay.timeUntil = p.relay.now + time.Second
		}
	}
	p.fly(r.price, 1)
	return true
}

// granted ends the wait for a claim. A command that is refused now costs the budget nothing, so a stale line clears at once.
func (p *pipeline) granted(c claim, from *budget) {
	if c.ofDebt {
		p.waitedFor(c.bytes, p.debt.at)
		p.debt.claiming, p.debt.at = false, p.relay.now
		p.owe(0)
	} else {
		r := c.request()
		p.waitedFor(c.bytes, r.claimedAt)
		if r.claiming = false; p.wait.forBudget && c.number == p.next && r.text == nil && p.wait.gate.shed(p, r, p.wait.class) {
			from.refund(c.bytes)
		} else {
			p.credit += c.bytes
		}
	}
	p.advance()
}

// debt is for commands that were refused. They have cost the gateway's own time, so they are paid for before any more are read.
type debt struct {
	bytes    int
	at       time.Duration // when bytes was right, or when it was claimed
	claiming bool
}

// forgivenBytes of a debt, and as much again each second, are never claimed.
const forgivenBytes = 32 << 10

// oweForRefusal charges for a command that waited too long, or a flood could have them refused as fast as it can send.
// The charge is a small part of the command's price, because a backlog ends only if refusals outrun the retries.
func (p *pipeline) oweForRefusal(r *request) { p.owe(r.cost.Fixed / 16) }

func (p *pipeline) owe(bytes int) {
	d, now := &p.debt, p.relay.now
	if d.claiming {
		d.bytes += bytes
		return
	}
	d.bytes, d.at = max(d.bytes-int(forgivenBytes*(now-d.at).Seconds()), 0)+bytes, now
	if d.bytes > forgivenBytes {
		p.claimDebt(0)
	}
}

func (p *pipeline) claimDebt(until time.Duration) {
	d, now := &p.debt, p.relay.now
	d.claiming = !p.relay.budgets[ownWork].take(claim{ticket: ticket{pipeline: p}, bytes: d.bytes, ofDebt: true, until: until}, now)
	d.bytes, d.at = 0, now
}

// farAhead reports that a connection waits for its share, and has enough commands ready for when it
// gets that. The rest stay in its socket, where they cost nobody else memory, nor time at their deadline.
func (p *pipeline) farAhead() bool {
	const largeAhead, leastAhead, mostAhead, hostAhead = 2, 8, 512, 4096
	ahead := int64(p.requests.tail - p.next)
	if ahead < largeAhead || !p.waitsForShare() {
		return false
	}
	return p.requests.at(p.next).price.bytes > ordinaryBytes || ahead >= min(max(hostAhead/max(p.holdings.connections.Load(), 1), leastAhead), mostAhead)
}

// claims reports that the connection is in line for a budget, which will advance it.
func (p *pipeline) claims() bool {
	return p.debt.claiming || p.next < p.requests.tail && p.requests.at(p.next).claiming
}

// waitsForShare reports that the next request is held back by a budget, a gate that moves, or its client's unread replies.
func (p *pipeline) waitsForShare() bool {
	if p.next >= p.requests.tail {
		return false
	}
	slowed := p.stoppedAt != nil && !p.stuck()
	return p.requests.at(p.next).claiming || slowed || !p.mayFetch()
}

// settleUp charges what a reply cost beyond its price, and learns the lengths of the connection's values from it.
// A read costs no more than its reply shows. Without a refund, one long value would make all the short ones around it as dear.
func (p *pipeline) settleUp(r *request, reply engine.Reply, size int) {
	if more := size - r.price.bytes; more > 0 && !r.price.free {
		p.credit -= more
	} else if unused := -more - r.cost.Fixed; unused > 0 && r.reading && r.price.bytes > ordinaryBytes {
		p.relay.budgets[largeReads].refund(unused)
	}
	if r.cost.Values > 0 {
		p.expect(reply.Longest())
	}
}

func (p *pipeline) expect(length int) {
	if now := p.relay.now; length >= p.expected || now-p.expectedAt >= guessHalfLife {
		p.expected, p.expectedAt = max(length, p.expected/2), now
	}
}

// deferred takes back a command that met longer values than it had paid for, and all behind it.
// In a stream those are of its chain, so none of them will run. r is nil if it has been given up.
func (p *pipeline) deferred(r *request, need engine.Need) {
	if r != nil && need.Total > 0 {
		r.need = need
	}
	p.expect(need.Longest)
	p.relay.counts.Deferred++
	for n := p.requests.head; n < p.next; n++ {
		p.requests.at(n).sent = false
	}
	p.writes = 0
	p.rewind()
}

// probeEvery is how often the light stream is timed after a large command, if it has nothing to carry.
const probeEvery = 50 * time.Millisecond

// adjustBudgets goes by the worse of the two light paths, since a store that is slow to write delays reads.
func (r *relay) adjustBudgets() {
	writes, reads := r.stream.delay.read(r.stream.waited()), r.reads.delay.read(r.reads.waited())
	r.takeCensus()
	for kind := range r.budgets {
		delay := max(writes.mean, reads.mean)
		if r.census.company < aCrowd && r.budgets[kind].ordinary() {
			// Pipelines are the whole load here. Slowing them for every pause would leave the rate at its least.
			delay = max(writes.standing, reads.standing)
		}
		r.budgets[kind].adjust(delay, r.census.company)
	}
}

// noteNetworkFloor tells a longer path from a queue, which the latencies of commands cannot.
// Without it, writes would be held back until the old floors had been forgotten.
func (r *relay) noteNetworkFloor(floor time.Duration) {
	if floor == 0 {
		return
	}
	r.stream.window.SetNetworkFloor(floor)
	r.reads.window.SetNetworkFloor(floor) // a read needs no more round trips than a write
	switch {
	case floor < r.networkFloor || r.networkFloor == 0:
		r.networkFloor = floor
	case floor > r.networkFloor+admission.WriteDelayTarget:
		r.networkFloor = floor
		r.forgetFloors()
	}
}

// forgetFloors is for when the shortest round trip may have changed.
func (r *relay) forgetFloors() {
	r.stream.delay, r.reads.delay = delayMeter{}, delayMeter{}
	for kind := range r.budgets {
		r.budgets[kind].harmful = 0
	}
	r.stream.window.ForgetFloor()
	r.reads.window.ForgetFloor()
}
