// Package socket reads and writes non-blocking descriptors without telling Go's
// scheduler.
//
// An ordinary system call might block, so the runtime wakes its monitor thread,
// which then polls every 20 µs and hands the caller's processor to yet another
// thread. For a process that wakes to pass on one small message, that costs more
// than the message. These calls cannot block: waiting is left to the network
// poller, so deadlines and Close work as usual.
//
// For a process with thousands of busy connections, a Poller takes over the waiting too.
package socket

import (
	"io"
	"net"
	"os"
	"syscall"
	"time"
)

// maxCallBytes keeps a call short, since the collector cannot interrupt it.
const maxCallBytes = 256 << 10

// Reader reads from c, which must be known to the network poller, as every
// net.Conn is. One without a descriptor is returned as it is. The result is for
// one goroutine at a time.
func Reader(c io.Reader) io.Reader {
	if raw := descriptor(c); raw != nil {
		return reader{newCall(raw.Read, ReadNow, "read")}
	}
	return c
}

// Writer is like Reader.
func Writer(c io.Writer) io.Writer {
	if raw := descriptor(c); raw != nil {
		return writer{newCall(raw.Write, WriteNow, "write")}
	}
	return c
}

func descriptor(c any) syscall.RawConn {
	if conn, ok := c.(syscall.Conn); ok {
		if raw, err := conn.SyscallConn(); err == nil {
			return raw
		}
	}
	return nil
}

type reader struct{ *call }

func (r reader) Read(b []byte) (int, error) {
	if len(b) == 0 {
		return 0, nil
	}
	n, err := r.do(b)
	if n == 0 && err == nil {
		return 0, io.EOF
	}
	return n, err
}

type writer struct{ *call }

func (w writer) Write(b []byte) (written int, err error) {
	for n := 0; written < len(b) && err == nil; written += n {
		n, err = w.do(b[written:])
	}
	return written, err
}

// call is a read or a write. Its arguments and results live here, so that making
// it allocates nothing.
type call struct {
	poll func(attempt func(fd uintptr) (done bool)) error
	try  func(fd uintptr) bool // attempt, bound once
	move func(fd int, b []byte) (int, error)
	name string

	buffer []byte
	moved  int
	err    error
}

func newCall(poll func(func(uintptr) bool) error, move func(int, []byte) (int, error), name string) *call {
	c := &call{poll: poll, move: move, name: name}
	c.try = c.attempt
	return c
}

func (c *call) do(b []byte) (int, error) {
	c.buffer = b[:min(len(b), maxCallBytes)]
	err := c.poll(c.try)
	c.buffer = nil
	switch {
	case err != nil:
		return 0, err
	case c.err != nil:
		return 0, os.NewSyscallError(c.name, c.err)
	}
	return c.moved, nil
}

func (c *call) attempt(fd uintptr) (done bool) {
	for {
		c.moved, c.err = c.move(int(fd), c.buffer)
		if c.err != syscall.EINTR {
			return c.err != syscall.EAGAIN
		}
	}
}

// Suspender is a connection whose reader needs no goroutine while there is nothing to read.
// A Poller's are. Only that reader may call these.
type Suspender interface {
	// SetNonblocking has Read fail with syscall.EAGAIN instead of waiting. TLS passes that on, and can read again.
	SetNonblocking(bool)
	// Suspend follows such a failure. It has resume called once, by another goroutine, when Read may have something to say.
	Suspend(resume func())
}

// LimitBacklog bounds the connections that the kernel opens before they are accepted. It ignores
// further attempts, which TCP repeats after a second. A listener without a descriptor is left alone.
func LimitBacklog(l net.Listener, connections int) {
	if raw := descriptor(l); raw != nil {
		raw.Control(func(fd uintptr) { syscall.Listen(int(fd), connections) }) // on failure, the system's limit stands
	}
}

// Observable is a connection whose input can be known of without reading it. A Poller's are.
type Observable interface {
	// Observe has Poll call look when the input ends, and when input comes for which no reader waits.
	// Poll returns only after look has.
	Observe(look func())
	// Taken counts the bytes that have been read, and reports whether more may be there, or their end.
	// Only the reader may call it.
	Taken() (bytes uint64, more bool)
	// Input asks the kernel. It reports false if the connection is closed.
	Input() (Input, bool)
}

// Input is what the kernel knows of a connection, however late this process asks.
type Input struct {
	Bytes        uint64 // that have come, whether or not they have been read
	Ended, Reset bool
	// How long ago the last bytes came, the last packet that acknowledges anything did, and the last bytes left.
	// The packet that ends the input is one that acknowledges.
	SinceInput, SinceAck, SinceOutput time.Duration
}

// Hurrier is a connection whose writes can be kept from waiting for a while, also beneath TLS.
// So a goroutine that must not block can write a small reply itself, and need not wake another thread for that.
type Hurrier interface {
	// Hurry reports false if a write is under way, which may be waiting. Otherwise no write
	// waits until EndHurry, and the connection keeps whatever the kernel does not take.
	Hurry() bool
	// EndHurry reports whether the kernel has taken everything. If not, the caller must see to a Flush.
	EndHurry() (sent bool)
	// Flush waits until the kernel has taken what was kept.
	Flush() error
}

// HurrierOf returns nil unless conn, or the connection beneath its TLS, is a Hurrier.
func HurrierOf(conn net.Conn) Hurrier {
	if secured, ok := conn.(TLS); ok {
		conn = secured.raw.Conn
	}
	h, _ := conn.(Hurrier)
	return h
}
