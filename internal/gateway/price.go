package gateway

import (
	"time"

	"holdout/internal/engine"
	"holdout/internal/gateway/admission"
	"holdout/internal/gateway/upstream"
)

// What a request is charged (see engine.Cost), and what follows from that:
//
//	up to freeBytes, and alone on its connection   it leaves at once
//	up to ordinaryBytes                            it waits for the budget of ordinary commands
//	more                                           it waits for the budget of large ones
//	more than HeavyBytes                           and then it takes a heavy path
//
// The heavy paths have a lane, a stream, a queue at the leader and a worker at each store to themselves.
// While a voter's store is behind, a bulk load waits for a slower budget instead: see allowance.go.
const (
	freeBytes     = 512
	ordinaryBytes = upstream.OrdinaryBytes
	// ordinaryScriptBytes takes its place for a script. Even a short one on three names is charged more than ordinaryBytes, and
	// a byte of that takes no more of the leader's time than a byte of a transfer does. This has room for about eight names.
	ordinaryScriptBytes = 8 << 10

	// These bound the guesses of lengths.go.
	loneGuess = 2 << 10              // in all, and without charge, for a command that is alone
	mostGuess = engine.MaxValueBytes // in all, so that a huge command is known as such before it runs
)

// quote sets the price of the next request, and the limit on the values that it may read.
func (p *pipeline) quote(r *request) {
	if r.StandsIn {
		r.Price = admission.Price{Bytes: r.Command.Cost().Fixed}
		return
	}
	if r.Page != nil && r.Page.Postings != nil {
		q := r.Page.Postings
		bytes := r.Cost.Fixed + q.Expected
		r.Price = admission.Price{Bytes: bytes, Heavy: q.Heavy, Free: p.next == p.requests.Head && bytes <= freeBytes && p.credit >= 0}
		return
	}
	if r.Page != nil { // even an empty page may take a store through all its partitions
		r.Price = admission.Price{Bytes: max(upstream.HeavyBytes, r.Cost.Fixed), Heavy: true}
		return
	}
	alone, values := p.next == p.requests.Head, r.Cost.Values
	limit, bytes := 0, r.Cost.Fixed+upstream.FollowedBytes*len(r.Followed)
	if values > 0 && r.Need == r.borrowedNeed { // it has learned nothing itself, and an equal command may have since its last quote
		r.Need = p.lengths.neededBy(r.Command)
		r.borrowedNeed = r.Need
	}
	switch {
	case r.Need.Total > 0:
		limit, bytes = 2*r.Need.Longest, bytes+r.Need.Total // the values may grow meanwhile
		if limit >= engine.MaxValueBytes && r.Need.Longest < engine.MaxValueBytes && r.Command.HasScript() {
			limit = engine.MaxValueBytes - 1 // see engine.Command.ScriptsMayBeHuge
		}
	case values > 0:
		limit = min(max(2*p.lengths.usual, 2*int(r.foreseen), upstream.LeastGuess), engine.MaxValueBytes, mostGuess/values)
		if bytes += values * limit; alone {
			limit = max(limit, loneGuess/values)
		}
	}
	if r.Cost.Holds > 0 && p.usesLongNames && r.Need.Total == 0 {
		names := min(r.Cost.Holds*engine.LongNamesCost, mostGuess/max(values, 1))
		limit, bytes = max(limit, names), bytes+names*max(values, 1)
	}
	if limit > 0 || values > 0 {
		r.Command = r.Command.Limited(limit)
	}
	r.Price = admission.Price{Bytes: bytes, Heavy: max(bytes, values*limit) > upstream.HeavyBytes, Free: alone && bytes <= freeBytes && p.credit >= 0}
}

// ordinary reports whether a request that is not free waits for the budget of ordinary commands.
func (r *request) ordinary() bool {
	return r.Price.Bytes <= ordinaryBytes || r.Price.Bytes <= ordinaryScriptBytes && r.Command.IsScript()
}

// pay reports whether the next request may leave. If not, the pipeline is advanced when it may.
func (p *pipeline) pay(r *request, streamed bool) bool {
	kind, q := admission.OrdinaryReads, p.shard.readQueue
	if streamed {
		kind, q = admission.OrdinaryWrites, p.shard.writeQueue
	}
	if p.pipelines = p.pipelines || p.unanswered > 1; r.Price.Free && !p.pipelines {
		p.countUnpipelined(kind, r.Price.Bytes)
	}
	if !r.Price.Free {
		if p.meteredAt = q; !r.ordinary() {
			if kind, p.meteredAt = kind+1, nil; p.hostUsage == &p.shard.ownUsage {
				kind = admission.FeedFetches
			}
		}
		if r.Write && p.shard.budgets[admission.WritesInDebt].InDebt() && !p.allowance.covers(r) {
			kind, p.meteredAt = admission.WritesInDebt, nil
		}
		if owed := r.Price.Bytes - p.credit; owed > 0 {
			c := claim{ticket: p.ticket(), kind: kind}
			if r.claiming, r.claimedAt = !p.shard.budgets[kind].Take(c, p.host.As16(), owed, p.alone(), p.shard.now), p.shard.now; !r.claiming {
				p.credit += owed
			}
		}
		if r.claiming {
			return false
		}
		p.credit -= r.Price.Bytes
		if r.Price.Bytes > ordinaryBytes {
			p.shard.router.Stream.TimeUntil(p.shard.now + time.Second)
		}
	}
	p.allowance.noteDeparture(r)
	p.fly(r.Price, 1)
	return true
}

// claim is a connection's place in a budget's line. It is for a debt, which may have a time limit, or else lapses with the ticket of its request.
type claim struct {
	ticket
	kind   int // of the budget
	ofDebt bool
	until  time.Duration // zero for none
}

func (c claim) Lapsed() bool {
	if c.ofDebt {
		return c.until != 0 && c.until <= c.pipeline.shard.now
	}
	return c.request() == nil
}

// EndWait advances the claim's connection. A command that is refused now costs the budget nothing, so a stale line clears at once.
func (c claim) EndWait(bytes int, granted bool) {
	if !granted && !c.ofDebt { // a reader waits for its debt either way
		return
	}
	p := c.pipeline
	if c.ofDebt {
		p.waitedFor(bytes, p.debt.at)
		p.debt.claiming, p.debt.at = false, p.shard.now
		p.owe(0)
	} else {
		r := c.request()
		p.waitedFor(bytes, r.claimedAt)
		if r.claiming = false; p.wait.forBudget && c.number == p.next && r.Text == nil && p.wait.queue.shed(p, r, p.wait.class) {
			p.shard.budgets[c.kind].Refund(bytes)
		} else {
			p.credit += bytes
			if r.Write && p.shard.writeQueue.volume.Full() { // any number of connections may have been admitted to the same room
				r.admitted = false
			}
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
func (p *pipeline) oweForRefusal(r *request) { p.owe(r.Cost.Fixed / 16) }

func (p *pipeline) owe(bytes int) {
	d, now := &p.debt, p.shard.now
	if d.claiming {
		d.bytes += bytes
		return
	}
	d.bytes, d.at = max(d.bytes-int(forgivenBytes*(now-d.at).Seconds()), 0)+bytes, now
	if d.bytes > forgivenBytes {
		p.claimDebt(admission.OwnWork, 0)
	}
}

func (p *pipeline) claimDebt(kind int, until time.Duration) {
	d, now := &p.debt, p.shard.now
	d.claiming = !p.shard.budgets[kind].Take(claim{ticket: ticket{pipeline: p}, kind: kind, ofDebt: true, until: until}, p.host.As16(), d.bytes, false, now)
	d.bytes, d.at = 0, now
}

// farAhead reports that a connection waits for its share, and has enough commands ready for when it
// gets that. The rest stay in its socket, where they cost nobody else memory, nor time at their deadline.
func (p *pipeline) farAhead() bool {
	const largeAhead, leastAhead, mostAhead, hostAhead = 2, 8, 512, 4096
	ahead := int64(p.requests.Tail - p.next)
	if ahead < largeAhead || !p.waitsForShare() {
		return false
	}
	return !p.requests.At(p.next).ordinary() || ahead >= min(max(hostAhead/max(p.hostUsage.connections.Load(), 1), leastAhead), mostAhead)
}

// claims reports that the connection is in line for a budget, which will advance it.
func (p *pipeline) claims() bool {
	return p.debt.claiming || p.next < p.requests.Tail && p.requests.At(p.next).claiming
}

// waitsForShare reports that the next request is held back by a budget, an admission queue that moves, or its client's unread replies.
func (p *pipeline) waitsForShare() bool {
	if p.next >= p.requests.Tail {
		return false
	}
	slowed := p.stoppedAt != nil && !p.stuck()
	return p.requests.At(p.next).claiming || slowed || !p.mayFetch()
}

// settleUp charges what a reply cost beyond its price, and learns the lengths of the connection's values from it.
// A read costs no more than its reply shows. Without a refund, one long value would make all the short ones around it as dear.
func (p *pipeline) settleUp(r *request, reply *engine.Reply, size int) {
	if more := size - r.Price.Bytes; more > 0 && !r.Price.Free {
		p.credit -= more
	} else if unused := -more - r.Cost.Fixed; unused > 0 && r.reading && r.Price.Bytes > ordinaryBytes {
		p.shard.budgets[admission.LargeReads].Refund(unused)
	}
	if r.Cost.Values > 0 {
		p.lengths.noteReply(r, lengthShown(r.Command, reply), p.shard.now)
	}
}

// deferred takes back a command that met longer values than it had paid for, and all behind it.
// In a stream those are of its chain, so none of them will run. r is nil if it has been given up.
func (p *pipeline) deferred(r *request, need engine.Need) {
	if r != nil && r.preview != nil {
		p.dropPreviews(p.decided)
	} else if r != nil && need.Total > 0 {
		r.Need, p.usesLongNames = need, p.usesLongNames || r.Cost.Holds > 0
		p.lengths.noteDeferral(r, p.shard.now)
	}
	if p.shard.counts.Deferred++; r != nil && r.reading {
		p.sendAgain(r)
		return
	}
	for n := p.decided; n < p.next; n++ {
		p.requests.At(n).Sent = false
	}
	p.writes = 0
	p.rewind()
}

// adjustBudgets goes by the worse of the two light paths, since a store that is slow to write delays reads.
func (sh *shard) adjustBudgets() {
	writes, reads := sh.router.Stream.Delay.Read(sh.router.Stream.Waited()), sh.router.Reads.Delay.Read(sh.router.Reads.Waited())
	sh.takeCensus()
	for kind := range sh.budgets {
		delay := max(writes.Mean, reads.Mean)
		if sh.census.neighbours < admission.ManyUnpipelined && (sh.budgets[kind].Ordinary() || kind == admission.FeedFetches || kind == admission.FeedReplies) {
			// Pipelines and readers of the feed are the whole load here. Slowing them for every pause would leave the rate at its least.
			delay = max(writes.Standing, reads.Standing)
		}
		sh.budgets[kind].Adjust(delay, sh.census.neighbours)
	}
}

// noteNetworkFloor tells a longer path from a queue, which the latencies of commands cannot.
// Without it, writes would be held back until the old floors had been forgotten.
func (sh *shard) noteNetworkFloor(floor time.Duration) {
	if floor == 0 {
		return
	}
	sh.router.Stream.Window.SetNetworkFloor(floor)
	sh.router.Reads.Window.SetNetworkFloor(floor) // a read needs no more round trips than a write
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
	sh.router.Stream.Delay, sh.router.Reads.Delay = admission.DelayMeter{}, admission.DelayMeter{}
	for kind := range sh.budgets {
		sh.budgets[kind].ForgetLimit()
	}
	sh.router.Stream.Window.ForgetFloor()
	sh.router.Reads.Window.ForgetFloor()
}
