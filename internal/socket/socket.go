// Package socket reads and writes non-blocking descriptors without telling Go's
// scheduler.
//
// An ordinary system call might block, so the runtime wakes its monitor thread,
// which then polls every 20 µs and hands the caller's processor to yet another
// thread. For a process that wakes to pass on one small message, that costs more
// than the message. These calls cannot block: waiting is left to the network
// poller, so deadlines and Close work as usual.
package socket

import (
	"io"
	"os"
	"syscall"
	"unsafe"
)

// maxCallBytes keeps a call short, since the collector cannot interrupt it.
const maxCallBytes = 256 << 10

// Reader reads from c, which must be known to the network poller, as every
// net.Conn is. One without a descriptor is returned as it is. The result is for
// one goroutine at a time.
func Reader(c io.Reader) io.Reader {
	if raw := descriptor(c); raw != nil {
		return reader{newCall(raw.Read, syscall.SYS_READ, "read")}
	}
	return c
}

// Writer is like Reader.
func Writer(c io.Writer) io.Writer {
	if raw := descriptor(c); raw != nil {
		return writer{newCall(raw.Write, syscall.SYS_WRITE, "write")}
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
	poll   func(attempt func(fd uintptr) (done bool)) error
	try    func(fd uintptr) bool // attempt, bound once
	number uintptr
	name   string

	buffer []byte
	moved  uintptr
	errno  syscall.Errno
}

func newCall(poll func(func(uintptr) bool) error, number uintptr, name string) *call {
	c := &call{poll: poll, number: number, name: name}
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
	case c.errno != 0:
		return 0, os.NewSyscallError(c.name, c.errno)
	}
	return int(c.moved), nil
}

func (c *call) attempt(fd uintptr) (done bool) {
	for {
		c.moved, _, c.errno = syscall.RawSyscall(c.number, fd, uintptr(unsafe.Pointer(&c.buffer[0])), uintptr(len(c.buffer)))
		if c.errno != syscall.EINTR {
			return c.errno != syscall.EAGAIN
		}
	}
}
