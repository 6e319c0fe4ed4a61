package gateway

import (
	"testing"
	"time"
)

func TestALongerPathIsNotTakenForAQueue(t *testing.T) {
	const ms = time.Millisecond
	sh := newBareShard(t)
	for _, step := range []struct{ network, latency, queue time.Duration }{
		{40 * ms, 45 * ms, 5 * ms},
		{50 * ms, 200 * ms, 155 * ms},
		{600 * ms, 605 * ms, 5 * ms},
		{600 * ms, 700 * ms, 100 * ms},
		{40 * ms, 45 * ms, 5 * ms},
		{300 * ms, 305 * ms, 5 * ms},
	} {
		sh.noteNetworkFloor(step.network)
		w := sh.gates.writes.window
		if w.Answered(0, 0, step.latency); step.latency-w.RoundTrip() != step.queue {
			t.Errorf("%+v: saw a queue of %v", step, step.latency-w.RoundTrip())
		}
	}
}
