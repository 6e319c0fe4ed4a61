// Package preauth bounds the connections that have not yet proved who they are.
//
// A fixed limit alone would let a stranger fill it with idle connections, and lock everyone out.
// So whoever has had time enough to log in makes room, and the seats are shared by host. A listener
// never waits here: its backlog is first come, first served, and one host could fill that too (flood.go).
package preauth

import (
	"cmp"
	"container/list"
	"crypto/tls"
	"math"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// Seats is the most connections that are talked to at one address, but for
	// the reserve, which is for hosts that have fewer than fewSeats.
	Seats, reserve, fewSeats = 512, 256, 8
	// maxQueued connections wait for a seat, and cost little more than a descriptor each.
	maxQueued = 4096
	// fairTime covers a TLS handshake and a login across the longest link.
	fairTime = 2 * time.Second
	// leastStay is how long a guest keeps its seat if it has had a handshake and proves nothing. So strangers
	// get a thousand handshakes a second, and not all the cores.
	leastStay = 500 * time.Millisecond
)

// size is how many guests a lobby has room for.
type size struct{ seats, reserve, queued int }

// sizeFor keeps a lobby to a quarter of the descriptors. A process that has a disk has two lobbies.
func sizeFor(descriptors int) size {
	all := min(descriptors/4, Seats+reserve+maxQueued)
	s := size{seats: min(Seats, all/2), reserve: min(reserve, all/4)}
	s.queued = all - s.seats - s.reserve
	return s
}

func descriptors() int {
	limit := syscall.Rlimit{Cur: 1024}
	syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // on failure, the usual limit stands
	return int(min(limit.Cur, math.MaxInt32))
}

// Lobby is ready to use as it is.
type Lobby struct {
	mu     sync.Mutex
	size   size
	hosts  map[netip.Addr]*host
	seated list.List // of guests, oldest first
	queued int
	timer  *time.Timer // for when the oldest has had its time
}

type host struct {
	address netip.Addr
	seats   int
	queue   list.List     // of guests, oldest first
	turns   chan struct{} // see InTurn
}

// Guest is one connection in a lobby.
type Guest struct {
	lobby    *Lobby
	conn     net.Conn
	host     *host
	place    *list.Element // in its host's queue, or among the seated; nil once it has left
	seatedAt time.Time
	waited   chan struct{} // closed once it has a seat, or has left
	left     chan struct{} // closed once it has left
	greeted  atomic.Bool   // with a TLS handshake
}

// HostOf tells clients apart, wherever something is shared among them.
func HostOf(conn net.Conn) netip.Addr {
	if tcp, ok := conn.RemoteAddr().(*net.TCPAddr); ok {
		return tcp.AddrPort().Addr()
	}
	return netip.Addr{}
}

// Enter returns at once. If the queue is full, the oldest connection of the host with most in it is closed.
func (l *Lobby) Enter(conn net.Conn) *Guest {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.hosts == nil {
		l.hosts, l.size = map[netip.Addr]*host{}, cmp.Or(l.size, sizeFor(descriptors()))
	}
	address := HostOf(conn)
	if l.hosts[address] == nil {
		l.hosts[address] = &host{address: address, turns: make(chan struct{}, fewSeats)}
	}
	g := &Guest{lobby: l, conn: conn, host: l.hosts[address], waited: make(chan struct{}), left: make(chan struct{})}
	g.place = g.host.queue.PushBack(g)
	l.queued++
	if l.fillSeats(); l.queued > l.size.queued {
		longest := l.first(func(a, b *host) bool { return a.queue.Len() > b.queue.Len() })
		l.putOut(longest.queue.Front())
	}
	return g
}

// Await reports true once the connection may be talked to, or false once it has been closed.
// Nothing more may be kept or queued for one that was closed: the lobby no longer counts it.
func (g *Guest) Await() (seated bool) {
	<-g.waited
	select {
	case <-g.left:
		return false
	default:
		return true
	}
}

// InTurn is Await, followed by wait, for a queue of the caller's that is first come, first served.
// A host has only a few guests in that at a time, so those of another do not stand behind all of them.
func (g *Guest) InTurn(wait func()) (seated bool) {
	if !g.Await() {
		return false
	}
	select {
	case g.host.turns <- struct{}{}:
		wait()
		<-g.host.turns
	case <-g.left:
	}
	return g.Await()
}

// Greeting is config, for this guest's handshake. It must choose by GetConfigForClient.
func (g *Guest) Greeting(config *tls.Config) *tls.Config {
	return &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		g.greeted.Store(true)
		return config.GetConfigForClient(hello)
	}}
}

// End is for when the connection has ended, whether or not it has proved itself.
func (g *Guest) End() {
	if g.greeted.Load() && g.Await() && time.Since(g.seatedAt) < leastStay {
		time.AfterFunc(leastStay-time.Since(g.seatedAt), g.Leave)
	} else {
		g.Leave()
	}
}

// Leave is for when the connection has proved itself. It may be called any number of times.
func (g *Guest) Leave() {
	l := g.lobby
	l.mu.Lock()
	defer l.mu.Unlock()
	l.remove(g)
	l.fillSeats()
}

// fillSeats serves the hosts that have fewest first, and of a host's connections the newest.
// In a queue that stands, the oldest are those whose clients are about to give up.
func (l *Lobby) fillSeats() {
	for l.queued > 0 {
		h := l.first(func(a, b *host) bool { return a.seats < b.seats })
		if taken := l.seated.Len(); taken < l.size.seats || h.seats < fewSeats && taken < l.size.seats+l.size.reserve {
			g := h.queue.Remove(h.queue.Back()).(*Guest)
			g.place, g.seatedAt = l.seated.PushBack(g), time.Now()
			l.queued, h.seats = l.queued-1, h.seats+1
			close(g.waited)
		} else if left := fairTime - time.Since(l.seated.Front().Value.(*Guest).seatedAt); left <= 0 {
			l.putOut(l.seated.Front())
		} else {
			l.fillSeatsAfter(left)
			return
		}
	}
}

func (l *Lobby) fillSeatsAfter(d time.Duration) {
	if l.timer != nil {
		l.timer.Reset(d)
		return
	}
	l.timer = time.AfterFunc(d, func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.fillSeats()
	})
}

// first picks among the hosts that have a queue.
func (l *Lobby) first(before func(a, b *host) bool) (best *host) {
	for _, h := range l.hosts {
		if h.queue.Len() > 0 && (best == nil || before(h, best)) {
			best = h
		}
	}
	return best
}

func (l *Lobby) putOut(place *list.Element) {
	g := place.Value.(*Guest)
	g.conn.Close()
	l.remove(g)
}

func (l *Lobby) remove(g *Guest) {
	if g.place == nil {
		return
	}
	close(g.left)
	if g.seatedAt.IsZero() {
		g.host.queue.Remove(g.place)
		l.queued--
		close(g.waited)
	} else {
		l.seated.Remove(g.place)
		g.host.seats--
	}
	if g.place = nil; g.host.seats+g.host.queue.Len() == 0 {
		delete(l.hosts, g.host.address)
	}
}
