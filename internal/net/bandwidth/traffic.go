package bandwidth

import "time"

// trafficMemory is the time constant with which Traffic falls. A link that has become
// thin slows the traffic to its own rate, and must stay below the estimate until the leader has acted.
const trafficMemory = 20 * time.Second

// burstMemory is how long a higher rate counts while no link shows a limit. That is several times what a limit takes to show.
const burstMemory = 5 * time.Second

// Traffic is the bytes a second that have lately been carried: the highest mean over a second, which then fades.
// It never makes a link thin. It sets the size of trials, and tells whether a thin link is in anybody's way.
type Traffic struct {
	mean, rate float64
	at         time.Duration
	doubted    time.Duration // when the mean last gave the rate, or may have been held down by a link
}

// Add takes in the bytes that were carried since the last call, and gives the rate. It should be called once in Every.
func (t *Traffic) Add(bytes uint64, now time.Duration) uint64 { return t.AddThrough(0, bytes, now) }

// AddThrough is Add for bytes that must all cross a link with that limit, unless it is zero.
// They come in lumps that take seconds to cross, and are no sign of more traffic than it carries.
func (t *Traffic) AddThrough(limit, bytes uint64, now time.Duration) uint64 {
	passed := min(max(now-t.at, Every), time.Second)
	t.mean, t.at = t.mean*(1-passed.Seconds())+float64(bytes), now
	if limit != 0 {
		t.mean = min(t.mean, float64(limit))
	}
	t.rate = max(t.mean, t.rate*(1-float64(passed)/float64(trafficMemory)))
	return t.Rate()
}

// ForgetBurst should follow each Add, with whether any link that carries the traffic shows a limit.
// If none has for a while, clients want no more than they get, and the present rate is the demand.
func (t *Traffic) ForgetBurst(limited bool) {
	if limited || t.mean >= t.rate {
		t.doubted = t.at
	} else if t.at-t.doubted >= burstMemory {
		t.rate = t.mean
	}
}

// Rate is the last estimate.
func (t *Traffic) Rate() uint64 { return uint64(t.rate) }

// Set starts again from a rate that was measured elsewhere.
func (t *Traffic) Set(rate uint64) { t.mean, t.rate = float64(rate), float64(rate) }

// Need is the rate for which a link with so much traffic is tried. Padding is not spent on more than the stated minimum.
func Need(traffic, minLinkRate uint64) uint64 { return max(min(traffic, minLinkRate), LeastNeed) }

// Full reports that a link has a limit, and that this leaves it little or no room above its traffic.
func Full(capacity, traffic uint64) bool { return capacity != 0 && capacity < traffic+traffic/4 }
