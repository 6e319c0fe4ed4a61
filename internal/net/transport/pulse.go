package transport

import (
	"context"
	"io"
	"net"
	"time"

	"holdout/internal/net/socket"
	"holdout/internal/sched"
)

// A cut gives no reset, so each end of a connection sends pulses, and gives up on
// the other's silence. The sender's own pulses go between its frames: see pump.

// timePulses has all connections pulse together, so that an idle process wakes once for them all.
func (n *Network) timePulses() {
	ticker := sched.NewTicker(n.timing.pulse)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			close(n.pulseDue.Swap(make(chan struct{})).(chan struct{}))
			n.restartBBR()
		case <-n.ctx.Done():
			return
		}
	}
}

// pulsesPerRestart is 4 s, which leaves six for further tries before BBR would begin its probe.
const pulsesPerRestart = 10

// restartBBR follows each pulse, and keeps BBR from pausing the connections that have no backlog: see socket.RestartBBR.
func (n *Network) restartBBR() {
	for _, p := range *n.peers.Load() {
		for lane := range p.out {
			if to := p.out[lane].current.Load(); to != nil && to.pulses.Add(1) >= pulsesPerRestart && socket.RestartBBR(to.raw) {
				to.pulses.Store(0)
			}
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

// impatientReader fails a read that gets no byte at all within its timeout, or up to an eighth less.
//
// A deadline that is put off still wakes the process at its old time. So deadlines are rounded
// down to a grid, on which those of all connections share their wake-ups, and most reads change none.
type impatientReader struct {
	conn         net.Conn
	from         io.Reader
	timeout      time.Duration // for the next read
	laterTimeout time.Duration
	deadline     time.Time // as last set
}

func (r *impatientReader) Read(b []byte) (int, error) {
	latest, step := time.Now().Add(r.timeout), r.timeout/8
	if r.deadline.After(latest) || latest.Sub(r.deadline) > step {
		r.deadline = latest.Add(-time.Duration(uint64(latest.UnixNano()) % uint64(step))) // unlike Truncate, this keeps the monotonic reading
		if err := r.conn.SetReadDeadline(r.deadline); err != nil {
			return 0, err
		}
	}
	r.timeout = r.laterTimeout
	return r.from.Read(b)
}
