package bandwidth

import (
	"math"
	"slices"
	"time"

	"holdout/internal/voting"
)

const (
	// heldUpFor is how long writes count as held up once they were. A queue before a thin link comes and goes.
	heldUpFor = time.Second
	// noticedWithin is the longest that it takes to notice that writes are held up, in calls of Add.
	noticedWithin = int(1500 * time.Millisecond / Every)
	// provenShare of the rate at which writes are served under overload is surely within what the links carry.
	provenShare = 0.9
	// floodShare of it counts even if the links have never carried that much with room to spare. So a flood's links
	// may waver, or lose most of their capacity, and not look too thin. One that falls to next to nothing has failed all the same.
	floodShare = 1.0 / 8
	// peakMemory is the time constant with which the highest demand is forgotten. It outlasts a night.
	peakMemory = 24 * time.Hour
	// forgetAfter is the time constant with which the demand falls while writes are held up.
	// Clients that are always held up, such as a bulk load, must not keep it at its peak for ever.
	forgetAfter = 5 * time.Minute
)

// Demand estimates the bytes a second that a link must carry: the rate at which writes are served while none waits.
//
// It rises only to what has been served for as long as it takes to notice that writes wait. So no flood and no retry
// raises it to what the links carry, unless they have lately carried more, or are a trickle. Another site may then lead better.
// It hardly falls while writes are held up, so a link that has become thinner stays below it.
type Demand struct {
	rate, peak                  float64
	served                      [noticedWithin]float64 // smoothed over about a second, the latest first
	samples                     [noticedWithin]float64 // likewise, as they came
	at, heldUntil, limitedUntil time.Duration
}

// Add takes in the bytes that were served since the last call. It should be called once in Every.
// byLinks means that the links may be what holds writes up.
func (d *Demand) Add(bytes uint64, heldUp, byLinks bool, now time.Duration) {
	passed := min(max(now-d.at, Every), time.Second)
	if d.at = now; heldUp || byLinks {
		d.heldUntil = now + heldUpFor
	}
	if byLinks || now < d.heldUntil && now < d.limitedUntil { // links that are kept just short of full show nothing
		d.limitedUntil = now + time.Duration(noticedWithin)*Every
	}
	copy(d.served[1:], d.served[:])
	copy(d.samples[1:], d.samples[:])
	d.served[0], d.samples[0] = d.served[0]*(1-passed.Seconds())+float64(bytes), float64(bytes)/passed.Seconds()
	steady := d.steady()
	if now < d.heldUntil {
		d.rate = max(d.rate*(1-float64(passed)/float64(forgetAfter)), min(d.rate, provenShare*d.served[0]))
		steady *= provenShare
	} else {
		d.rate = min(d.rate, max(d.served[0], d.served[noticedWithin-1]))
	}
	if now < d.limitedUntil {
		steady = max(floodShare*steady, min(steady, max(d.peak, voting.Trickle/2)))
	}
	d.rate = max(d.rate, steady)
	d.peak = max(d.rate, d.peak*(1-float64(passed)/float64(peakMemory)))
}

// steady is a rate that has been served throughout noticedWithin. Entries are
// released in lumps, so a second's worth can be well above what the links carry.
func (d *Demand) steady() float64 {
	least := math.Inf(1)
	for third := range slices.Chunk(d.samples[:], noticedWithin/3) {
		var mean float64
		for _, sample := range third {
			mean += sample / float64(len(third))
		}
		least = min(least, mean)
	}
	return max(least, slices.Min(d.served[:]))
}

// Set starts again from a rate that was measured elsewhere.
func (d *Demand) Set(rate uint64) {
	d.rate, d.peak = float64(rate), max(d.peak, float64(rate))
	for i := range d.served {
		d.served[i] = d.rate
	}
}

// Rate is the estimate.
func (d *Demand) Rate() uint64 { return uint64(d.rate) }

// Peak is the highest estimate of about the last day.
func (d *Demand) Peak() uint64 { return uint64(d.peak) }

// Served is the rate at which bytes have been served in about the last second.
func (d *Demand) Served() uint64 { return uint64(d.served[0]) }

// Full reports that a link has a limit, and that this leaves it little or no room above the demand.
func Full(capacity, demand uint64) bool {
	return capacity != 0 && capacity < demand+demand/4
}
