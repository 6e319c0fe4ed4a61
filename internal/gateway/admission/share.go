package admission

import ("math";"time")

// Each window finds its own horizon, and they can differ by the luck of a probe. In a queue that they share, the one with the
// longer horizon would then take all, and keep it. No window can see that by itself, so the leader tells each of the largest.
//
// Invariant: a window that is wanted grows to half of the largest, unless its answers are later than that one's.

// fairGrowth is the most that it grows for that reason in a round trip. If the queue is its own after all, that shows a round
// trip too late, and doubling would double its latency: see TestAWindowBehindAQueueOfItsOwnDoesNotFollowTheLargest.
const fairGrowth = 0.25

// Share is what a window may take of the cluster.
type Share struct {
	Bytes uint64        // its size
	Delay time.Duration // beyond its round trip, that its answers have or that it aims at
}

// Share is not lowered by a probe, since that cuts all windows alike.
func (w *Window) Share() Share {
	return Share{uint64(w.size), max(w.Horizon(), w.smoothed) - w.RoundTrip()}
}

// SetLargest tells of the largest window at any gateway.
func (w *Window) SetLargest(s Share) { w.largest = s }

// fairSize is what the window is due beside the largest, or zero. If its answers are clearly later than that one's,
// the queue is its own, as before a thin link, and growing would only lengthen it. Nor is a window followed that has no more
// than its start: it may be idle, or one of many small ones whose sizes jump about, which would pull each other up in turn.
func (w *Window) fairSize() float64 {
	theirs, delay := float64(w.largest.Bytes), w.dips.standing(w.smoothed)-w.RoundTrip()
	if wanted := w.fullAt == w.tickedAt; !wanted || theirs <= float64(w.Start) || delay > min(w.largest.Delay*5/4, mostInherent) {
		return 0
	}
	return theirs * FLOOR
}

var TOL, POW, LEASTF, HL, FLOOR, TRIM = 1.25, 2.0, 0.25, 500*time.Millisecond, 0.5, 1.25

type meter struct{ bytes, seconds float64; at time.Duration; rate float64; kept float64 }

func (w *Window) Claim(now time.Duration) (rate float64, wanting bool) {
	m := &w.meter
	m.seconds += (now-m.at).Seconds()
	m.rate = m.bytes/m.seconds
	kept := math.Exp2(-float64(now-m.at) / float64(HL))
	m.bytes, m.seconds, m.at = m.bytes*kept, m.seconds*kept, now
	return m.rate, now-w.fullAt < slowFor && w.dips.standing(w.smoothed)-w.RoundTrip() <= w.largest.Delay*5/4
}

func (w *Window) SetPoorest(rate float64) {
	m := &w.meter
	m.kept = 0
	if rate == 0 || !w.Slow() || m.rate <= rate*TOL { return }
	m.kept = max(math.Pow(rate*TOL/m.rate, POW), LEASTF)
	if w.fullAt != w.tickedAt { w.size = max(min(w.size, TRIM*max(float64(w.underWay), m.rate*w.smoothed.Seconds())), w.least) }
}
