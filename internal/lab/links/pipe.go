package links

import (
	"context"
	"io"
	"net"
	"sync"
	"time"

	"holdout/internal/net/socket"
	"holdout/internal/sched"
)

const (
	blockBytes = 128 << 10
	// windowBlocks bounds the bytes in flight in one pipe, as TCP's window does:
	// 32 MiB, enough for about 1 GB/s over the demo's longest link.
	windowBlocks = 256
	// windowPieces bounds the number of reads in flight. Beyond it, bytes wait in
	// the socket and are read together.
	windowPieces = 2048
	// maxWriteBytes bounds what can still be on its way out when a cut begins.
	maxWriteBytes = 1 << 20
)

// block is the memory behind consecutive pieces.
type block [blockBytes]byte

var blocks = sync.Pool{New: func() any { return new(block) }}

// piece is something in flight: bytes, the end of a block or the end of the stream.
// It has no pointer, or the collector would scan the queues of hundreds of pipes,
// on the few threads that all links share.
type piece struct {
	sent  time.Duration // since epoch
	bytes int32         // the next so many of its block
	spent bool          // no later piece uses that block
	last  bool
}

var epoch = time.Now()

// pipe carries one direction of one connection along a wire.
type pipe struct {
	wire     *wire
	inFlight chan piece
	window   chan struct{} // holds a token for each block in use
	begun    chan *block   // those of them that deliver has not come to
	finished chan struct{} // closed once deliver has returned

	current *block // deliver's own
	written int    // of current
}

func newPipe(w *wire) *pipe {
	return &pipe{
		wire:     w,
		inFlight: make(chan piece, windowPieces),
		window:   make(chan struct{}, windowBlocks),
		begun:    make(chan *block, windowBlocks),
		finished: make(chan struct{}),
	}
}

// collect puts what src sends on the wire, and then the end of the stream.
func (p *pipe) collect(ctx context.Context, src io.Reader) {
	for {
		select {
		case p.window <- struct{}{}:
		case <-ctx.Done():
			return
		}
		b := blocks.Get().(*block)
		p.begun <- b
		err := p.fill(ctx, b[:], src)
		if p.put(ctx, piece{spent: true, last: err != nil}) != nil || err != nil {
			return
		}
	}
}

// fill reads until free is used up, sending each read on at once.
func (p *pipe) fill(ctx context.Context, free []byte, src io.Reader) error {
	for len(free) > 0 {
		unsent, readErr := src.Read(free)
		for unsent > 0 {
			n, err := p.wire.admit(ctx, unsent)
			if err != nil {
				return err
			}
			if err := p.put(ctx, piece{bytes: int32(n)}); err != nil {
				return err
			}
			free, unsent = free[n:], unsent-n
		}
		if readErr != nil {
			return readErr
		}
	}
	return nil
}

func (p *pipe) put(ctx context.Context, next piece) error {
	next.sent = time.Since(epoch)
	select {
	case p.inFlight <- next:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// deliver writes pieces to dst as they arrive. It returns nil once it has passed
// on the end of the stream.
func (p *pipe) deliver(ctx context.Context, dst *net.TCPConn) error {
	defer close(p.finished)
	var a sched.Alarm
	defer a.Close()
	var pending []piece
	out := socket.Writer(dst)
	for {
		if len(pending) == 0 {
			select {
			case next := <-p.inFlight:
				pending = append(pending, next)
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		arrived, err := p.wire.awaitArrival(ctx, &a, epoch.Add(pending[0].sent))
		if err != nil {
			return err
		}
		var due int
		pending, due = p.gather(pending, arrived.Sub(epoch))
		if err := p.write(out, pending[:due]); err != nil {
			return err
		}
		if pending[due-1].last {
			return dst.CloseWrite()
		}
		pending = append(pending[:0], pending[due:]...)
	}
}

// gather extends pending, one piece that has arrived, with all that can share its
// write, and counts those. The first piece that cannot is left at the end.
func (p *pipe) gather(pending []piece, arrived time.Duration) ([]piece, int) {
	for size := 0; size < maxWriteBytes && len(p.inFlight) > 0; {
		next := <-p.inFlight
		pending = append(pending, next)
		if next.sent > arrived {
			return pending, len(pending) - 1
		}
		size += int(next.bytes)
	}
	return pending, len(pending)
}

// write joins the pieces of each block, which lie end to end.
func (p *pipe) write(dst io.Writer, pieces []piece) error {
	joined := 0
	for n, each := range pieces {
		if joined += int(each.bytes); !each.spent && n < len(pieces)-1 {
			continue
		}
		if p.current == nil {
			p.current, p.written = <-p.begun, 0
		}
		if _, err := dst.Write(p.current[p.written:][:joined]); err != nil {
			return err
		}
		if p.written, joined = p.written+joined, 0; each.spent {
			blocks.Put(p.current)
			p.current = nil
			<-p.window
		}
	}
	return nil
}
