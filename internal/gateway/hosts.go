package gateway

import (
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"holdout/internal/gateway/admission"
	"holdout/internal/gateway/feed"
	"holdout/internal/gateway/session"
	"holdout/internal/net/preauth"
	"holdout/internal/net/socket"
)

// Whatever a connection gets, a client can have thousands of times over. So what
// clients share is shared by host: the turns at each gate, and the limits here.

// hostUsage is what one host has at one shard.
type hostUsage struct {
	connections atomic.Int64 // changed under the mutex of members
	assembling  session.Memory
	feedLine    feed.Line
	overdrawn   atomic.Bool // see noteOverdraft

	// The shard's mutex guards these.
	held        int           // the memory of its requests
	heavy       int           // the prices of its heavy commands under way
	unpipelined int           // those of its free commands, since the last census
	pacedUntil  time.Duration // see heavy.go
	closes      admission.Closes
}

// pipelineSet is a shard's pipelines. It has a lock of its own, so that
// many clients that connect at once do not queue for the shard's.
type pipelineSet struct {
	mutex sync.Mutex
	set   map[*pipeline]struct{}
	hosts map[netip.Addr]*hostUsage
}

func (m *pipelineSet) len() int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return len(m.set)
}

func (m *pipelineSet) connectionsOf(host netip.Addr) int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if h := m.hosts[host]; h != nil {
		return int(h.connections.Load())
	}
	return 0
}

func (m *pipelineSet) eachHost(visit func(netip.Addr, *hostUsage)) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for host, h := range m.hosts {
		visit(host, h)
	}
}

// all is for rare events, since it takes time in proportion to the connections.
func (m *pipelineSet) all() []*pipeline {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.AppendSeq(make([]*pipeline, 0, len(m.set)), maps.Keys(m.set))
}

func (sh *shard) attach(conn net.Conn) *pipeline {
	p := &pipeline{shard: sh, socket: conn, host: preauth.HostOf(conn), pauses: sh.pauses.Past(), sender: sender{output: socket.Writer(conn), hurrier: socket.HurrierOf(conn)}}
	p.readerWake.L, p.staging.changed = locker{sh}, make(chan struct{}, 1)
	p.interrupted = make(chan struct{})
	sh.pipelines.mutex.Lock()
	defer sh.pipelines.mutex.Unlock()
	sh.pipelines.set[p] = struct{}{}
	if p.hostUsage = sh.pipelines.hosts[p.host]; p.hostUsage == nil {
		p.hostUsage = new(hostUsage)
		sh.pipelines.hosts[p.host] = p.hostUsage
	}
	p.hostUsage.connections.Add(1)
	return p
}

// detach is for a pipeline that has ended, or never had a request.
func (sh *shard) detach(p *pipeline) {
	sh.pipelines.mutex.Lock()
	defer sh.pipelines.mutex.Unlock()
	delete(sh.pipelines.set, p)
	if p.hostUsage.connections.Add(-1) == 0 {
		delete(sh.pipelines.hosts, p.host)
	}
}
