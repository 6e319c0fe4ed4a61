package gateway

// A client that times out connects again, which costs as much as several commands, and with TLS as
// much as thirty. A gateway that spent its cores on that would answer the others too late as well,
// and they too would connect again: a storm that outlasts its cause.
//
// So established connections come first. Each of a relay's rounds serves all of those, and only a
// few new ones. When the cores are short, rounds get longer, and fewer connections are let in.

const (
	arrivalsPerRound, handshakesPerRound = 32, 4
	// backlog is how many connections the kernel opens before they are accepted. In a longer queue, a
	// client's first command would have timed out by the time it was read. Those beyond it are
	// ignored, and TCP tries again after a second, so even clients without a backoff of their own get one.
	backlog = 511
)

// quota lets so many goroutines pass in each round.
type quota chan struct{}

func (q quota) take(r *relay) {
	q <- struct{}{}
	r.wake()
}

// renew counts those that have passed. It must come after the relay can be woken again.
func (q quota) renew() (passed int) {
	passed = len(q)
	for range passed {
		<-q
	}
	return passed
}
