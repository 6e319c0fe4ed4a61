// Package simnet is TCP in memory, for processes that share a testing/synctest bubble.
//
// It behaves as TCP does under faults. A connection delivers its bytes in order, or
// breaks. A cut gives no error: bytes wait, and arrive if it heals before either end
// has given up. A process that is killed closes its connections, while a machine
// that loses power falls silent until it is back. Links have a delay, and no limit
// unless a fault sets one. A write never blocks.
package simnet

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"
)

// resendEvery is how often an unanswered dial tries again.
const resendEvery = 200 * time.Millisecond

// Network joins hosts. It is safe for concurrent use.
type Network struct {
	delay func(from, to string) time.Duration

	mu        sync.Mutex
	hosts     map[string]*Host // the latest of each name
	listeners map[string]*listener
	pipes     map[*pipe]struct{}
	faults    []*Fault
}

// New makes a network in which bytes take the given time from one host to another.
// The function is called for each write, under the network's lock.
func New(delay func(from, to string) time.Duration) *Network {
	return &Network{delay: delay, hosts: map[string]*Host{}, listeners: map[string]*listener{}, pipes: map[*pipe]struct{}{}}
}

// Fault hinders what some hosts send to others. One that says no more than that is a cut.
type Fault struct {
	Between func(from, to string) bool
	Delay   time.Duration
	// BytesPerSecond limits each connection by itself, as a router with a queue for each would.
	BytesPerSecond int
	// Resending is how much longer a write takes for being lost. It is called under the network's lock.
	Resending func() time.Duration
}

// Impose puts a fault in force until it is healed.
func (n *Network) Impose(f Fault) (heal func()) {
	n.change(func() { n.faults = append(n.faults, &f) })
	return func() {
		n.change(func() { n.faults = slices.DeleteFunc(n.faults, func(g *Fault) bool { return g == &f }) })
	}
}

// Reset breaks the connections that match, and loses what is on its way in them.
func (n *Network) Reset(between func(from, to string) bool) {
	n.change(func() {
		for p := range n.pipes {
			if between(p.from.name, p.to.name) {
				p.reset()
				p.back.reset()
			}
		}
	})
}

// Passes reports whether what one host sends now can reach another.
func (n *Network) Passes(from, to string) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return !n.condition(from, to).cut
}

// condition is the sum of the faults on one way.
type condition struct {
	cut       bool
	extra     time.Duration
	rate      int
	resending func() time.Duration
}

func (n *Network) condition(from, to string) (c condition) {
	for _, f := range n.faults {
		if !f.Between(from, to) {
			continue
		}
		c.cut = c.cut || f.Delay == 0 && f.BytesPerSecond == 0 && f.Resending == nil
		c.extra, c.rate = c.extra+f.Delay, cmp.Or(c.rate, f.BytesPerSecond)
		if f.Resending != nil {
			c.resending = f.Resending
		}
	}
	return c
}

// change does f, and then has every connection take up the new conditions.
func (n *Network) change(f func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	f()
	for p := range n.pipes {
		p.reconsider()
	}
}

// Host is the sockets of one start of one process.
type Host struct {
	network *Network
	name    string
	paused  bool
	gone    bool
	silent  bool // it is gone, and its machine answers nothing
}

// Attach adds a host. If an earlier one of that name lost power, its peers now learn so.
func (n *Network) Attach(name string) *Host {
	h := &Host{network: n, name: name}
	n.change(func() {
		if old := n.hosts[name]; old != nil && old.silent {
			old.silent = false
			for p := range n.pipes {
				if p.from == old {
					p.finish()
				}
			}
		}
		n.hosts[name] = h
	})
	return h
}

// Pause stops all that the host sends and receives, and its deadlines, or lets them go on.
func (h *Host) Pause(paused bool) { h.network.change(func() { h.paused = paused }) }

// Detach ends the host. If it is silent, as after a power cut, its peers are not told.
func (h *Host) Detach(silent bool) {
	n := h.network
	n.change(func() {
		h.gone, h.silent, h.paused = true, silent, false
		for _, l := range n.listeners {
			if l.host == h {
				l.close()
			}
		}
		for p := range n.pipes {
			if p.to == h {
				p.abandon()
			} else if p.from == h && !silent {
				p.finish()
			} else if p.from == h && p.cut {
				p.queue = nil // nobody is left to send it again
			}
		}
	})
}

// Listen takes an address.
func (h *Host) Listen(address string) (net.Listener, error) {
	n := h.network
	n.mu.Lock()
	defer n.mu.Unlock()
	if l := n.listeners[address]; h.gone || l != nil && !l.closed {
		return nil, fmt.Errorf("listen %s: %w", address, syscall.EADDRINUSE)
	}
	l := &listener{host: h, address: address, waiting: make(chan *conn, backlog)}
	n.listeners[address] = l
	return l, nil
}

// Dial takes a round trip, or hangs until ctx ends if nothing gets through.
func (h *Host) Dial(ctx context.Context, address string) (net.Conn, error) {
	for {
		c, wait, err := h.connect(address)
		select {
		case <-time.After(wait):
			if c != nil {
				return c, nil
			} else if err != nil {
				return nil, fmt.Errorf("dial %s: %w", address, err)
			}
		case <-ctx.Done():
			if c != nil {
				c.Close()
			}
			return nil, ctx.Err()
		}
	}
}

// connect gives neither a connection nor an error if there is no answer.
func (h *Host) connect(address string) (*conn, time.Duration, error) {
	n := h.network
	n.mu.Lock()
	defer n.mu.Unlock()
	l := n.listeners[address]
	if l == nil || h.gone {
		return nil, time.Millisecond, syscall.ECONNREFUSED
	}
	out, in := &pipe{from: h, to: l.host}, &pipe{from: l.host, to: h}
	out.takeConditions()
	in.takeConditions()
	roundTrip := out.trip() + in.trip()
	switch {
	case out.cut || in.cut || l.host.silent:
		return nil, resendEvery, nil
	case l.closed || len(l.waiting) == backlog:
		return nil, roundTrip, syscall.ECONNREFUSED
	}
	out.open(in)
	in.open(out)
	l.waiting <- &conn{in: out, out: in}
	return &conn{in: in, out: out}, roundTrip, nil
}

const backlog = 128

type listener struct {
	host    *Host
	address string
	waiting chan *conn
	closed  bool
}

func (l *listener) Accept() (net.Conn, error) {
	if c, ok := <-l.waiting; ok {
		return c, nil
	}
	return nil, net.ErrClosed
}

func (l *listener) Close() error {
	l.host.network.mu.Lock()
	defer l.host.network.mu.Unlock()
	l.close()
	return nil
}

func (l *listener) close() {
	if !l.closed {
		l.closed = true
		close(l.waiting)
		for c := range l.waiting {
			c.close()
		}
	}
}

func (l *listener) Addr() net.Addr { return address(l.address) }

type address string

func (address) Network() string  { return "tcp" }
func (a address) String() string { return string(a) }
