package warmup

import (
	"time"

	"holdout/internal/cluster"
	"holdout/internal/net/transport"
)

const (
	// flightTrips is the size of the largest flight of padding, in round trips of a path's traffic. It leaves a window of twice that.
	flightTrips = 1.5
	// refreshEvery is less than TCP's shortest timeout, after which Linux halves a window that is not used.
	refreshEvery = 180 * time.Millisecond
	// mostQueueing exceeds what a delayed acknowledgement adds to a round trip. A longer queue would hold up the votes.
	mostQueueing = 50 * time.Millisecond
	// inUse is the bytes of frames which show that a path has traffic of its own.
	inUse = 4 << 10
)

// path is one lane to one peer, whose window is being opened.
type path struct {
	to     cluster.Process
	lane   transport.Lane
	rate   float64 // the bytes a second that it may have to carry
	sent   uint64  // bytes of frames, when the warm-up began
	padded time.Duration
}

func newPath(net Network, to cluster.Process, lane transport.Lane, rate float64, now time.Duration) *path {
	return &path{to: to, lane: lane, rate: rate, sent: net.Usage(to, lane).Sent, padded: now}
}

// pad fills the window while it is too small, but never overfills it, so that no padding waits in front of a frame.
// A path with a short round trip needs none, and so neither does one that ends at a proxy nearby.
func (p *path) pad(net Network, now time.Duration) {
	w, ok := net.Window(p.to, p.lane)
	if !ok || !w.Grows || w.Queueing > mostQueueing || net.Usage(p.to, p.lane).Sent-p.sent > inUse {
		return
	}
	flight := int(p.rate * w.RoundTrip.Seconds() * flightTrips)
	if w.Size > flight && now-p.padded < refreshEvery {
		return
	}
	if room := min(w.Size, flight) - w.Used; room > 0 {
		net.Pad(p.to, p.lane, room)
		p.padded = now
	}
}
