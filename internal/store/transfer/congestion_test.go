package transfer

import (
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
				for _, c := range controls {
					c.step(now, roundTrip+min(before, queue), c.bytesPerSecond*min(1, capacity/offered))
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
