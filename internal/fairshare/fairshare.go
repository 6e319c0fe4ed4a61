// Package fairshare divides what a full server carries among the windows of its senders. It does no I/O and reads no clock.
//
// The division is max-min fair: a sender that asks for little gets all of it, and the others get equal rates.
// It leaves the sum as it is, so the senders still decide together how much the server gets.
package fairshare

import (
	"cmp"
	"slices"
	"time"
)

// Claim is what a sender's window takes of the server. The zero value is that of one which meets no queue.
type Claim struct {
	Bytes     uint64        // that it keeps under way
	RoundTrip time.Duration // without a queue
	// Delay is the mean time for which its requests have lately queued, and Peak is the longest.
	Delay, Peak time.Duration
	Wanting     bool // it could use more
	Urgent      bool // what it wants to send comes before other work
}

// Share is the same for all senders. The zero value bounds none.
type Share struct {
	Rate  uint64        // in bytes a second: the most that a sender is due, or zero if it is alone or none wants more
	Delay time.Duration // the mean of the claims', by their bytes
	Peak  time.Duration // that of the largest claim
	// Urgent means that some claim is. A claim that is alone does not count, since its queue may be its own.
	Urgent bool
}

// Bytes is the window that carries the share's rate at a distance.
func (s Share) Bytes(roundTrip time.Duration) float64 {
	return float64(s.Rate) * (roundTrip + s.Delay).Seconds()
}

// rateOf goes by the delay of all, and not by the claim's own. That is noisy, and a longer one would earn a larger window.
func (s Share) rateOf(c Claim) float64 {
	return float64(c.Bytes) / max(c.RoundTrip+s.Delay, time.Millisecond).Seconds()
}

// Sum is the claim of a sender that has several windows.
func Sum(claims []Claim) (sum Claim) {
	if len(claims) == 0 {
		return sum
	}
	var delay float64
	for _, c := range claims {
		sum.Bytes, sum.Wanting, delay = sum.Bytes+c.Bytes, sum.Wanting || c.Wanting, delay+float64(c.Bytes)*float64(c.Delay)
	}
	largest := slices.MaxFunc(claims, func(a, b Claim) int { return cmp.Or(cmp.Compare(a.Bytes, b.Bytes), cmp.Compare(a.Peak, b.Peak)) })
	sum.RoundTrip, sum.Peak, sum.Delay = largest.RoundTrip, largest.Peak, time.Duration(delay/float64(max(sum.Bytes, 1)))
	return sum
}

// Of divides what the claims take together.
func Of(claims []Claim) Share {
	all := Sum(claims)
	s, total := Share{Delay: all.Delay, Peak: all.Peak}, 0.0
	if !all.Wanting || !slices.ContainsFunc(claims, func(c Claim) bool { return c.Bytes > 0 && c.Bytes < all.Bytes }) {
		return s
	}
	for _, c := range claims {
		total, s.Urgent = total+s.rateOf(c), s.Urgent || c.Urgent && c.Wanting
	}
	return s.divide(claims, total)
}

// Among divides a sender's share among its own windows. If that bounds nothing, they divide what they have.
func (s Share) Among(claims []Claim) Share {
	if s.Rate == 0 {
		own := Of(claims)
		own.Peak = cmp.Or(s.Peak, own.Peak)
		return own
	}
	return s.divide(claims, float64(s.Rate))
}

// divide reserves at most twice its present rate for a claim. It takes a while to grow, and the rest would lie unused.
func (s Share) divide(claims []Claim, total float64) Share {
	var demands []float64
	for _, c := range claims {
		if c.Wanting {
			demands = append(demands, 2*s.rateOf(c))
		} else if c.Bytes > 0 {
			demands = append(demands, s.rateOf(c))
		}
	}
	slices.Sort(demands)
	for len(demands) > 1 && demands[0]*float64(len(demands)) <= total {
		total, demands = total-demands[0], demands[1:]
	}
	s.Rate = uint64(total) / uint64(max(len(demands), 1))
	return s
}
