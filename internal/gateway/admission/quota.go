package admission

import "time"

// A client that times out connects again, which costs as much as several commands, and with TLS as
// much as thirty. A gateway that spent its cores on that would answer the others too late as well,
// and they too would connect again: a storm that outlasts its cause.
//
// So established connections come first. Each of a shard's rounds serves all of those, and only a
// few new ones. A round that is late shows that the cores are short. More connections could
// then carry no more, so fewer still are let in.

const (
	// HalveAfter is how much of a round's lateness halves them.
	HalveAfter = 2 * time.Millisecond
)

// Quota lets so many goroutines pass in each round.
type Quota struct {
	places chan struct{}
	least  int
	given  int // for this round
}

func NewQuota(most, least int) *Quota {
	q := &Quota{places: make(chan struct{}, most), least: least}
	q.Renew(0)
	return q
}

// Take returns once the caller may pass. Somebody must then be woken to renew the quota.
func (q *Quota) Take() { <-q.places }

// Renew begins the next round, after one that was so late, and counts those that passed in that.
// It must come after the shard can be woken again.
func (q *Quota) Renew(late time.Duration) (passed int) {
	for passed = q.given; len(q.places) > 0; {
		select {
		case <-q.places:
			passed--
		default:
		}
	}
	q.given = max(cap(q.places)>>(late/HalveAfter), q.least)
	for range q.given {
		q.places <- struct{}{}
	}
	return passed
}
