package transfer

import (
	"math/rand/v2"
	"testing"
	"time"
)

// Eight stores share a link with an unbounded queue, whose capacity falls to a third after a minute.
func TestCopiesFillALinkAndKeepItsQueueShort(t *testing.T) {
	const stores, roundTrip = 8, 20 * time.Millisecond
	const step, steps = probesPerStep * roundTrip, int(time.Minute / (probesPerStep * roundTrip))
	for _, capacity := range []float64{125e6, 1250e6} {
		var controls [stores]*rateControl
		for i := range controls {
			controls[i] = newRateControl(0)
		}
		var now, queue time.Duration
		for _, capacity := range []float64{capacity, capacity / 3} {
			var used float64
			var longest time.Duration
			for i := range steps {
				var offered float64
				for _, c := range controls {
					offered += c.bytesPerSecond
				}
				before := queue
				now, queue = now+step, max(0, queue+time.Duration((offered/capacity-1)*float64(step)))
				var trips roundTrips
				for n := range trips {
					trips[n] = roundTrip + before + (queue-before)*time.Duration(n)/(probesPerStep-1)
				}
				for _, c := range controls {
					c.step(now, trips, c.bytesPerSecond*min(1, capacity/offered))
				}
				if i >= steps/2 {
					used, longest = used+min(1, offered/capacity)/float64(steps/2), max(longest, queue)
				}
			}
			t.Logf("%.0f MB/s: %.0f%% used, queue up to %v", capacity/1e6, 100*used, longest)
			if used < 0.85 || longest > 3*toleratedQueue {
				t.Fail()
			}
		}
	}
}

// Each probe waits for a core at four places on its way, for 3 ms on average. Only the link's capacity may stop the rate from rising.
func TestBusyCoresAreNotTakenForAFullLink(t *testing.T) {
	const roundTrip, capacity = 20 * time.Millisecond, 125e6
	const step, steps = probesPerStep * roundTrip, int(time.Minute / (probesPerStep * roundTrip))
	for seed := range uint64(20) {
		c, dice := newRateControl(0), rand.New(rand.NewPCG(seed, 0))
		var queue, longest time.Duration
		var used float64
		for i := range steps {
			queue = max(0, queue+time.Duration((c.bytesPerSecond/capacity-1)*float64(step)))
			var trips roundTrips
			for n := range trips {
				trips[n] = roundTrip + queue
				for range 4 {
					trips[n] += time.Duration(dice.ExpFloat64() * float64(3*time.Millisecond))
				}
			}
			achieved := min(c.bytesPerSecond, capacity)
			if c.step(time.Duration(i)*step, trips, achieved); i >= steps/2 {
				used, longest = used+achieved/capacity/float64(steps/2), max(longest, queue)
			}
		}
		t.Logf("seed %d: %.0f%% used, queue up to %v", seed, 100*used, longest)
		if used < 0.8 || longest > 12*toleratedQueue {
			t.Fail()
		}
	}
}

// The model goes probe by probe, and each sees the queue as it was when the probe was sent.
func TestACopyOnALongLinkSoonHasItsRate(t *testing.T) {
	const roundTrip = 70 * time.Millisecond
	for capacity := 100e6; capacity < 200e6; capacity += 10e6 {
		c := newRateControl(0)
		var now, queue, longest, reached time.Duration
		for now < 20*time.Second {
			var trips roundTrips
			var achieved float64
			for n := range trips {
				trips[n] = roundTrip + queue
				now, queue = now+trips[n], max(0, queue+time.Duration((c.bytesPerSecond/capacity-1)*float64(trips[n])))
				achieved += c.bytesPerSecond / probesPerStep
				if longest = max(longest, queue); reached == 0 && c.bytesPerSecond > 0.9*capacity {
					reached = now
				}
				if n < len(trips)-1 {
					c.explore(trips[n], c.bytesPerSecond)
				}
			}
			c.step(now, trips, min(achieved, capacity))
		}
		t.Logf("%.0f MB/s: reached after %v, queue up to %v", capacity/1e6, reached, longest)
		if reached == 0 || reached > 2*time.Second || longest > 3*roundTrip {
			t.Fail()
		}
	}
}
