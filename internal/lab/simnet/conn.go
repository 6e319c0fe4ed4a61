package simnet

import (
	"bytes"
	"io"
	"net"
	"os"
	"slices"
	"syscall"
	"time"
)

// pipe is one direction of a connection. The network's lock guards it.
//
// Invariant: while a reader waits, the timer is set for the first moment at which
// the read can return. So a message wakes its reader once, when it arrives.
type pipe struct {
	from, to *Host
	back     *pipe
	condition
	busyUntil time.Time // under a limit

	queue     []chunk
	finished  bool // the end of the stream has been queued
	abandoned bool // the reader has closed

	timer    *time.Timer
	waiting  bool
	deadline time.Time
}

// chunk is one write. One without data ends the stream, with err.
type chunk struct {
	arrives time.Time
	data    []byte
	err     error
}

func (p *pipe) open(back *pipe) {
	p.back, p.timer = back, time.NewTimer(time.Hour)
	p.timer.Stop()
	p.from.network.pipes[p] = struct{}{}
}

func (p *pipe) takeConditions() {
	p.condition = p.from.network.condition(p.from.name, p.to.name)
	p.cut = p.cut || p.from.paused || p.to.paused
}

func (p *pipe) trip() time.Duration { return p.from.network.delay(p.from.name, p.to.name) + p.extra }

// reconsider follows a change of conditions. What waited at a cut has its trip still to make.
func (p *pipe) reconsider() {
	was := p.condition
	if p.takeConditions(); was.cut && !p.cut || was.rate != 0 && p.rate == 0 {
		p.busyUntil = time.Time{}
		arrives := time.Now().Add(p.trip())
		for i := range p.queue {
			p.queue[i].arrives = arrives
		}
		if !p.deadline.IsZero() && p.deadline.Before(arrives) && len(p.queue) > 0 {
			p.deadline = arrives // only a paused reader is past its deadline, and it finds these bytes waiting
		}
	}
	p.arm()
}

func (p *pipe) push(c chunk) {
	if p.abandoned {
		return
	}
	leaves := time.Now()
	if p.rate != 0 {
		leaves = leaves.Add(max(0, time.Until(p.busyUntil)) + time.Duration(len(c.data))*time.Second/time.Duration(p.rate))
		p.busyUntil = leaves
	}
	if c.arrives = leaves.Add(p.trip()); p.resending != nil {
		c.arrives = c.arrives.Add(p.resending())
	}
	if p.queue = append(p.queue, c); len(p.queue) == 1 {
		p.arm()
	}
}

func (p *pipe) finish() {
	if !p.finished && !p.from.silent {
		p.finished = true
		p.push(chunk{err: io.EOF})
	}
}

func (p *pipe) reset() {
	p.queue, p.finished = nil, true
	p.push(chunk{err: syscall.ECONNRESET})
}

func (p *pipe) abandon() {
	p.abandoned, p.queue = true, nil
	delete(p.from.network.pipes, p)
	p.arm()
}

// due is when a read can return, or zero if that is not known yet.
func (p *pipe) due() time.Time {
	switch {
	case p.abandoned:
		return time.Now()
	case p.to.paused:
		return time.Time{}
	case len(p.queue) > 0 && !p.cut && (p.deadline.IsZero() || p.queue[0].arrives.Before(p.deadline)):
		return p.queue[0].arrives
	}
	return p.deadline
}

func (p *pipe) arm() {
	if !p.waiting {
		return
	}
	if due := p.due(); due.IsZero() {
		p.timer.Stop()
	} else {
		p.timer.Reset(time.Until(due))
	}
}

// take copies out all that has arrived, as far as it fits.
func (p *pipe) take(b []byte, now time.Time) (n int, err error) {
	for n < len(b) && len(p.queue) > 0 && !p.cut && !p.queue[0].arrives.After(now) {
		c := &p.queue[0]
		if c.err != nil {
			if n == 0 {
				err = c.err
			}
			break
		}
		copied := copy(b[n:], c.data)
		if n, c.data = n+copied, c.data[copied:]; len(c.data) == 0 {
			p.queue = p.queue[:copy(p.queue, p.queue[1:])]
		}
	}
	return n, err
}

// packetsPerSecond is how often some bytes arrive under a limit.
const packetsPerSecond = 20

// conn is one end of a connection. One goroutine at a time may read.
type conn struct{ in, out *pipe }

func (c *conn) lock()   { c.in.to.network.mu.Lock() }
func (c *conn) unlock() { c.in.to.network.mu.Unlock() }

func (c *conn) Read(b []byte) (int, error) {
	c.lock()
	defer c.unlock()
	for p := c.in; ; {
		now := time.Now()
		if p.abandoned {
			return 0, net.ErrClosed
		}
		if n, err := p.take(b, now); n > 0 || err != nil || len(b) == 0 {
			return n, err
		}
		if !p.to.paused && !p.deadline.IsZero() && !p.deadline.After(now) {
			return 0, os.ErrDeadlineExceeded
		}
		p.waiting = true
		p.arm()
		c.unlock()
		<-p.timer.C
		c.lock()
		p.waiting = false
	}
}

func (c *conn) Write(b []byte) (int, error) {
	c.lock()
	defer c.unlock()
	if c.out.finished || c.in.abandoned {
		return 0, syscall.EPIPE
	}
	size := max(1, len(b))
	if c.out.rate != 0 {
		size = c.out.rate / packetsPerSecond
	}
	for packet := range slices.Chunk(bytes.Clone(b), size) {
		c.out.push(chunk{data: packet})
	}
	return len(b), nil
}

func (c *conn) CloseWrite() error {
	c.lock()
	defer c.unlock()
	c.out.finish()
	return nil
}

func (c *conn) Close() error {
	c.lock()
	defer c.unlock()
	c.close()
	return nil
}

func (c *conn) close() {
	c.in.abandon()
	c.out.finish()
}

func (c *conn) SetReadDeadline(t time.Time) error {
	c.lock()
	defer c.unlock()
	c.in.deadline = t
	c.in.arm()
	return nil
}

func (c *conn) SetDeadline(t time.Time) error    { return c.SetReadDeadline(t) }
func (c *conn) SetWriteDeadline(time.Time) error { return nil }
func (c *conn) LocalAddr() net.Addr              { return address(c.in.to.name) }
func (c *conn) RemoteAddr() net.Addr             { return address(c.in.from.name) }
