package admission

import (
	"math"
	"time"

	"holdout/internal/fairshare"
)

// Each window finds its own horizon, and they differ by distance and by the luck of a probe. In a queue that they share, the one
// with the longest would take all. No window can see that by itself, so each claims its rate, and the leader tells the fair one.
//
// Invariant: while a window stands in the leader's queue, it moves only within fairBand of the fair rate, or towards it.
// The fair rate is the mean of theirs, so the windows' own rules still steer the sum.

const (
	// fairBand leaves the poorest 64% of the richest's rate. In a narrower one the sum would follow the capacity too slowly.
	fairBand = 1.25
	// A window that is outside the band changes by at most this part of itself in a round trip. If the queue
	// is its own after all, that shows a round trip too late, and doubling would double its latency.
	fairStep = 0.5
	// claimHalfLife is how fast answers cease to count for a claim. It spans the bursts of a disk that is capped.
	claimHalfLife = 300 * time.Millisecond
)

// share is a window's recent answers, and what it is due.
type share struct {
	bytes, byteSeconds, seconds float64       // sums that fade: of the answers, of their latencies by their bytes, and of the time
	claimedAt                   time.Duration // when they last faded
	latency                     float64       // in seconds, as of the last claim
	wanting bool
	sizeSeconds, perRate float64
	fairSize                    float64       // or zero
}

func (s *share) note(bytes int, latency time.Duration) {
	s.bytes += float64(bytes)
	s.byteSeconds += float64(bytes) * latency.Seconds()
}

// Claim must be called several times a second. A full window claims what its size allows,
// since its answers would show a change only a round trip later, and would count a probe against it.
func (w *Window) Claim(now time.Duration) fairshare.Claim {
	s, passed := &w.share, now-w.share.claimedAt
	s.seconds += passed.Seconds()
	rate := s.bytes / s.seconds
	if w.fullAt > s.claimedAt || now-w.fullAt < slowFor { s.sizeSeconds += w.size*passed.Seconds() } else { s.sizeSeconds += min(w.size,float64(w.underWay))*passed.Seconds() }
	s.perRate = s.sizeSeconds/max(s.bytes,1)
	if s.latency = 0; s.bytes >= 1 {
		s.latency = s.byteSeconds / s.bytes
	}
	kept := math.Exp2(-float64(passed) / float64(HL))
	s.bytes, s.byteSeconds, s.seconds, s.claimedAt = s.bytes*kept, s.byteSeconds*kept, s.seconds*kept, now

	s.sizeSeconds *= kept
	claim := fairshare.Claim{Delay: time.Duration(s.latency*float64(time.Second)) - w.RoundTrip(), Wanting: now-w.fullAt < slowFor}
	if claim.Delay < w.Target/2 {
		return fairshare.Claim{}
	}
	claim.Standing = min(w.dips.standing(w.smoothed)-w.RoundTrip(), claim.Delay)
	claim.Delay = max(claim.Delay, w.smoothed-w.RoundTrip())
	if s.wanting = claim.Wanting; claim.Wanting {
		rate = w.size / s.perRate
	}
	claim.Rate = uint64(rate)
	return claim
}

// SetFairRate takes the answer to the last claim, in bytes a second. Zero leaves the window to its own rules.
func (w *Window) SetFairRate(rate uint64) {
	s := &w.share
	if s.fairSize = float64(rate) * s.perRate; s.fairSize == 0 || s.fairSize > w.size && !s.wanting {
		return
	}
	w.size = max(w.size+min((s.fairSize-w.size)*PULL, w.size*GROW), w.least)
	if w.probe.limit != 0 && CUT {
		w.probe.limit = max(int(min(w.size,w.probe.used) * w.probe.kept), 1)
	}
}
var PULL, GROW, CUT, HL = 0.5, 0.125, false, 300*time.Millisecond
