package gateway

import (
	"maps"
	"net"
	"slices"
	"sync"

	"holdout/internal/socket"
)

// members is a relay's pipelines. It has a lock of its own, so that
// a crowd of clients that connect at once does not queue for the relay's.
type members struct {
	mutex sync.Mutex
	set   map[*pipeline]struct{}
}

func (m *members) len() int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return len(m.set)
}

// all is for rare events, since it takes time in proportion to the connections.
func (m *members) all() []*pipeline {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.AppendSeq(make([]*pipeline, 0, len(m.set)), maps.Keys(m.set))
}

func (r *relay) attach(conn net.Conn) *pipeline {
	p := &pipeline{relay: r, socket: conn, host: hostOf(conn), openedAt: r.clock.Monotonic(), sender: sender{output: socket.Writer(conn)}}
	p.readerWake.L, p.tray.changed = locker{r}, make(chan struct{}, 1)
	r.pipelines.mutex.Lock()
	defer r.pipelines.mutex.Unlock()
	r.pipelines.set[p] = struct{}{}
	return p
}

// detach is for a pipeline that has ended, or never had a request.
func (r *relay) detach(p *pipeline) {
	r.pipelines.mutex.Lock()
	defer r.pipelines.mutex.Unlock()
	delete(r.pipelines.set, p)
}
