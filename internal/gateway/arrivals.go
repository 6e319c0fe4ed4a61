package gateway

import (
	"context"
	"time"

	"holdout/internal/socket"
)

// A client that times out connects again, which costs as much as several commands, and with TLS as
// much as thirty. A gateway that spent its cores on that would answer the others too late as well,
// and they too would connect again: a storm that outlasts its cause.
//
// So established connections come first. Each of a relay's rounds serves all of those, and only a
// few new ones. A round that is late shows that the cores are short. More connections could
// then carry no more, so fewer still are let in.

const (
	arrivalsPerRound, handshakesPerRound = 32, 8
	// halveAfter is how much of a round's lateness halves them.
	halveAfter = 2 * time.Millisecond
	// The backlog is how many connections the kernel opens before they are accepted. Those beyond it are ignored, and
	// TCP tries again after a second. It is usually long, so that one host's burst of connections costs no other that second.
	// While clients time out it is short. In a longer queue, a client's first command would have
	// timed out by the time it was read, and this way even clients without a backoff of their own get one.
	usualBacklog, stormBacklog = 1 << 14, 511
)

// sizeBacklog returns when ctx ends.
func (s *Server) sizeBacklog(ctx context.Context) {
	ticker := time.NewTicker(timeoutPeriod)
	defer ticker.Stop()
	for was := 0; ; {
		backlog := usualBacklog
		s.shards.each(func(r *relay) {
			if r.now < r.timeouts.until {
				backlog = stormBacklog
			}
		})
		if backlog != was {
			socket.LimitBacklog(s.listener, backlog)
			was = backlog
		}
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
	}
}

// quota lets so many goroutines pass in each round.
type quota struct {
	places chan struct{}
	given  int // for this round
}

func newQuota(most int) *quota {
	q := &quota{places: make(chan struct{}, most)}
	q.renew(0)
	return q
}

func (q *quota) take(r *relay) {
	<-q.places
	r.wake()
}

// renew begins the next round, after one that was so late, and counts those that passed in that.
// It must come after the relay can be woken again.
func (q *quota) renew(late time.Duration) (passed int) {
	for passed = q.given; len(q.places) > 0; {
		select {
		case <-q.places:
			passed--
		default:
		}
	}
	q.given = max(cap(q.places)>>(late/halveAfter), 1)
	for range q.given {
		q.places <- struct{}{}
	}
	return passed
}
