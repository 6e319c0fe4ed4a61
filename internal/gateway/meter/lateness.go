package meter

import "time"

// Copies between stores give way to payments. Only a gateway sees a write's whole wait, whatever it was spent on, so it decides what is late.
const (
	// lateAfter is over the round trip. It is more than a flush or a slow sync adds, and an eighth of the time after which a card is declined.
	lateAfter = 250 * time.Millisecond
	// Writes are late once one in so many is, and at least so many. So one costly command, or one client's burst, slows no copy.
	lateOneIn, leastLateWrites = 4, 10
)

// Lateness counts the writes that have been answered since the last greeting.
type Lateness struct {
	RoundTrip time.Duration // as of that greeting
	late, all uint64
	heldBack  bool
}

// Observe counts so many writes that have waited equally long.
func (l *Lateness) Observe(wait time.Duration, writes uint64) {
	if l.all += writes; wait > l.RoundTrip+lateAfter {
		l.late += writes
	}
}

// NoteHeldBack is for a payment with more behind it than can be taken, while the round trip counts a slow disk's syncs.
// Those are excused only while they cost no rate. The wait of the others may not show, since it can begin at their client.
func (l *Lateness) NoteHeldBack() { l.heldBack = true }

// Add takes in another shard's counts.
func (l *Lateness) Add(other Lateness) {
	l.late, l.all, l.heldBack = l.late+other.late, l.all+other.all, l.heldBack || other.heldBack
}

// IsTooMuch reports whether writes count as late.
func (l Lateness) IsTooMuch() bool {
	return l.heldBack || l.late >= leastLateWrites && l.late*lateOneIn >= l.all
}
