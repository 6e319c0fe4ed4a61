package linkstat

import "time"

// windowMin is the least of the recent samples. Round trips use it rather than
// a mean, which would count the queues on a busy leader's links against it and
// chase leadership from site to site.
type windowMin struct {
	previous, current time.Duration
	ends              time.Duration
}

const (
	roundTripWindow = 2 * time.Second // ten probes, of which one is likely to meet no queue
	queueingSamples = 64              // a few seconds' worth
)

func (w *windowMin) add(sample, now time.Duration) {
	switch {
	case now >= w.ends+roundTripWindow || w.ends == 0:
		*w = windowMin{sample, sample, now + roundTripWindow}
	case now >= w.ends:
		*w = windowMin{w.current, sample, now + roundTripWindow}
	default:
		w.current = min(w.current, sample)
	}
}

func (w *windowMin) value() time.Duration { return min(w.previous, w.current) }

const (
	// LongestDelay is the longest that any timer waits. A longer delay was an outage, and would only slow the next failover.
	LongestDelay = 1200 * time.Millisecond
	// delayMemory is the least time for which a delay is remembered, and half of the most.
	delayMemory = 30 * time.Second
)

// WorstDelay is the longest of the recent samples that do not exceed LongestDelay.
type WorstDelay struct {
	previous, current time.Duration
	period            time.Duration // of current, in units of delayMemory
}

// Add takes in a sample.
func (w *WorstDelay) Add(sample, now time.Duration) {
	if w.age(now); sample <= LongestDelay {
		w.current = max(w.current, sample)
	}
}

// Value is zero if there is no recent sample.
func (w *WorstDelay) Value(now time.Duration) time.Duration {
	w.age(now)
	return max(w.previous, w.current)
}

func (w *WorstDelay) age(now time.Duration) {
	for ; w.period < now/delayMemory; w.period++ {
		w.previous, w.current = w.current, 0
	}
}

// SyncTimes is how long a host's last two syncs took. A single stall is over once it ends, but a slow disk is not.
type SyncTimes struct{ last, before, ended time.Duration }

// syncMemory is how long an idle disk keeps its reputation.
const syncMemory = 10 * time.Second

// Add takes in how long the oldest write of a sync waited. Its wait for the sync before does not count.
func (s *SyncTimes) Add(waited, now time.Duration) {
	*s = SyncTimes{min(waited, now-s.ended), s.last, now}
}

// Latency is how long a sync takes now, given how long the oldest unsynced write has been waiting.
// One slow sync counts for as long as the writes that queued behind it still wait.
func (s *SyncTimes) Latency(now, waiting time.Duration) time.Duration {
	if waiting == 0 && now-s.ended > syncMemory {
		return 0
	}
	return max(min(waiting, now-s.ended), min(s.last, max(s.before, waiting)))
}
