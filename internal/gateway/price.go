package gateway

import (
	"holdout/internal/engine"
	"holdout/internal/gateway/admission"
	"holdout/internal/gateway/upstream"
)

// What a request is charged (see engine.Cost) decides which gate it passes:
//
//	up to ordinaryBytes    that of ordinary writes, or of ordinary reads
//	more                   that of large ones
//	more than HeavyBytes   that of heavy ones, and then it takes a heavy path
//
// The heavy paths have a lane, a stream, a queue at the leader and a worker at each store to themselves.
// A command of up to freeBytes that is alone on its connection is never taken for a bulk load: see allowance.go.
const (
	freeBytes     = 512
	ordinaryBytes = upstream.OrdinaryBytes
	// ordinaryScriptBytes takes its place for a script. Even a short one on three names is charged more than ordinaryBytes, and
	// a byte of that takes no more of the leader's time than a byte of a transfer does. This has room for about eight names.
	ordinaryScriptBytes = 8 << 10

	// These bound the guesses of package lengths.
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
		r.Price = admission.Price{Bytes: bytes, Heavy: q.Heavy, Free: p.next == p.requests.Head && bytes <= freeBytes}
		return
	}
	if r.Page != nil { // even an empty page may take a store through all its partitions
		r.Price = admission.Price{Bytes: max(upstream.HeavyBytes, r.Cost.Fixed), Heavy: true}
		return
	}
	alone, values := p.next == p.requests.Head, r.Cost.Values
	limit, bytes := 0, r.Cost.Fixed+upstream.FollowedBytes*len(r.Followed)
	if values > 0 && r.Need == r.borrowedNeed { // it has learned nothing itself, and an equal command may have since its last quote
		r.Need = p.lengths.NeededBy(r.Command)
		r.borrowedNeed = r.Need
	}
	switch {
	case r.Need.Total > 0:
		limit, bytes = 2*r.Need.Longest, bytes+r.Need.Total // the values may grow meanwhile
		if limit >= engine.MaxValueBytes && r.Need.Longest < engine.MaxValueBytes && r.Command.HasScript() {
			limit = engine.MaxValueBytes - 1 // see engine.Command.ScriptsMayBeHuge
		}
	case values > 0:
		limit = min(max(2*p.lengths.Usual(), 2*int(r.foreseen), upstream.LeastGuess), engine.MaxValueBytes, mostGuess/values)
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
	r.Price = admission.Price{Bytes: bytes, Heavy: max(bytes, values*limit) > upstream.HeavyBytes, Free: alone && bytes <= freeBytes}
}

// ordinary reports whether a request passes a gate of ordinary commands.
func (r *request) ordinary() bool {
	return r.Price.Bytes <= ordinaryBytes || r.Price.Bytes <= ordinaryScriptBytes && r.Command.IsScript()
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

// waitsForShare reports that the next request is held back by a gate, or by its client's unread replies.
// A gate does not count once the connection is stuck in an outage, or behind ordinary commands.
func (p *pipeline) waitsForShare() bool {
	if p.next >= p.requests.Tail {
		return false
	}
	g, sh := p.stoppedAt, p.shard
	return g != nil && (g.path == nil && sh.unwritableAt <= sh.writableAt || !p.stuck()) || !p.mayFetch()
}

// deferred takes back a command that met longer values than it had paid for, and all behind it.
// In a stream those are of its chain, so none of them will run. r is nil if it has been given up.
func (p *pipeline) deferred(r *request, need engine.Need) {
	if r != nil && r.preview != nil {
		p.deferPreview(r, need)
	} else if r != nil && need.Total > 0 {
		r.Need, p.usesLongNames = need, p.usesLongNames || r.Cost.Holds > 0
		p.lengths.NoteDeferral(&r.Call, p.shard.now)
	} else if r != nil && r.Write {
		p.noteUndecided(r)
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

// noteUndecided is for a write whose deferral asks for nothing. That happens once to an EXEC whose WATCH the leader
// has forgotten, and otherwise only while overdue holds are released.
func (p *pipeline) noteUndecided(r *request) {
	if r.undecided {
		p.awaitedHolds = p.shard.now
	}
	r.undecided = true
}
