package gateway

import "time"

// Copies between stores give way to payments. Only a gateway sees a write's whole wait, whatever it was spent on, so it decides what is late.
const (
	// lateAfter is over the round trip. It is more than a flush or a slow sync adds, and an eighth of the time after which a card is declined.
	lateAfter = 250 * time.Millisecond
	// Writes are late once one in so many is, and at least so many. So one costly command, or one client's burst, slows no copy.
	lateOneIn, leastLateWrites = 4, 10
)

// lateness counts the writes that have been answered since the last greeting.
type lateness struct {
	roundTrip time.Duration // as of that greeting
	late, all uint64
}

func (l *lateness) observe(wait time.Duration, writes uint64) {
	if l.all += writes; wait > l.roundTrip+lateAfter {
		l.late += writes
	}
}

func (l lateness) isTooMuch() bool { return l.late >= leastLateWrites && l.late*lateOneIn >= l.all }

// writesAreLate is of those that were answered since the last call.
func (s *shards) writesAreLate() bool {
	var sum lateness
	s.each(func(sh *shard) {
		sum.late, sum.all = sum.late+sh.lateness.late, sum.all+sh.lateness.all
		sh.lateness = lateness{roundTrip: sh.gates.writes.window.RoundTrip()}
	})
	return sum.isTooMuch()
}
