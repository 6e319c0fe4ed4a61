package gateway

import (
	"testing"
	"time"
)

func TestALongerPathIsNotTakenForAQueue(t *testing.T) {
	const ms = time.Millisecond
	sh := newBareShard(t)
	for _, step := range []struct{ network, latency, queue time.Duration }{
		{40 * ms, 45 * ms, 0},
		{50 * ms, 200 * ms, 155 * ms},
		{600 * ms, 605 * ms, 0},
		{600 * ms, 700 * ms, 95 * ms},
		{40 * ms, 45 * ms, 0},
		{300 * ms, 305 * ms, 0},
	} {
		sh.noteNetworkFloor(step.network)
		sh.router.Stream.Delay.Observe(step.latency, 0)
		if got := sh.router.Stream.Delay.Read(0).Standing; got != step.queue {
			t.Errorf("%+v: saw a queue of %v", step, got)
		}
	}
}
