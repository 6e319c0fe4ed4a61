package gateway

import (
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"holdout/internal/wire"
)

// The crowd is the clients that send one small command at a time, as application servers do. Their commands are free,
// and the budgets exist to keep their latency low. Without a crowd there is little to protect, and the budgets are looser.
//
// Each connection gets a little of the gateway's own work free, and a client could have that thousands
// of times over. So beside a crowd, a host that has many times the connections of any other gets none.

const (
	// leastCrowd is the share of an ordinary budget's least rate that a crowd would cost, if it paid.
	leastCrowd = 1.0 / 128
	// A host is outsized if it has outsizedFactor times the connections of any other in the crowd, and over usualConnections.
	outsizedFactor, usualConnections = 4, 256
	censusEvery                      = time.Second
)

// company is who else a relay has to protect.
type company int

const (
	nobody    company = iota
	fewOthers         // they are not worth slowing a pipeline for, but huge commands and a rising rate make way
	aCrowd
)

// census is what a relay knows of the crowd.
type census struct {
	company         company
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
	return p.relay.census.elsewhere.And(callerAt(p.host)) == wire.SeveralCallers
}

// joinCrowd counts a free command.
func (p *pipeline) joinCrowd(kind, bytes int) {
	p.relay.budgets[kind].unpaid += float64(bytes)
	p.holdings.unpaid += bytes
}

// outsized needs no mutex.
func (p *pipeline) outsized() bool {
	most := p.relay.census.mostConnections.Load()
	return most > 0 && p.holdings.connections.Load() > most
}

func (r *relay) takeCensus() {
	c := &r.census
	if r.now >= c.nextAt {
		c.nextAt = r.now + censusEvery
		r.countHosts()
	}
	switch {
	case r.budgets[ordinaryWrites].crowded() || r.budgets[ordinaryReads].crowded():
		c.company = aCrowd
	case c.others:
		c.company = fewOthers
	default:
		c.company = nobody
	}
}

// countHosts measures the crowd without its host of most connections. So one
// that carries nearly all the load, or one of two balancers, is never outsized.
func (r *relay) countHosts() {
	var largest, second int64
	var hosts, unpaid, ofLargest int
	r.census.callers = wire.NoCallers
	r.pipelines.eachHost(func(host netip.Addr, h *holdings) {
		if h.unpaid > 0 {
			r.census.callers = r.census.callers.And(callerAt(host))
		}
		if count := h.connections.Load(); h.unpaid > 0 && count > largest {
			largest, second, ofLargest = count, largest, h.unpaid
		} else if h.unpaid > 0 {
			second = max(second, count)
		}
		hosts, unpaid, h.unpaid = hosts+1, unpaid+h.unpaid, 0
	})
	var most int64
	if float64(unpaid-ofLargest)/censusEvery.Seconds() > leastCrowd*r.budgets[ordinaryWrites].least {
		most = max(outsizedFactor*second, int64(r.limits.usualConnections))
	}
	r.census.mostConnections.Store(most)
	r.census.others = hosts > 1 && unpaid > 0
}
