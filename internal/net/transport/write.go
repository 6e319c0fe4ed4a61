package transport

import (
	"bufio"
	"io"
	"net"
	"sync"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/format"
	"holdout/internal/net/socket"
)

// pieceBytes of a large frame are written at a time. An Outlet copies what the socket does not take, so this bounds that copy.
const pieceBytes = socket.GatheredBytes

// frameWriter moves frames from a queue to one connection.
//
// Waking a thread costs several times as much as writing a small frame. So the goroutine that sends a frame
// also writes it, if that needs no waiting. The lane's pump does the rest: large frames, and those that
// find the socket full or another goroutine writing. A connection without a descriptor has only its pump.
//
// Invariant: frames leave the queue only under mu, and are written before it is let go. That keeps them in order.
type frameWriter struct {
	queue  *queue
	layout *cluster.Live
	outlet *socket.Outlet // nil without a descriptor

	mu     sync.Mutex
	out    *bufio.Writer // it keeps its first error, so not every write needs checking
	ended  bool
	spoke  bool           // since the last pulse was due
	told   format.Version // in the last pulse before a frame
	header [headerBytes]byte
	batch  []queued
}

// newFrameWriter must be called before anything else uses conn.
func newFrameWriter(conn net.Conn, q *queue, layout *cluster.Live) *frameWriter {
	w, out := &frameWriter{queue: q, layout: layout}, io.Writer(conn)
	if encrypted, ok := conn.(*secured); ok {
		w.outlet, out = encrypted.WriteThroughOutlet()
	} else if w.outlet = socket.NewOutlet(conn); w.outlet != nil {
		out = w.outlet
	}
	w.out = bufio.NewWriterSize(out, bufferBytes)
	return w
}

// tryWrite writes the queued frames if they are small and need no waiting. It reports false if the pump has work left.
func (w *frameWriter) tryWrite() (done bool) {
	if w.outlet == nil || !w.mu.TryLock() {
		return false
	}
	defer w.mu.Unlock()
	if w.ended || !w.outlet.Drained() {
		return false
	}
	if w.batch, done = w.queue.takeAllIfSmall(w.batch[:0]); !done {
		return false
	}
	for _, q := range w.batch {
		w.beginFrame(q.frame)
		w.out.Write(q.frame)
	}
	clear(w.batch)
	return w.out.Flush() == nil && w.outlet.Drained()
}

// write returns once the queue is empty and the kernel has everything. If a pulse is due,
// it adds one, unless there has been a frame since the last: frames are signs of life too.
func (w *frameWriter) write(pulseDue bool) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if pulseDue && !w.spoke {
		w.out.Write(pulse(w.layout.Current().Format))
	}
	w.spoke = w.spoke && !pulseDue
	for w.batch = w.queue.take(w.batch[:0]); len(w.batch) > 0; w.batch = w.queue.take(w.batch[:0]) {
		for _, q := range w.batch {
			if err := w.writeInPieces(q.frame); err != nil {
				return err
			}
		}
		clear(w.batch)
	}
	if err := w.out.Flush(); err != nil {
		return err
	}
	return w.drain()
}

func (w *frameWriter) writeInPieces(frame []byte) error {
	w.beginFrame(frame)
	for {
		n, err := w.out.Write(frame[:min(len(frame), pieceBytes)])
		if err == nil {
			err = w.drain()
		}
		if frame = frame[n:]; err != nil || len(frame) == 0 {
			return err
		}
	}
}

// beginFrame writes a frame's header, after the active format if the peer has not been told that.
func (w *frameWriter) beginFrame(frame []byte) {
	if active := w.layout.Current().Format; active != w.told {
		w.told = active
		w.out.Write(pulse(active))
	}
	w.out.Write(appendHeaderOf(w.header[:0], frame))
	w.spoke = true
}

func (w *frameWriter) drain() error {
	if w.outlet == nil {
		return nil
	}
	return w.outlet.Drain()
}

// end leaves all later frames in the queue, for the next connection.
func (w *frameWriter) end() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.ended = true
}

// closeWrite ends the connection's output after all that was written.
func (w *frameWriter) closeWrite(conn *secured) error {
	w.end()
	if err := conn.CloseWrite(); err != nil {
		return err
	}
	if err := conn.SetWriteDeadline(time.Time{}); err != nil { // TLS has set one that is past
		return err
	}
	return w.drain()
}
