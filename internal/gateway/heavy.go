package gateway

import (
	"math"
	"time"

	"holdout/internal/engine/command"
	"holdout/internal/gateway/admission"
	"holdout/internal/gateway/upstream"
)

// One heavy command can fill its window for long. So three further rules bound how long others can wait behind it.
//
// A host with nothing under way on the heavy paths may send one command into a full window, if that holds only a few.
// While the window yields, each host keeps to its pace, since even one such command after another can fill a core or a link.
//
// Those paths are first come, first served, and no price tells how slow a command will be there.
// So a host has little under way on them. The rest waits at the gate, which shares by host.
//
// A huge command is one piece of work: a write holds up the log while it crosses the links. So beside other clients, a host's huge
// commands are spaced out, over all shards together. The log is everybody's, so for a write the clients of other gateways count too.

// fewHeavy is "a few" in the first rule.
const fewHeavy = 4

// cooldownAfter is how long a host's next huge command must wait after r, or zero if r is not huge.
// At 500 Mbit/s, what a write has beyond one value then holds up the log for under 1% of the time.
func (sh *shard) cooldownAfter(r *request) time.Duration {
	bytes, usual, perSecond := r.Cost.Fixed+r.Need.Total, 8<<20, 12<<20
	if r.Write {
		usual, perSecond = command.HugeWriteBytes, 384<<10
		if bytes > usual && !r.Command.ScriptsMayBeHuge() && r.Command.HasScript() {
			bytes = r.Cost.Fixed // the leader defers it if it turns out huge
		}
	}
	rest := time.Duration(max(bytes-usual, 0)) * time.Second / time.Duration(perSecond)
	return min(rest, sh.deadline/2) // the next must have time to be answered
}

// sizeOf gives huge commands a flow of their own, so that nothing else waits for a host's rest.
func (sh *shard) sizeOf(r *request) uint8 {
	if sh.cooldownAfter(r) > 0 {
		return math.MaxUint8
	}
	return admission.SizeOf(r.Price.Bytes)
}

// restAfter is cooldownAfter, if there is anybody to rest for.
func (p *pipeline) restAfter(r *request) time.Duration {
	if c := &p.shard.census; !c.others && !c.crowd && !(r.Write && p.hasOthersElsewhere()) {
		return 0
	}
	return p.shard.cooldownAfter(r)
}

// admitsHeavy applies the three rules to a connection's next request.
func (g *gate) admitsHeavy(p *pipeline) bool {
	if p.next >= p.requests.Tail { // it has just been given up, and must leave the queue
		return true
	}
	r, underWay := p.requests.At(p.next), p.hostUsage.heavy
	if r.Price.Heavy && p.shard.now < p.hostUsage.pacedUntil || p.restAfter(r) > 0 && p.shard.cooldowns.Resting(p.host.As16(), p.shard.now) {
		return false
	}
	if underWay == 0 {
		return g.hasRoom() || g.heavy.Queued() < fewHeavy
	}
	return g.hasRoom() && (!r.Price.Heavy || underWay+r.Price.Bytes <= upstream.HeavyWindow)
}

// passHeavy reports whether the next request may go, and if so begins its host's rest.
func (g *gate) passHeavy(p *pipeline, r *request) bool {
	if hasTurn := p.turn > 0 && p.turnAt == g; !hasTurn && !g.waiting.Empty() || !g.admitsHeavy(p) {
		return false
	}
	if rest := p.restAfter(r); rest > 0 && !p.shard.cooldowns.Begin(p.host.As16(), p.shard.now, rest) {
		return false
	}
	if r.Price.Heavy {
		p.hostUsage.pacedUntil = p.shard.now + min(g.window.Pace(r.Price.Bytes), p.shard.deadline/10)
	}
	return true
}

// underWay sums the prices of a connection's requests that are on their way.
type underWay struct{ all, heavy int }

// fly counts a price as under way, or with a sign of -1 as no longer so.
func (p *pipeline) fly(price admission.Price, sign int) {
	p.flying.all += sign * price.Bytes
	if price.Heavy {
		p.flying.heavy += sign * price.Bytes
		p.hostUsage.heavy += sign * price.Bytes
	}
}
