package transport

import (
	"context"
	"io"
	"net"
	"time"

	"holdout/internal/net/socket"
)

// A cut gives no reset, so each end of a connection sends pulses, and gives up on
// the other's silence. The sender's own pulses go between its frames: see pump.

// timePulses has all connections pulse together, so that an idle process wakes once for them all.
func (n *Network) timePulses() {
	ticker := time.NewTicker(n.timing.pulse)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			close(n.pulseDue.Swap(make(chan struct{})).(chan struct{}))
		case <-n.ctx.Done():
			return
		}
	}
}

func (n *Network) nextPulse() <-chan struct{} { return n.pulseDue.Load().(chan struct{}) }

// sendPulses is all that a receiver writes after its welcome.
func (n *Network) sendPulses(ctx context.Context, conn net.Conn) {
	w := socket.Writer(conn)
	for {
		select {
		case <-n.nextPulse():
			if _, err := w.Write(pulse(n.layout.Current().Format)); err != nil {
				return
			}
		case <-ctx.Done():
			return
		}
	}
}

// awaitSilence consumes the receiver's pulses until they stop.
func awaitSilence(r *impatientReader) {
	buf := make([]byte, 16*headerBytes)
	for {
		if _, err := r.Read(buf); err != nil {
			return
		}
	}
}

// impatientReader fails a read that gets no byte at all within its patience.
type impatientReader struct {
	conn          net.Conn
	from          io.Reader
	patience      time.Duration // for the next read
	laterPatience time.Duration
}

func (r *impatientReader) Read(b []byte) (int, error) {
	if err := r.conn.SetReadDeadline(time.Now().Add(r.patience)); err != nil {
		return 0, err
	}
	r.patience = r.laterPatience
	return r.from.Read(b)
}
