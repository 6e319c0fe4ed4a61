package gateway

import (
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"holdout/internal/wire"
)

// Unpipelined clients send one small command at a time, as application servers do. Beside them, huge
// commands are spaced out. Beside a crowd of them, the gateway also does less work of its own for others.
//
// Each connection gets a little of the gateway's own work free, and a client could have that thousands
// of times over. So beside a crowd, a host that has many times the connections of any other gets none.

const (
	// A host is outsized if it has outsizedFactor times the connections of any other host of unpipelined clients, and over usualConnections.
	outsizedFactor, usualConnections = 4, 256
	// crowdBytes of such commands between two censuses, which is about 700 payments, are a crowd for a gateway.
	crowdBytes  = 192 << 10
	censusEvery = time.Second
)

// census is what a shard knows of its unpipelined clients.
type census struct {
	crowd           bool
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

// countUnpipelined is for a request that leaves.
func (p *pipeline) countUnpipelined(r *request) {
	if p.pipelines = p.pipelines || p.unanswered > 1; r.Price.Free && !p.pipelines {
		p.hostUsage.unpipelined += r.Price.Bytes
	}
}

// Outsized needs no mutex.
func (p *pipeline) Outsized() bool {
	most := p.shard.census.mostConnections.Load()
	return most > 0 && p.hostUsage.connections.Load() > most
}

// takeCensus measures the unpipelined clients without their host of most connections. So one
// that carries nearly all the load, or one of two balancers, is never outsized.
func (sh *shard) takeCensus() {
	sh.census.nextAt = sh.now + censusEvery
	var largest, second int64
	var hosts, bytes, ofLargest int
	sh.census.callers = wire.NoCallers
	sh.pipelines.eachHost(func(host netip.Addr, h *hostUsage) {
		if h.unpipelined > 0 {
			sh.census.callers = sh.census.callers.And(callerAt(host))
		}
		if count := h.connections.Load(); h.unpipelined > 0 && count > largest {
			largest, second, ofLargest = count, largest, h.unpipelined
		} else if h.unpipelined > 0 {
			second = max(second, count)
		}
		hosts, bytes, h.unpipelined = hosts+1, bytes+h.unpipelined, 0
	})
	var most int64
	if bytes-ofLargest > sh.limits.crowd {
		most = max(outsizedFactor*second, int64(sh.limits.usualConnections))
	}
	sh.census.mostConnections.Store(most)
	sh.census.others, sh.census.crowd = hosts > 1 && bytes > 0, bytes > sh.limits.crowd
}
