package preauth

import (
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"holdout/internal/net/socket"
)

// A host can open connections faster than any process accepts them. The kernel's backlog then
// overflows, and it ignores everybody's attempts alike. So while the backlog stands, the kernel is
// told to ignore those of the hosts that fill it. A burst of a few thousand is not enough for that.

const (
	// The backlog is looked at after so many connections, and is long if as many more wait.
	lookEvery = 256
	// It stands once standingLooks have found it long, with no calm between them.
	standingLooks, calm = 24, 2 * time.Second
	// A host that made floodShare of those connections is shunned for shunFor.
	floodShare, shunFor = lookEvery / 8, 200 * time.Millisecond
)

// Listener is ready to use once it has a net.Listener.
type Listener struct {
	net.Listener

	mu       sync.Mutex
	accepted map[netip.Addr]int // since the last look
	count    int                // their sum
	long     int                // looks that found the backlog so
	longAt   time.Time          // the last of those
	shunned  map[netip.Addr]bool
}

// Accept may be called by several goroutines at once.
func (l *Listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.accepted == nil {
		l.accepted, l.shunned = map[netip.Addr]int{}, map[netip.Addr]bool{}
	}
	l.accepted[HostOf(conn)]++
	if l.count++; l.count == lookEvery {
		l.look()
		clear(l.accepted)
		l.count = 0
	}
	return conn, nil
}

func (l *Listener) look() {
	if socket.Backlog(l.Listener) < lookEvery {
		return
	}
	if time.Since(l.longAt) > calm {
		l.long = 0
	}
	if l.long, l.longAt = l.long+1, time.Now(); l.long < standingLooks {
		return
	}
	for host, count := range l.accepted {
		if count >= floodShare && !l.shunned[host] {
			l.shunned[host] = true
			l.tellKernel()
			time.AfterFunc(shunFor, func() {
				l.mu.Lock()
				defer l.mu.Unlock()
				delete(l.shunned, host)
				l.tellKernel()
			})
		}
	}
}

func (l *Listener) tellKernel() { socket.Shun(l.Listener, slices.Collect(maps.Keys(l.shunned))) }
