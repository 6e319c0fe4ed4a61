package admission

import "time"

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
	return theirs / 2
}
