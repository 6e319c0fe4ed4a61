package bandwidth

import (
	"time"

	"holdout/internal/cluster"
	"holdout/internal/wire"
)

const (
	// firstBurst is more than a shaper lets pass unshaped, and a second of the thinnest link that a voter may have.
	firstBurst, largestBurst = 128 << 10, 2 << 20
	// burstLasts is how long a rate stands that padding has shown. A link can become thin at any time.
	burstLasts = time.Second
)

// burst tries a link for far more than its usual need.
type burst struct {
	mark    uint64 // that has the padding which is under way, or zero
	padding int
	sent    time.Duration
	carried limit // by the last padding
}

// Try gives the rate that the link to a peer has just been seen to carry, and whether that is a limit below what is wanted.
// While it is neither that nor as much as is wanted, each call keeps padding under way, so a later one knows more.
func (m *Meter) Try(peer cluster.Process, wanted uint64) (rate uint64, limited bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	l, now := m.linkTo(peer), m.clock.Monotonic()
	if limit := l.out.at(now); limit != 0 && limit < wanted { // a higher one proves nothing, since its first readings can err by half
		return limit, true
	}
	b := &l.burst
	if rate = b.carried.at(now); rate < wanted && b.mark == 0 {
		b.mark, b.sent = l.number+1, now
		b.padding = min(max(int(float64(rate)*longPadding.Seconds()), firstBurst), largestBurst)
		m.send(l, b.padding, now)
	}
	return rate, false
}

// observe errs on the low side, since the padding shares the link, and a connection starts slowly.
func (b *burst) observe(r *wire.LinkReport, roundTrip, now time.Duration) {
	arrived := r.Lanes[padded].Mark
	if b.mark == 0 || arrived < b.mark {
		return
	}
	if took := now - b.sent; arrived == b.mark {
		took = max(took-roundTrip, took/2, time.Millisecond)
		b.carried = limit{uint64(float64(b.padding) / took.Seconds()), now + burstLasts}
	}
	b.mark = 0
}
