// Package fairshare divides what a full server carries among its senders. It does no I/O and reads no clock.
//
// The division is max-min fair: a sender that asks for little gets all of it, and the others get equal parts of the rest.
// It leaves the sum as it is, so the senders' windows still decide together how much the server gets.
package fairshare

import (
	"cmp"
	"slices"
	"time"
)

// Claim is what a sender takes of the server. The zero value is that of one which meets no queue.
type Claim struct {
	Rate    uint64        // in bytes a second
	Delay   time.Duration // for which its requests queue
	Standing time.Duration
	Wanting bool          // it would take more
}

// Sharing gives the claims that stand in one queue with the largest. One whose delay is clearly longer has a queue
// of its own, as before a thin link. It could not use a larger share, so the others must not make room for it.
func Sharing(claims []Claim) []Claim {
	longest := largest(claims).Delay * time.Duration(SL) / 4
	return slices.DeleteFunc(slices.Clone(claims), func(c Claim) bool { return c.Rate == 0 || c.Standing > longest })
}

func largest(claims []Claim) Claim {
	if len(claims) == 0 {
		return Claim{}
	}
	return slices.MaxFunc(claims, func(a, b Claim) int { return cmp.Or(cmp.Compare(a.Rate, b.Rate), cmp.Compare(a.Delay, b.Delay)) })
}

// Sum is the claim of a sender that consists of several.
func Sum(claims []Claim) Claim {
	sum := Claim{Delay: largest(claims).Delay}
	for _, c := range claims {
		sum.Rate, sum.Wanting = sum.Rate+c.Rate, sum.Wanting || c.Wanting
	}
	return sum
}

// Rate is the most that each of the claims is due, if they have a total to share. It is zero if all can have what they want.
func Rate(claims []Claim, total uint64) uint64 {
	var content []uint64
	for _, c := range claims {
		if !c.Wanting {
			content = append(content, c.Rate)
		}
	}
	slices.Sort(content)
	left := uint64(len(claims))
	for _, rate := range content {
		if rate > total/left {
			break
		}
		total, left = total-rate, left-1
	}
	if left == 0 {
		return 0
	}
	return total / left
}

// Due is the Rate for one of the claims, or zero if it does not stand in the queue that they share.
func Due(own Claim, all []Claim) uint64 {
	if sharing := Sharing(all); slices.Contains(sharing, own) {
		return Rate(sharing, Sum(sharing).Rate)
	}
	return 0
}
var SL = 5
