package admission

import (
	"slices"
	"testing"
	"time"

	"holdout/internal/fairqueue"
)

// floodShares runs gateways at different distances, each with endless reads, against one store's queue. It gives each one's reads a second.
func floodShares(perSecond, least int, trips []time.Duration, startAt func(i int) time.Duration) []int {
	const step, length, measured = time.Millisecond, 60 * time.Second, 30 * time.Second
	type batch struct {
		gateway, reads int
		sentAt         time.Duration
	}
	windows, underWay, served := make([]Window, len(trips)), make([]int, len(trips)), make([]int, len(trips))
	for i := range windows {
		windows[i] = NewWindow(Reads, least*commandBytes)
		windows[i].SetNetworkFloor(trips[i] + 20*time.Millisecond)
	}
	var queue fairqueue.Queue[int, batch]
	answers, freeAt := map[time.Duration][]batch{}, time.Duration(0)
	for now := time.Duration(0); now < length; now += step {
		for _, b := range answers[now] {
			windows[b.gateway].Answered(b.reads*commandBytes, b.sentAt, now)
			if underWay[b.gateway] -= b.reads; now >= length-measured {
				served[b.gateway] += b.reads
			}
		}
		delete(answers, now)
		for i := range windows {
			w := &windows[i]
			reads := min(w.room(), 256)
			if now < startAt(i) {
				reads = 1 - underWay[i]
			}
			if reads > 0 {
				underWay[i] += reads
				w.Add(reads * commandBytes)
				queue.Push(i, reads, batch{i, reads, now})
			}
			if now%tickEvery == 0 {
				w.tick(now >= startAt(i), now)
			}
		}
		for queue.Len() > 0 && freeAt < now+step {
			b := queue.Pop()
			freeAt = max(freeAt, now) + time.Duration(b.reads)*time.Second/time.Duration(perSecond)
			due := (freeAt + trips[b.gateway]).Truncate(step) + step
			answers[due] = append(answers[due], b)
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
	if least := slices.Min(served); least < perSecond/gateways/3 {
		t.Errorf("a gateway %v away gets under a third of its share: %d reads a second, and another %d", trips[slices.Index(served, least)], least, slices.Max(served))
	}
}

func TestAFloodIsSharedWhateverItsSizeAndWhoeverBeginsIt(t *testing.T) {
	for _, gateways := range []int{3, 24} {
		trips := slices.Repeat([]time.Duration{2 * time.Millisecond, 25 * time.Millisecond, 70 * time.Millisecond}, gateways/3)
		for _, each := range []int{5_000, 25_000, 60_000} {
			for late := range 4 { // which third, if any
				served := floodShares(each*gateways, 128, trips, func(i int) time.Duration {
					if i%3 == late {
						return 10 * time.Second
					}
					return time.Second
				})
				if share := 100 * slices.Min(served) / each; share < 90 {
					t.Errorf("%d gateways, %d a second each, third %d late: the least share is %d%%", gateways, each, late, share)
				}
			}
		}
	}
}
