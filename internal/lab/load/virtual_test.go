package load

import (
	"context"
	"fmt"
	"net"
	"os"
	"sync"
	"syscall"
	"testing"
	"time"

	"holdout/internal/clock"
	"holdout/internal/net/socket"
)

// virtualNetwork joins the load to a bank in virtual time, where no machine is too slow for a test.
//
// A pool needs descriptors, so package simnet will not do. A connection here is a pair of Unix sockets, whose
// bytes have arrived when the write returns. Nobody waits for them in the kernel: one goroutine looks every millisecond.
type virtualNetwork struct {
	mu        sync.Mutex
	inputs    *inputs
	conns     map[int]*virtualConn // by descriptor
	listeners map[string]*virtualListener
}

func newVirtualNetwork(t *testing.T) *virtualNetwork {
	n := &virtualNetwork{inputs: newInputs(), conns: map[int]*virtualConn{}, listeners: map[string]*virtualListener{}}
	go func() {
		defer n.inputs.close()
		for n.wakeReaders() > 0 || t.Context().Err() == nil {
			time.Sleep(time.Millisecond)
		}
	}()
	return n
}

func (n *virtualNetwork) wakeReaders() (open int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, fd := range n.inputs.await(nil, 0) {
		n.conns[fd].wake()
	}
	return len(n.conns)
}

func (n *virtualNetwork) listen() net.Listener {
	n.mu.Lock()
	defer n.mu.Unlock()
	l := &virtualListener{address: net.UnixAddr{Name: fmt.Sprint("gateway-", len(n.listeners))}, accepted: make(chan net.Conn)}
	l.ctx, l.close = context.WithCancel(context.Background())
	n.listeners[l.address.Name] = l
	return l
}

func (n *virtualNetwork) DialContext(_ context.Context, _, address string) (net.Conn, error) {
	n.mu.Lock()
	l := n.listeners[address]
	n.mu.Unlock()
	if !clock.Sleep(l.ctx, time.Millisecond) {
		return nil, syscall.ECONNREFUSED
	}
	fds, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
	if err != nil {
		return nil, err
	}
	near, far := n.adopt(fds[0]), n.adopt(fds[1])
	select {
	case l.accepted <- far:
	case <-l.ctx.Done():
		far.Close()
	}
	return near, nil
}

func (n *virtualNetwork) adopt(fd int) *virtualConn {
	n.mu.Lock()
	defer n.mu.Unlock()
	if syscall.SetNonblock(fd, true) != nil || n.inputs.add(fd) != nil {
		panic("a new socket cannot be polled")
	}
	n.conns[fd] = &virtualConn{network: n, fd: fd, woken: make(chan struct{}, 1)}
	return n.conns[fd]
}

type virtualListener struct {
	address  net.UnixAddr
	accepted chan net.Conn
	ctx      context.Context
	close    func()
}

func (l *virtualListener) Accept() (net.Conn, error) {
	select {
	case c := <-l.accepted:
		return c, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (l *virtualListener) Close() error   { l.close(); return nil }
func (l *virtualListener) Addr() net.Addr { return &l.address }

// virtualConn has only the methods that the load and the bank call.
type virtualConn struct {
	net.Conn
	network  *virtualNetwork
	fd       int // negative once it is closed; the network's mutex guards it
	woken    chan struct{}
	deadline time.Time // only the reader touches it
}

func (c *virtualConn) wake() {
	select {
	case c.woken <- struct{}{}:
	default:
	}
}

func (c *virtualConn) Read(b []byte) (int, error)            { return socket.Reader(c).Read(b) }
func (c *virtualConn) Write(b []byte) (int, error)           { return socket.Writer(c).Write(b) }
func (c *virtualConn) SetReadDeadline(at time.Time) error    { c.deadline = at; return nil }
func (c *virtualConn) SetWriteDeadline(time.Time) error      { return nil }
func (c *virtualConn) SyscallConn() (syscall.RawConn, error) { return virtualCalls{c}, nil }

func (c *virtualConn) Close() error {
	defer c.wake()
	return virtualCalls{c}.Control(func(uintptr) {
		c.network.inputs.remove(c.fd)
		delete(c.network.conns, c.fd)
		syscall.Close(c.fd)
		c.fd = -1
	})
}

// virtualCalls is a virtualConn as a syscall.RawConn.
type virtualCalls struct{ conn *virtualConn }

func (v virtualCalls) Control(call func(fd uintptr)) error {
	v.conn.network.mu.Lock()
	defer v.conn.network.mu.Unlock()
	if v.conn.fd < 0 {
		return net.ErrClosed
	}
	call(uintptr(v.conn.fd))
	return nil
}

func (v virtualCalls) Read(try func(fd uintptr) (done bool)) error {
	var expired <-chan time.Time
	if !v.conn.deadline.IsZero() {
		expired = time.After(time.Until(v.conn.deadline))
	}
	for done := false; ; {
		if err := v.Control(func(fd uintptr) { done = try(fd) }); done || err != nil {
			return err
		}
		select {
		case <-v.conn.woken:
		case <-expired:
			return os.ErrDeadlineExceeded
		}
	}
}

func (v virtualCalls) Write(try func(fd uintptr) (done bool)) error {
	for done := false; ; time.Sleep(time.Millisecond) {
		if err := v.Control(func(fd uintptr) { done = try(fd) }); done || err != nil {
			return err
		}
	}
}
