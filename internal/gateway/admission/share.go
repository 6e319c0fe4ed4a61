package admission

import (
	"math"
	"time"

	"holdout/internal/fairshare"
)

// Each window finds its own horizon, and they differ by distance and by the luck of a probe. In a queue that they share, the one with
// the longest would take all. No window can see that by itself, so each states a claim, and the leader answers with the fair share.
//
// Invariant: a window that stands in the leader's queue moves only within a band round its share, or towards that band.
// The share is the mean of all such windows, so their own rules still steer the sum.

const (
	// The band is in parts of the share. It reaches further up than down, since a cut takes effect sooner than growth.
	leastOfShare, mostOfShare = 0.95, 1.15
	// fairStep is the most that a window moves towards the band in a round trip. If the queue is its own after all, that shows
	// a round trip too late, and doubling would double its latency: see TestAWindowBehindAQueueOfItsOwnDoesNotFollowTheLargest.
	fairStep = 0.25
	// claimHalfLife is how fast answers cease to count for a claim. It spans the bursts of a disk that is capped.
	claimHalfLife = 300 * time.Millisecond
)

// share is a window's recent answers, and what it is due.
type share struct {
	bytes, byteSeconds, seconds float64       // sums that fade: of the answers, of their latencies by their bytes, and of the time
	claimedAt                   time.Duration // when they last faded
	peak, lastPeak, peakSince   time.Duration // the longest latency of this dipPeriod and the last
	claim                       fairshare.Claim
	due                         fairshare.Share
}

func (s *share) note(bytes int, latency time.Duration) {
	s.bytes, s.byteSeconds, s.peak = s.bytes+float64(bytes), s.byteSeconds+float64(bytes)*latency.Seconds(), max(s.peak, latency)
}

func (s *share) fade(now time.Duration) {
	passed := now - s.claimedAt
	kept := math.Exp2(-float64(passed) / float64(claimHalfLife))
	s.bytes, s.byteSeconds, s.seconds, s.claimedAt = s.bytes*kept, s.byteSeconds*kept, (s.seconds+passed.Seconds())*kept, now
	if now-s.peakSince >= dipPeriod {
		s.peak, s.lastPeak, s.peakSince = 0, s.peak, now
	}
}

// Claim must be called several times a second. A full window claims its size, which a probe does not lower, since that cuts all alike.
func (w *Window) Claim(now time.Duration) fairshare.Claim {
	s := &w.share
	s.fade(now)
	s.claim = fairshare.Claim{}
	delay := time.Duration(s.byteSeconds/max(s.bytes, 1)*float64(time.Second)) - w.RoundTrip()
	if delay < w.Target/2 {
		return s.claim
	}
	bytes, wanting := w.size, now-w.fullAt < slowFor && !w.hasOwnQueue()
	if !wanting { // by Little's law, the second is the mean of what it has had under way
		bytes = min(bytes, max(float64(w.underWay), s.byteSeconds/max(s.seconds, time.Millisecond.Seconds())))
	}
	s.claim = fairshare.Claim{Bytes: uint64(bytes), RoundTrip: w.RoundTrip(), Delay: delay, Peak: max(s.peak, s.lastPeak) - w.RoundTrip(), Wanting: wanting}
	return s.claim
}

// SetShare takes the answer to the claims. A window that has room to spare loses what is beyond the band at once.
func (w *Window) SetShare(due fairshare.Share) {
	if w.share.due = due; w.fairSize() != 0 && !w.share.claim.Wanting {
		w.size = max(min(w.size, max(w.fairSize()*mostOfShare, float64(w.underWay))), w.least)
	}
}

// fairSize is zero unless the window has a claim, and some other has too.
func (w *Window) fairSize() float64 {
	if w.share.claim.Bytes == 0 {
		return 0
	}
	return w.share.due.Bytes(w.RoundTrip())
}

func (w *Window) standingDelay() time.Duration { return w.dips.standing(w.smoothed) - w.RoundTrip() }

// hasOwnQueue reports that even its quicker answers are later than the slowest of the largest window, as they are behind a thin link.
// Growing would only lengthen that queue, so the others must not make room for it either.
func (w *Window) hasOwnQueue() bool {
	return w.share.due.Peak != 0 && w.standingDelay() > max(w.share.due.Peak, w.Target)*5/4
}

// withinShare bounds a change of the window. The band holds none up in a queue that is longer
// than any horizon: the answers then come so seldom that all must shrink at each of them.
func (w *Window) withinShare(change float64) float64 {
	fair := w.fairSize() / w.size
	if fair == 0 {
		return change
	}
	if w.share.claim.Wanting && !w.hasOwnQueue() && w.standingDelay() <= mostInherent {
		change = max(change, min(fair*leastOfShare-1, fairStep))
	}
	return min(change, max(fair*mostOfShare-1, -fairStep))
}
