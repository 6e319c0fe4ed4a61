package socket

import (
	"errors"
	"net"
	"os"
	"sync"
	"syscall"
)

// maxUnsentBytes bounds what an Outlet keeps. Its owner drains it long before that, so only
// a peer that provokes replies from TLS, and reads none of them, can reach the limit.
const maxUnsentBytes = 4 * maxCallBytes

var errUnsent = errors.New("the peer takes nothing of what is written to it")

// Outlet is a writer to a socket that never waits. It keeps whatever the kernel does not take, until Drain.
// So a goroutine that must not block can write its own small message, and need not wake another to do that.
// It is safe for concurrent use.
type Outlet struct {
	raw syscall.RawConn

	mu     sync.Mutex
	unsent []byte
	err    error            // the first, which is final
	offer  func(fd uintptr) // offerUnsent, bound once so that Write allocates nothing
}

// NewOutlet returns the Outlet of a connection, or nil if that has no descriptor. Nothing else may be using conn.
func NewOutlet(conn net.Conn) *Outlet {
	raw := descriptor(conn)
	if raw == nil {
		return nil
	}
	o := &Outlet{raw: raw}
	o.offer = o.offerUnsent
	return o
}

// WriteThroughOutlet has c send its records through a new Outlet, and returns that. If there is
// no descriptor, it returns nil and changes nothing. Nothing else may be using c.
func (c TLS) WriteThroughOutlet() *Outlet {
	o := NewOutlet(c.raw.Conn)
	if o != nil {
		c.raw.out = o
	}
	return o
}

// Write takes all of b, or fails.
func (o *Outlet) Write(b []byte) (int, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	rest := b
	if len(o.unsent) == 0 && o.err == nil {
		o.unsent = b
		if err := o.raw.Control(o.offer); err != nil {
			o.err = err
		}
		rest, o.unsent = o.unsent, nil
	}
	if o.err == nil && len(o.unsent)+len(rest) > maxUnsentBytes {
		o.err = errUnsent
	}
	if o.err != nil {
		return 0, o.err
	}
	o.unsent = append(o.unsent, rest...)
	return len(b), nil
}

// Drained reports whether the kernel has taken all that was written.
func (o *Outlet) Drained() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return len(o.unsent) == 0 && o.err == nil
}

// Drain waits until the kernel has taken all that was written, or the connection has failed.
func (o *Outlet) Drain() (err error) {
	if o.Drained() {
		return nil
	}
	closed := o.raw.Write(func(fd uintptr) (done bool) {
		o.mu.Lock()
		defer o.mu.Unlock()
		o.offerUnsent(fd)
		err = o.err
		return len(o.unsent) == 0 || err != nil
	})
	return errors.Join(closed, err)
}

// offerUnsent writes until the socket is full. The caller holds mu.
func (o *Outlet) offerUnsent(fd uintptr) {
	for len(o.unsent) > 0 && o.err == nil {
		n, err := WriteNow(int(fd), o.unsent[:min(len(o.unsent), maxCallBytes)])
		if o.unsent = o.unsent[n:]; err == syscall.EAGAIN {
			return
		} else if err != nil && err != syscall.EINTR {
			o.err = os.NewSyscallError("write", err)
		}
	}
}
