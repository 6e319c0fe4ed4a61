package gateway

import (
	"testing"
	"time"
)

func TestALongerPathIsNotTakenForAQueue(t *testing.T) {
	const ms = time.Millisecond
	r := &relay{stream: &stream{}, reads: &reads{}}
	for _, step := range []struct{ network, latency, queue time.Duration }{
		{40 * ms, 45 * ms, 0},
		{50 * ms, 200 * ms, 155 * ms},
		{600 * ms, 605 * ms, 0},
		{600 * ms, 700 * ms, 95 * ms},
		{40 * ms, 45 * ms, 0},
		{300 * ms, 305 * ms, 0},
	} {
		r.noteNetworkFloor(step.network)
		r.stream.delay.observe(step.latency, 0)
		if got := r.stream.delay.read(0).standing; got != step.queue {
			t.Errorf("%+v: saw a queue of %v", step, got)
		}
	}
}
