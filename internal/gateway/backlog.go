package gateway

import (
	"context"
	"net"
	"time"

	"holdout/internal/net/socket"
)

// The backlog is the connections that the kernel has opened and the gateway has not yet accepted. Their
// clients take them for usable, so if the queue stands, each first command times out before it is read.
// Attempts beyond its limit are ignored instead, and TCP repeats them after a second, which is a backoff
// even for clients that have none. So the limit is short in a storm, and otherwise
// long, so that one host's burst of connections costs no other that second.

const (
	usualBacklog, stormBacklog = 1 << 14, 511
	backlogEvery               = 100 * time.Millisecond
	// standingLooks in a row at more than stormBacklog tell a standing queue from a burst.
	standingLooks = 3
	// stormLooks outlast the second after which the ignored attempts come again.
	stormLooks = 15
)

// backlog chooses the limit.
type backlog struct {
	long      int // looks in a row at a long queue
	stormLeft int // in looks
}

func (b *backlog) limit(queued int, timingOut bool) int {
	if b.long++; queued <= stormBacklog {
		b.long = 0
	}
	if timingOut || b.long >= standingLooks || b.stormLeft > 0 && queued > stormBacklog/2 {
		b.stormLeft = stormLooks
	}
	if b.stormLeft == 0 {
		return usualBacklog
	}
	b.stormLeft--
	return stormBacklog
}

// limitBacklog returns when ctx ends.
func (s *Server) limitBacklog(ctx context.Context, listener net.Listener) {
	ticker := time.NewTicker(backlogEvery)
	defer ticker.Stop()
	for b := (backlog{}); ; {
		timingOut := false
		s.shards.each(func(r *relay) { timingOut = timingOut || r.timeouts.Frequent(r.now) })
		socket.LimitBacklog(listener, b.limit(socket.Backlog(listener), timingOut))
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
	}
}
