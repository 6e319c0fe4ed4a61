package socket

import (
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// polled is a TCP connection of a Poller.
type polled struct {
	poller        *Poller
	local, remote net.Addr
	in, out       waiter
	drained       bool                   // the last read emptied the socket, so the next begins by waiting
	ended         atomic.Bool            // the peer has closed or reset it, which no further event will repeat
	taken         uint64                 // bytes read
	look          atomic.Pointer[func()] // see Observe

	mutex sync.RWMutex // held for each system call, so that none meets a number that has been reused
	fd    int          // negative once closed

	// out.turn guards these. See Hurrier.
	hurried bool
	unsent  []byte
	broken  error // some bytes that a write has taken will never be sent
}

func (c *polled) notify(events uint32, r *round) {
	ended := events&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0
	if ended {
		c.ended.Store(true)
	}
	if look := c.look.Load(); look != nil && (ended || events&unix.EPOLLIN != 0 && !c.in.parked()) {
		r.looks = append(r.looks, *look)
	}
	if events&^unix.EPOLLOUT != 0 {
		c.in.wake(r)
	}
	if events&^unix.EPOLLIN != 0 {
		c.out.wake(r)
	}
}

func (c *polled) Read(b []byte) (int, error) {
	if len(b) == 0 {
		return 0, nil
	}
	c.in.turn.Lock()
	defer c.in.turn.Unlock()
	if c.drained && !c.ended.Load() && !c.in.expired.Load() && !c.in.wait() {
		return 0, unix.EAGAIN
	}
	b = b[:min(len(b), maxCallBytes)]
	n, err := c.call(&c.in, ReadNow, "read", b)
	c.taken += uint64(n)
	if c.drained = 0 < n && n < len(b) || err == unix.EAGAIN; n == 0 && err == nil {
		err = io.EOF
	}
	return n, err
}

func (c *polled) SetNonblocking(on bool) { c.in.nonblocking = on }

func (c *polled) Suspend(resume func()) { c.in.suspend(resume) }

func (c *polled) Observe(look func()) { c.look.Store(&look) }

func (c *polled) Taken() (bytes uint64, more bool) { return c.taken, !c.drained || c.ended.Load() }

func (c *polled) Input() (Input, bool) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	info, err := unix.GetsockoptTCPInfo(c.fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return Input{}, false
	}
	ago := func(milliseconds uint32) time.Duration { return time.Duration(milliseconds) * time.Millisecond }
	in := Input{
		Bytes: info.Bytes_received, Ended: info.State == unix.BPF_TCP_CLOSE_WAIT, Reset: info.State == unix.BPF_TCP_CLOSE,
		SinceInput: ago(info.Last_data_recv), SinceAck: ago(info.Last_ack_recv), SinceOutput: ago(info.Last_data_sent),
	}
	if in.Ended && in.Bytes > 0 {
		in.Bytes-- // TCP counts the end as a byte
	}
	return in, true
}

func (c *polled) Write(b []byte) (written int, err error) {
	c.out.turn.Lock()
	defer c.out.turn.Unlock()
	if c.hurried {
		return c.writeOrKeep(b)
	}
	unsent := c.unsent
	c.unsent = nil
	if _, err := c.writeAll(unsent); err != nil {
		c.broken = err // or a later write would follow a gap
	}
	return c.writeAll(b)
}

func (c *polled) writeAll(b []byte) (written int, err error) {
	err = c.broken
	for n := 0; written < len(b) && err == nil; written += n {
		n, err = c.call(&c.out, WriteNow, "write", b[written:min(len(b), written+maxCallBytes)])
	}
	return written, err
}

// writeOrKeep keeps what the kernel does not take at once. If that is for an error, Flush meets one too.
func (c *polled) writeOrKeep(b []byte) (int, error) {
	if len(c.unsent)+len(b) > maxCallBytes {
		c.broken = errUnsent
	}
	if c.broken != nil {
		return 0, c.broken
	}
	if c.out.expired.Load() {
		return 0, os.ErrDeadlineExceeded
	}
	taken := 0
	if len(c.unsent) == 0 && len(b) > 0 {
		c.mutex.RLock()
		taken, _ = WriteNow(c.fd, b)
		c.mutex.RUnlock()
	}
	c.unsent = append(c.unsent, b[taken:]...)
	return len(b), nil
}

func (c *polled) Hurry() bool {
	if !c.out.turn.TryLock() {
		return false
	}
	defer c.out.turn.Unlock()
	c.hurried = true
	return true
}

func (c *polled) EndHurry() (sent bool) {
	c.out.turn.Lock() // whoever has it is not waiting
	defer c.out.turn.Unlock()
	c.hurried = false
	return len(c.unsent) == 0
}

func (c *polled) Flush() error {
	_, err := c.Write(nil)
	return err
}

// call waits until the socket gives or takes some bytes.
func (c *polled) call(w *waiter, move func(int, []byte) (int, error), name string, b []byte) (int, error) {
	for !w.expired.Load() {
		c.mutex.RLock()
		n, err := move(c.fd, b)
		c.mutex.RUnlock()
		switch err {
		case nil:
			return n, nil
		case unix.EBADF:
			return 0, net.ErrClosed
		case unix.EAGAIN:
			if !w.wait() {
				return 0, err
			}
		default:
			return 0, os.NewSyscallError(name, err)
		}
	}
	return 0, os.ErrDeadlineExceeded
}

func (c *polled) Close() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.fd < 0 {
		return net.ErrClosed
	}
	c.poller.forget(c)
	err := unix.Close(c.fd)
	c.fd = -1
	c.ended.Store(true)
	c.in.wake(nil)
	c.out.wake(nil)
	return err
}

// CloseWrite tells the peer that nothing more will come.
func (c *polled) CloseWrite() error {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return unix.Shutdown(c.fd, unix.SHUT_WR)
}

// SetLinger is as for a net.TCPConn.
func (c *polled) SetLinger(seconds int) error {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	var linger unix.Linger
	if seconds >= 0 {
		linger = unix.Linger{Onoff: 1, Linger: int32(seconds)}
	}
	return unix.SetsockoptLinger(c.fd, unix.SOL_SOCKET, unix.SO_LINGER, &linger)
}

// Undelivered reports whether the peer's machine has yet to acknowledge some bytes.
func (c *polled) Undelivered() bool {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	bytes, _ := unix.IoctlGetInt(c.fd, unix.SIOCOUTQ)
	return bytes > 0
}

func (c *polled) LocalAddr() net.Addr  { return c.local }
func (c *polled) RemoteAddr() net.Addr { return c.remote }

func (c *polled) SetReadDeadline(t time.Time) error  { c.in.setDeadline(t); return nil }
func (c *polled) SetWriteDeadline(t time.Time) error { c.out.setDeadline(t); return nil }

func (c *polled) SetDeadline(t time.Time) error {
	c.in.setDeadline(t)
	c.out.setDeadline(t)
	return nil
}
