package gateway

import "time"

// A client that times out connects again, which costs as much as several commands, and with TLS as
// much as thirty. A gateway that spent its cores on that would answer the others too late as well,
// and they too would connect again: a storm that outlasts its cause.
//
// So established connections come first. Each of a relay's rounds serves all of those, and only a
// few new ones. A round that is late shows that the cores are short. More connections could
// then carry no more, so fewer still are let in.

const (
	// The least keep a new client from waiting long at a gateway that is always short of cores, and cost it a few percent.
	mostArrivals, leastArrivals     = 32, 8
	mostHandshakes, leastHandshakes = 8, 1
	// halveAfter is how much of a round's lateness halves them.
	halveAfter = 2 * time.Millisecond
)

// quota lets so many goroutines pass in each round.
type quota struct {
	places chan struct{}
	least  int
	given  int // for this round
}

func newQuota(most, least int) *quota {
	q := &quota{places: make(chan struct{}, most), least: least}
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
	q.given = max(cap(q.places)>>(late/halveAfter), q.least)
	for range q.given {
		q.places <- struct{}{}
	}
	return passed
}
