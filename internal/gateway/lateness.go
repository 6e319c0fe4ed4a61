package gateway

import (
	"slices"
	"time"

	"holdout/internal/api/histogram"
)

// Copies between stores give way to payments. Only a gateway sees a write's whole wait, whatever it was spent on, so it decides what is late.
const (
	// lateAfter is over the round trip. It is more than a flush or a slow sync adds, and a tenth of the time after which a card is declined.
	lateAfter = 200 * time.Millisecond
	// Writes are late once one in so many is, and at least so many. So one costly command, or one client's burst, slows no copy.
	lateOneIn, leastLateWrites = 4, 10
)

// lateness counts the writes that have been answered between two greetings.
type lateness struct{ late, all uint64 }

// add takes a shard's waits as they are now, and as they were at the last greeting.
func (l *lateness) add(now, before histogram.Waits, roundTrip time.Duration) {
	firstLate, _ := slices.BinarySearch(histogram.Bounds[:], roundTrip+lateAfter+1)
	for i := range now.Buckets {
		count := now.Buckets[i] - before.Buckets[i]
		if l.all += count; i >= firstLate { // the first of these has some that are a little sooner
			l.late += count
		}
	}
}

func (l lateness) isTooMuch() bool { return l.late >= leastLateWrites && l.late*lateOneIn >= l.all }

// writesAreLate is of those that were answered since the last call.
func (s *shards) writesAreLate() bool {
	var l lateness
	s.each(func(sh *shard) {
		waits := sh.writeLatency.waits()
		l.add(waits, sh.writeLatency.greeted, sh.gates.writes.window.RoundTrip())
		sh.writeLatency.greeted = waits
	})
	return l.isTooMuch()
}
