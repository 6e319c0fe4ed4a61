package linkstat

import "time"

// loss is the share of recent probes that got no timely answer. Losses come in bursts, so
// what counts is a peak that falls slowly: a bad link must not look sound between two of them.
type loss struct{ mean, peak float64 }

const (
	// lateAnswer is how much later than the quickest an answer may be. Over TCP, a lost packet shows only as such a delay.
	lateAnswer = 300 * time.Millisecond
	// outage is a silence that is too long to be a run of lost packets.
	outage      = 2 * time.Second
	lossSamples = 32  // about 6 s of probes, so a single loss reads as 3% and costs no seat
	worstLoss   = 0.4 // so that a link which has been mended is trusted again within seconds
)

// add takes in one probe, less the answers that have come since the last.
func (l *loss) add(missed int) {
	l.mean = min(worstLoss, max(0, l.mean+(float64(missed)-l.mean)/lossSamples))
	l.peak = max(l.mean, l.peak-0.005)
}

// resends counts the answers that came as late as a resent packet would, after one that came promptly. A link that loses
// a twentieth of its packets seldom makes a probe late enough to count as lost, but does this every few seconds.
type resends struct {
	count float64
	at    time.Duration
	late  bool
	stall time.Duration // when one ended that has yet to be judged, or zero

	blamedTil time.Duration
}

const (
	resendDelay = 170 * time.Millisecond // a little under TCP's least timeout
	Stall       = 600 * time.Millisecond // two of them in a row, which counts for all that are remembered, unless a host paused
	stallNews   = time.Second            // how long before or after its end that may become known
	// One is forgotten in each resendMemory, so a host that pauses now and then never adds up to manyResends.
	resendMemory             = 8 * time.Second
	manyResends, mostResends = 3, 8
	stallMemory              = (mostResends - manyResends) * resendMemory
)

// add takes in how much later than the quickest an answer came.
func (r *resends) add(delay, now time.Duration) {
	r.count, r.at = max(0, r.count-float64(now-r.at)/float64(resendMemory)), now
	if delay >= resendDelay && !r.late {
		if r.count = min(r.count+1, mostResends); delay >= Stall && delay <= outage {
			r.stall = now
		}
	}
	r.late = delay >= resendDelay || r.late && delay >= resendDelay/2
}

// SlightLoss is the percentage of one lost probe. It is the least that a site tells of a link that keeps resending.
const SlightLoss = 100 / lossSamples

// DoubtfulLoss is the least that a site tells of a link on which no promise should count. It is far too little to cost
// a seat or the lead, and every release reads it so.
const DoubtfulLoss = SlightLoss + 1
