package gateway

import (
	"testing"
	"time"
)

func TestAnOutageDoesNotShrinkTheWindow(t *testing.T) {
	const floor, perTick = 60 * time.Millisecond, 500 // 50,000 a second
	w, now := window{target: readDelayTarget}, time.Duration(0)
	run := func(length time.Duration, answered, underWay int) {
		for end := now + length; now < end; now += tickEvery {
			if answered > 0 {
				w.observe(answered, floor, now)
			}
			w.tick(underWay, 128, false, now)
		}
	}
	for _, steady := range []time.Duration{3000, 3060, 3120, 3180} { // the outage begins anywhere in a period
		run(steady*time.Millisecond, perTick, 6*perTick)
		before := w.limit()
		run(time.Second, 0, before)
		if after := w.limit(); after < before {
			t.Errorf("the backlog of an outage meets a window of %d, where it was %d before", after, before)
		}
	}
	if run(3*time.Second, 0, 0); w.limit() != maxQueued {
		t.Errorf("an idle path keeps a window of %d", w.limit())
	}
}
