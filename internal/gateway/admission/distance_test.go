package admission

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"holdout/internal/lab/known"
)

// floodShares runs gateways at different distances, each with endless reads, against one queue. It gives each one's reads a second.
func floodShares(perSecond, least int, trips []time.Duration, startAt func(i int) time.Duration) []int {
	const step, length, measured = time.Millisecond, 60 * time.Second, 30 * time.Second
	type batch struct {
		gateway, reads int
		sentAt         time.Duration
	}
	windows, underWay, served := make([]Window, len(trips)), make([]int, len(trips)), make([]int, len(trips))
	for i := range windows {
		windows[i] = NewWindow(ReadDelayTarget)
		windows[i].SetNetworkFloor(trips[i] + 20*time.Millisecond)
	}
	answers, freeAt := map[time.Duration][]batch{}, time.Duration(0)
	for now := time.Duration(0); now < length; now += step {
		for _, b := range answers[now] {
			windows[b.gateway].Observe(b.reads, now-b.sentAt, now)
			if underWay[b.gateway] -= b.reads; now >= length-measured {
				served[b.gateway] += b.reads
			}
		}
		delete(answers, now)
		for i := range windows {
			w := &windows[i]
			reads := min(w.Limit()-underWay[i], 256)
			if now < startAt(i) {
				reads = 1 - underWay[i]
			}
			if reads > 0 {
				underWay[i] += reads
				freeAt = max(freeAt, now) + time.Duration(reads)*time.Second/time.Duration(perSecond)
				due := (freeAt + trips[i]).Truncate(step) + step
				answers[due] = append(answers[due], batch{i, reads, now})
			}
			if now%tickEvery == 0 {
				w.ProbeFloor(now)
				w.Tick(underWay[i], least, false, now)
			}
		}
	}
	for i := range served {
		served[i] /= int(measured / time.Second)
	}
	return served
}

// The furthest third of the gateways join a flood that the others have begun.
func TestAFloodOfReadsLeavesTheFurthestGatewaysTheirShare(t *testing.T) {
	const gateways, perSecond, furthest = 24, 600_000, 70 * time.Millisecond
	trips := slices.Repeat([]time.Duration{2 * time.Millisecond, 25 * time.Millisecond, furthest}, gateways/3)
	served := floodShares(perSecond, 128, trips, func(i int) time.Duration {
		if trips[i] == furthest {
			return 10 * time.Second
		}
		return time.Second
	})
	var seen error
	if least := slices.Min(served); least < perSecond/gateways/3 {
		seen = fmt.Errorf("a gateway %v away gets under a third of its share: %d reads a second, and another %d", trips[slices.Index(served, least)], least, slices.Max(served))
	}
	known.Bug(t, "flood-starves-far-gateways", "under a third of its share", seen)
}
