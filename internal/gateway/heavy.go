package gateway

import (
	"maps"
	"net/netip"
	"sync"
	"time"

	"holdout/internal/engine"
)

// A budget bounds the rate of heavy commands. Two further rules bound how long others can wait behind them.
//
// The heavy paths are first come, first served, and no price tells how slow a command will be there.
// So a host has little under way on them. The rest waits in the budget, which shares by host.
//
// A huge command is one piece of work, however slowly it was paid for: a write holds up the log while it
// crosses the links. So beside other clients, a host's huge commands are spaced out, over all shards together.
// The log is everybody's, so for a write the clients of other gateways count too.

// heavyWindow bounds the prices of the heavy commands that one host has under way at one relay, unless it has only one.
const heavyWindow = 5 * engine.MaxValueBytes / 2

// restAfter is how long a host's next huge command must wait after r, or zero if r is not huge.
// At 500 Mbit/s, what a write has beyond one value then holds up the log for under 1% of the time.
func restAfter(r *request) time.Duration {
	usual, perSecond := 8<<20, 12<<20
	if r.write {
		usual, perSecond = engine.MaxValueBytes+heavyBytes, 384<<10
	}
	return time.Duration(max(r.cost.Fixed+r.need.Total-usual, 0)) * time.Second / time.Duration(perSecond)
}

// rests are the times until which hosts may send no huge command. They have a lock of their own, which is taken after the relay's.
type rests struct {
	mutex sync.Mutex
	until map[netip.Addr]time.Duration
}

// begin starts a host's next rest, unless its last has yet to end.
func (all *rests) begin(host netip.Addr, now, length time.Duration) bool {
	all.mutex.Lock()
	defer all.mutex.Unlock()
	if all.until[host] > now {
		return false
	}
	if all.until == nil {
		all.until = map[netip.Addr]time.Duration{}
	}
	maps.DeleteFunc(all.until, func(_ netip.Addr, until time.Duration) bool { return until <= now })
	all.until[host] = now + length
	return true
}

// takeTurn reports whether a claim that can be paid for may be granted. If so, it must be.
func (c claim) takeTurn() bool {
	if c.ofDebt || !c.request().price.heavy {
		return true
	}
	p, r := c.pipeline, c.request()
	if underWay := p.holdings.heavy; underWay > 0 && underWay+r.price.bytes > heavyWindow {
		return false
	}
	rest := min(restAfter(r), p.relay.deadline/2) // the next must have time to be answered
	alone := p.relay.census.company == nobody && !(r.write && p.hasOthersElsewhere())
	return rest == 0 || alone || p.relay.rests.begin(p.host, p.relay.now, rest)
}

// underWay sums the prices of a connection's requests that are on their way.
type underWay struct{ all, heavy int }

// fly counts a price as under way, or with a sign of -1 as no longer so.
func (p *pipeline) fly(price price, sign int) {
	p.flying.all += sign * price.bytes
	if price.heavy {
		p.flying.heavy += sign * price.bytes
		p.holdings.heavy += sign * price.bytes
	}
}
