package transport

import (
	"bytes"

	"holdout/internal/cluster"
	"holdout/internal/net/socket"
)

// burstBytes is the receive window that the lanes of a failover's backlog may have at once: a quarter of a second of the log at the peak.
const burstBytes = 4 << 20

// Window is the congestion window of a lane to a peer. It reports false unless the lane has a TCP connection.
func (n *Network) Window(to cluster.Process, lane Lane) (socket.Window, bool) {
	if p := n.peer(to); p != nil && p.out[lane].writer.Load() != nil {
		if conn := p.out[lane].current.Load(); conn != nil {
			return socket.WindowOf(conn.raw)
		}
	}
	return socket.Window{}, false
}

// Pad sends up to so many bytes that the peer discards, to open the lane's congestion window. It never blocks, and
// sends nothing that would wait in this process. The bytes are pulses, which every format has.
func (n *Network) Pad(to cluster.Process, lane Lane, size int) {
	if p := n.peer(to); p != nil {
		s := &p.out[lane]
		if w := s.writer.Load(); w != nil {
			w.pad(size)
			s.flush() // of what the kernel has not taken, and of frames that found the writer busy
		}
	}
}

func (w *frameWriter) pad(size int) {
	if w.outlet == nil || !w.mu.TryLock() {
		return
	}
	defer w.mu.Unlock()
	piece := bytes.Repeat(pulse(w.layout.Current().Format), min(size, bufferBytes)/headerBytes)
	for ; size >= headerBytes && !w.ended && w.outlet.Drained(); size -= len(piece) {
		w.out.Write(piece[:min(len(piece), size-size%headerBytes)])
		w.out.Flush()
	}
}
