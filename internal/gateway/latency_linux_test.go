package gateway

import (
	"slices"
	"testing"
	"time"

	"holdout/internal/gateway/session"
)

func TestTheReportedLatencyIncludesTheTimeInTheSocket(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, d listenerKind) {
		const count, held = 100, 4 * time.Second
		c := d.call()
		began := d.clock.Monotonic()
		allow := func(bytes int) {
			d.server.shards.each(func(sh *shard) {
				sh.limits.heldEach = bytes
				sh.touch(sh.pipelines.all()[0])
			})
		}
		c.say("PING").expect("PONG")
		allow(0)
		c.say("PING") // the reader stops before this command or after it
		time.Sleep(5 * session.ClosedLate)
		c.say(slices.Repeat([]string{"SET k v"}, count)...)
		time.Sleep(5 * session.ClosedLate) // for the poller to see them
		d.idleFor(held)
		allow(defaultLimits.heldEach)
		c.expect("PONG")
		for range count {
			c.expect("OK")
		}
		took := d.clock.Monotonic() - began
		if mean := d.server.snapshot().WriteWaits.Seconds / count; mean < held.Seconds() || mean > took.Seconds() {
			t.Errorf("commands that waited between %v and %v are reported at %.3f s", held, took, mean)
		}
	})
}
