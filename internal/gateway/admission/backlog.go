package admission

import "time"

// The backlog is the connections that the kernel has opened and the gateway has not yet accepted. Their
// clients take them for usable, so if the queue stands, each first command times out before it is read.
// Attempts beyond its limit are ignored instead, and TCP repeats them after a second, which is a backoff
// even for clients that have none. So the limit is short in a storm, and otherwise
// long, so that one host's burst of connections costs no other that second.

const (
	usualBacklog, stormBacklog = 1 << 14, 511
	BacklogEvery               = 100 * time.Millisecond
	// standingLooks in a row at more than stormBacklog tell a standing queue from a burst.
	standingLooks = 3
	// stormLooks outlast the second after which the ignored attempts come again.
	stormLooks = 15
)

// AcceptBacklog chooses the limit.
type AcceptBacklog struct {
	long      int // looks in a row at a long queue
	stormLeft int // in looks
}

func (b *AcceptBacklog) Limit(queued int, timingOut bool) int {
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
