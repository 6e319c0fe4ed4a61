// Package preauth bounds the connections that have not yet proved who they are.
//
// A fixed limit alone would let an anonymous client fill it with idle connections, and lock everyone out.
// So whoever has had time enough to log in makes room, and the slots are shared by host. A listener
// never waits here: its backlog is first come, first served, and one host could fill that too (flood.go).
package preauth

import (
	"cmp"
	"container/list"
	"crypto/tls"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"holdout/internal/machine"
	"holdout/internal/net/socket"
)

const (
	// Slots is the most connections that are talked to at one address, but for
	// the reserve, which is for hosts that have fewer than fewSlots.
	Slots, reserve, fewSlots = 512, 256, 8
	// maxQueued connections wait for a slot, and cost little more than a descriptor each.
	maxQueued = 4096
	// fairTime covers a TLS handshake and a login across the longest link.
	fairTime = 2 * time.Second
	// leastStay is how long a connection keeps its slot if it has had a handshake and proves nothing. So anonymous clients
	// get a thousand handshakes a second, and not all the cores.
	leastStay = 500 * time.Millisecond
)

// size is how many connections a limiter has room for.
type size struct{ slots, reserve, queued int }

// sizeFor keeps a limiter to a quarter of the descriptors. A process that has a disk has two limiters.
func sizeFor(descriptors int) size {
	all := min(descriptors/4, Slots+reserve+maxQueued)
	s := size{slots: min(Slots, all/2), reserve: min(reserve, all/4)}
	s.queued = all - s.slots - s.reserve
	return s
}

// Limiter is ready to use as it is.
type Limiter struct {
	mu       sync.Mutex
	size     size
	hosts    map[netip.Addr]*host
	admitted list.List // of connections, oldest first
	queued   int
	timer    *time.Timer // for when the oldest has had its time

	paidUntil time.Time // the shared rate is booked until then: see input.go
}

type host struct {
	address netip.Addr
	slots   int
	queue   list.List     // of connections, oldest first
	turns   chan struct{} // see InTurn
}

// Pending is one connection in a limiter.
type Pending struct {
	limiter    *Limiter
	conn       net.Conn
	host       *host
	place      *list.Element // in its host's queue, or among the admitted; nil once it has left
	admittedAt time.Time
	waited     chan struct{} // closed once it has a slot, or has left
	left       chan struct{} // closed once it has left
	greeted    atomic.Bool   // with a TLS handshake
	proved     atomic.Bool
	read, paid int // bytes of its input, and those of them that the shared rate has carried
}

// HostOf tells clients apart, wherever something is shared among them.
func HostOf(conn net.Conn) netip.Addr {
	if tcp, ok := conn.RemoteAddr().(*net.TCPAddr); ok {
		return tcp.AddrPort().Addr()
	}
	return netip.Addr{}
}

// Enter returns at once. If the queue is full, the oldest connection of the host with most in it is closed.
func (l *Limiter) Enter(conn net.Conn) *Pending {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.hosts == nil {
		l.hosts, l.size = map[netip.Addr]*host{}, cmp.Or(l.size, sizeFor(machine.OpenFiles()))
	}
	address := HostOf(conn)
	if l.hosts[address] == nil {
		l.hosts[address] = &host{address: address, turns: make(chan struct{}, fewSlots)}
	}
	p := &Pending{limiter: l, conn: conn, host: l.hosts[address], waited: make(chan struct{}), left: make(chan struct{})}
	p.place = p.host.queue.PushBack(p)
	l.queued++
	if l.fillSlots(); l.queued > l.size.queued {
		longest := l.first(func(a, b *host) bool { return a.queue.Len() > b.queue.Len() })
		l.putOut(longest.queue.Front())
	}
	return p
}

// Await reports true once the connection may be talked to, or false once it has been closed.
// Nothing more may be kept or queued for one that was closed: the limiter no longer counts it.
func (p *Pending) Await() (admitted bool) {
	<-p.waited
	select {
	case <-p.left:
		return false
	default:
		return true
	}
}

// InTurn is Await, followed by wait, for a queue of the caller's that is first come, first served.
// A host has only a few connections in that at a time, so those of another do not stand behind all of them.
func (p *Pending) InTurn(wait func()) (admitted bool) {
	if !p.Await() {
		return false
	}
	select {
	case p.host.turns <- struct{}{}:
		wait()
		<-p.host.turns
	case <-p.left:
	}
	return p.Await()
}

// Secure starts TLS on the connection, with its input limited.
func (p *Pending) Secure(config *tls.Config) socket.TLS {
	secured := socket.Server(p.conn, p.Greeting(config))
	secured.Filter(p.Input)
	return secured
}

// Greeting is config, for this connection's handshake. It must choose by GetConfigForClient.
func (p *Pending) Greeting(config *tls.Config) *tls.Config {
	return &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		p.greeted.Store(true)
		return config.GetConfigForClient(hello)
	}}
}

// End is for when the connection has ended, whether or not it has proved itself.
func (p *Pending) End() {
	if p.greeted.Load() && p.Await() && time.Since(p.admittedAt) < leastStay {
		time.AfterFunc(leastStay-time.Since(p.admittedAt), p.Leave)
	} else {
		p.Leave()
	}
}

// Leave is for when the connection has proved itself. It may be called any number of times.
func (p *Pending) Leave() {
	p.Prove()
	l := p.limiter
	l.mu.Lock()
	defer l.mu.Unlock()
	l.remove(p)
	l.fillSlots()
}

// fillSlots serves the hosts that have fewest first, and of a host's connections the newest.
// In a queue that stands, the oldest are those whose clients are about to give up.
func (l *Limiter) fillSlots() {
	for l.queued > 0 {
		h := l.first(func(a, b *host) bool { return a.slots < b.slots })
		if taken := l.admitted.Len(); taken < l.size.slots || h.slots < fewSlots && taken < l.size.slots+l.size.reserve {
			p := h.queue.Remove(h.queue.Back()).(*Pending)
			p.place, p.admittedAt = l.admitted.PushBack(p), time.Now()
			l.queued, h.slots = l.queued-1, h.slots+1
			close(p.waited)
		} else if left := fairTime - time.Since(l.admitted.Front().Value.(*Pending).admittedAt); left <= 0 {
			l.putOut(l.admitted.Front())
		} else {
			l.fillSlotsAfter(left)
			return
		}
	}
}

func (l *Limiter) fillSlotsAfter(d time.Duration) {
	if l.timer != nil {
		l.timer.Reset(d)
		return
	}
	l.timer = time.AfterFunc(d, func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.fillSlots()
	})
}

// first picks among the hosts that have a queue.
func (l *Limiter) first(before func(a, b *host) bool) (best *host) {
	for _, h := range l.hosts {
		if h.queue.Len() > 0 && (best == nil || before(h, best)) {
			best = h
		}
	}
	return best
}

func (l *Limiter) putOut(place *list.Element) {
	p := place.Value.(*Pending)
	p.conn.Close()
	l.remove(p)
}

func (l *Limiter) remove(p *Pending) {
	if p.place == nil {
		return
	}
	close(p.left)
	if p.admittedAt.IsZero() {
		p.host.queue.Remove(p.place)
		l.queued--
		close(p.waited)
	} else {
		l.admitted.Remove(p.place)
		p.host.slots--
	}
	if p.place = nil; p.host.slots+p.host.queue.Len() == 0 {
		delete(l.hosts, p.host.address)
	}
}
