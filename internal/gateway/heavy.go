package gateway

import (
	"time"

	"holdout/internal/engine/command"
	"holdout/internal/gateway/admission"
	"holdout/internal/gateway/upstream"
)

// A budget bounds the rate of heavy commands. Two further rules bound how long others can wait behind them.
//
// The heavy paths are first come, first served, and no price tells how slow a command will be there.
// So a host has little under way on them. The rest waits in the budget, which shares by host.
//
// A huge command is one piece of work, however slowly it was paid for: a write holds up the log while it
// crosses the links. So beside other clients, a host's huge commands are spaced out, over all shards together.
// The log is everybody's, so for a write the clients of other gateways count too.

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
	return time.Duration(max(bytes-usual, 0)) * time.Second / time.Duration(perSecond)
}

// TakeTurn applies the two rules.
func (c claim) TakeTurn() bool {
	if c.ofDebt || !c.request().Price.Heavy {
		return true
	}
	p, r := c.pipeline, c.request()
	if underWay := p.hostUsage.heavy; underWay > 0 && underWay+r.Price.Bytes > upstream.HeavyWindow {
		return false
	}
	rest := min(p.shard.cooldownAfter(r), p.shard.deadline/2) // the next must have time to be answered
	alone := p.shard.census.neighbours == admission.NoNeighbours && !(r.Write && p.hasOthersElsewhere())
	return rest == 0 || alone || p.shard.cooldowns.Begin(p.host.As16(), p.shard.now, rest)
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
