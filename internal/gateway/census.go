package gateway

import (
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"holdout/internal/gateway/admission"
	"holdout/internal/wire"
)

// Unpipelined clients send one small command at a time, as application servers do. Their commands are free,
// and the budgets exist to keep their latency low. Unless there are many of them there is little to protect, and the budgets are looser.
//
// Each connection gets a little of the gateway's own work free, and a client could have that thousands
// of times over. So beside many such clients, a host that has many times the connections of any other gets none.

const (
	// A host is outsized if it has outsizedFactor times the connections of any other host of unpipelined clients, and over usualConnections.
	outsizedFactor, usualConnections = 4, 256
	censusEvery                      = time.Second
)

// census is what a shard knows of its unpipelined clients.
type census struct {
	neighbours      admission.Neighbours
	others          bool         // several hosts are connected, and some command was free
	callers         wire.Callers // the hosts that sent free commands
	elsewhere       wire.Callers // those at other gateways, as the leader says
	nextAt          time.Duration
	mostConnections atomic.Int64 // of a host that is not outsized, or zero for no limit
}

// callerAt takes three bytes of each Hello. Two hosts with one hash only count as one.
func callerAt(host netip.Addr) wire.Callers {
	return wire.Callers(xxhash.Sum64(host.AsSlice())>>43 | 2)
}

// hasOthersElsewhere reports that some other host uses another gateway.
func (p *pipeline) hasOthersElsewhere() bool {
	return p.shard.census.elsewhere.And(callerAt(p.host)) == wire.SeveralCallers
}

// countUnpipelined counts a free command.
func (p *pipeline) countUnpipelined(kind, bytes int) {
	p.shard.budgets[kind].NoteFree(bytes)
	p.hostUsage.unpaid += bytes
}

// Outsized needs no mutex.
func (p *pipeline) Outsized() bool {
	most := p.shard.census.mostConnections.Load()
	return most > 0 && p.hostUsage.connections.Load() > most
}

func (sh *shard) takeCensus() {
	c := &sh.census
	if sh.now >= c.nextAt {
		c.nextAt = sh.now + censusEvery
		sh.countHosts()
	}
	switch {
	case sh.budgets[admission.OrdinaryWrites].HasManyUnpipelined() || sh.budgets[admission.OrdinaryReads].HasManyUnpipelined():
		c.neighbours = admission.ManyUnpipelined
	case c.others:
		c.neighbours = admission.FewNeighbours
	default:
		c.neighbours = admission.NoNeighbours
	}
}

// countHosts measures the unpipelined clients without their host of most connections. So one
// that carries nearly all the load, or one of two balancers, is never outsized.
func (sh *shard) countHosts() {
	var largest, second int64
	var hosts, unpaid, ofLargest int
	sh.census.callers = wire.NoCallers
	sh.pipelines.eachHost(func(host netip.Addr, h *hostUsage) {
		if h.unpaid > 0 {
			sh.census.callers = sh.census.callers.And(callerAt(host))
		}
		if count := h.connections.Load(); h.unpaid > 0 && count > largest {
			largest, second, ofLargest = count, largest, h.unpaid
		} else if h.unpaid > 0 {
			second = max(second, count)
		}
		hosts, unpaid, h.unpaid = hosts+1, unpaid+h.unpaid, 0
	})
	var most int64
	if float64(unpaid-ofLargest)/censusEvery.Seconds() > admission.ManyUnpipelinedShare*sh.budgets[admission.OrdinaryWrites].Least {
		most = max(outsizedFactor*second, int64(sh.limits.usualConnections))
	}
	sh.census.mostConnections.Store(most)
	sh.census.others = hosts > 1 && unpaid > 0
}
