package gateway

import (
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"

	"holdout/internal/net/preauth"
	"holdout/internal/net/socket"
)

// members is a relay's pipelines. It has a lock of its own, so that
// a crowd of clients that connect at once does not queue for the relay's.
type members struct {
	mutex sync.Mutex
	set   map[*pipeline]struct{}
	hosts map[netip.Addr]*holdings
}

func (m *members) len() int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return len(m.set)
}

func (m *members) connectionsOf(host netip.Addr) int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if h := m.hosts[host]; h != nil {
		return int(h.connections.Load())
	}
	return 0
}

func (m *members) eachHost(visit func(netip.Addr, *holdings)) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for host, h := range m.hosts {
		visit(host, h)
	}
}

// all is for rare events, since it takes time in proportion to the connections.
func (m *members) all() []*pipeline {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.AppendSeq(make([]*pipeline, 0, len(m.set)), maps.Keys(m.set))
}

func (r *relay) attach(conn net.Conn) *pipeline {
	p := &pipeline{relay: r, socket: conn, host: preauth.HostOf(conn), freezes: r.vigil.past.Load(), sender: sender{output: socket.Writer(conn)}}
	p.readerWake.L, p.tray.changed = locker{r}, make(chan struct{}, 1)
	r.pipelines.mutex.Lock()
	defer r.pipelines.mutex.Unlock()
	r.pipelines.set[p] = struct{}{}
	if p.holdings = r.pipelines.hosts[p.host]; p.holdings == nil {
		p.holdings = new(holdings)
		r.pipelines.hosts[p.host] = p.holdings
	}
	p.holdings.connections.Add(1)
	return p
}

// detach is for a pipeline that has ended, or never had a request.
func (r *relay) detach(p *pipeline) {
	r.pipelines.mutex.Lock()
	defer r.pipelines.mutex.Unlock()
	delete(r.pipelines.set, p)
	if p.holdings.connections.Add(-1) == 0 {
		delete(r.pipelines.hosts, p.host)
	}
}
