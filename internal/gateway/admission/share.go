package admission

import (
	"math"
	"time"

	"holdout/internal/fairshare"
)

var HL, STEP, OWN, SHT, EVERY, FAIRP = 300*time.Millisecond, 0.25, false, false, true, false

type share struct {
	bytes, byteSeconds, seconds float64
	claimedAt                   time.Duration
	latency                     time.Duration
	fairSize                    float64
	wanting bool
	peak, lastPeak, peakAt time.Duration
	fairshare.Share
}

func (s *share) note(bytes int, latency time.Duration) {
	s.bytes += float64(bytes)
	s.peak = max(s.peak, latency)
	s.byteSeconds += float64(bytes) * latency.Seconds()
}

func (w *Window) Claim(now time.Duration) fairshare.Claim {
	s, passed := &w.share, now-w.share.claimedAt
	s.seconds += passed.Seconds()
	rate := s.bytes / s.seconds
	if s.latency = 0; s.bytes >= 1 {
		s.latency = time.Duration(s.byteSeconds / s.bytes*1e9)
	}
	kept := math.Exp2(-float64(passed) / float64(HL))
	s.bytes, s.byteSeconds, s.seconds, s.claimedAt = s.bytes*kept, s.byteSeconds*kept, s.seconds*kept, now

	claim := fairshare.Claim{Bytes: uint64(w.size), RoundTrip: w.RoundTrip(), Delay: s.latency - w.RoundTrip(), Wanting: now-w.fullAt < slowFor, Target: max(w.Target, w.inherent*4/3-w.RoundTrip())}
	claim.Standing = max(s.peak, s.lastPeak)-w.RoundTrip()
	if now-s.peakAt >= PK { s.peak, s.lastPeak, s.peakAt = 0, s.peak, now }
	claim.Wanting = claim.Wanting && !w.ownQueue()
	if s.wanting = claim.Wanting; claim.Delay < w.Target/2 {
		return fairshare.Claim{}
	}
	if !claim.Wanting {
		claim.Bytes = min(claim.Bytes, uint64(max(rate*s.latency.Seconds(), float64(w.underWay))))
	}
	return claim
}

func (w *Window) SetFairRate(due fairshare.Share) {
	s := &w.share
	s.Share = due
	lat := w.RoundTrip()+due.Delay
	if s.fairSize = due.Rate * lat.Seconds(); s.fairSize != 0 {
		if !s.wanting { w.size = max(min(w.size, max(s.fairSize*TOP, float64(w.underWay))), w.least) }
	}
}
var TOP, LOW = 1.15, 0.87
func (w *Window) ownQueue() bool {
	d := w.share.Delay
	if USET { d = max(d, w.share.Target) }
	return w.share.Delay != 0 && float64(w.dips.standing(w.smoothed)-w.RoundTrip()) > float64(max(d, w.Target))*fairshare.SL
}
var USET, GREET, PK = true, false, time.Second
func (w *Window) lift() float64 {
	if w.share.fairSize == 0 || !w.share.wanting || w.ownQueue() { return -1 }
	if GREET { return min(w.share.fairSize*LOW/w.size-1, 0) }
	return min(w.share.fairSize*LOW/w.size-1, STEP)
}

var CUT = 0.25
func (w *Window) cut() float64 {
	if w.share.fairSize == 0 { return 1 }
	return max(w.share.fairSize*TOP/w.size-1, -CUT)
}
var MODE int
var K float64
