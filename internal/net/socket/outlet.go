package socket

import (
	"cmp"
	"errors"
	"io"
	"net"
	"os"
	"slices"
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

	gathered *[]byte // what has been written during a call of gather, or nil outside one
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

// WriteThroughOutlet has c send its records through a new Outlet. It returns that, and a writer to use in place of c, from one
// goroutine at a time. If there is no descriptor, it returns nil and c, and changes nothing. Nothing else may be using c.
func (c TLS) WriteThroughOutlet() (*Outlet, io.Writer) {
	o := NewOutlet(c.raw.Conn)
	if o == nil {
		return nil, c
	}
	c.raw.out = o
	return o, gatheringWriter{c, o}
}

const (
	// recordBytes is the most that TLS puts in one record. It writes each record by itself.
	recordBytes = 16 << 10
	// GatheredBytes is the most that goes out in one system call, and leaves room for the records' headers.
	GatheredBytes = maxCallBytes - recordBytes
)

// gatheringWriter gives the kernel many records at once. It then needs fewer system calls, and can make larger packets.
type gatheringWriter struct {
	records io.Writer
	outlet  *Outlet
}

func (w gatheringWriter) Write(b []byte) (written int, err error) {
	if len(b) <= recordBytes {
		return w.records.Write(b)
	}
	for some := range slices.Chunk(b, GatheredBytes) {
		if err := w.outlet.gather(w.records, some); err != nil {
			return written, err
		}
		written += len(some)
	}
	return written, nil
}

// gatherings is shared, so that a connection which is not writing takes no such memory.
var gatherings = sync.Pool{New: func() any { return new(make([]byte, 0, maxCallBytes)) }}

// gather writes b to a writer that leads to the outlet, and offers the kernel all that comes of it together.
func (o *Outlet) gather(above io.Writer, b []byte) error {
	gathered := gatherings.Get().(*[]byte)
	defer gatherings.Put(gathered)
	*gathered = (*gathered)[:0]
	o.mu.Lock()
	o.gathered = gathered
	o.mu.Unlock()

	_, err := above.Write(b)

	o.mu.Lock()
	defer o.mu.Unlock()
	o.gathered = nil
	return cmp.Or(err, o.writeOrKeep(*gathered))
}

// Write takes all of b, or fails.
func (o *Outlet) Write(b []byte) (int, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.gathered != nil && len(*o.gathered)+len(b) <= maxUnsentBytes {
		*o.gathered = append(*o.gathered, b...)
	} else if o.gathered != nil {
		o.err = cmp.Or(o.err, errUnsent)
	} else {
		o.err = o.writeOrKeep(b)
	}
	if o.err != nil {
		return 0, o.err
	}
	return len(b), nil
}

// writeOrKeep offers b to the kernel, unless earlier bytes wait, and keeps the rest. The caller holds mu.
func (o *Outlet) writeOrKeep(b []byte) error {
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
	if o.err == nil {
		o.unsent = append(o.unsent, rest...)
	}
	return o.err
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
