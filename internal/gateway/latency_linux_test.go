package gateway

import (
	"slices"
	"testing"
	"time"
)

func TestTheReportedLatencyIncludesTheTimeInTheSocket(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, d listenerKind) {
		const count, held = 100, 4 * time.Second
		c := d.call()
		began := d.clock.Monotonic()
		d.holdBack(c, slices.Repeat([]string{"SET k v"}, count), held)
		for range count {
			c.expect("OK")
		}
		took := d.clock.Monotonic() - began
		if mean := d.server.snapshot().WriteWaits.Seconds / count; mean < held.Seconds() || mean > took.Seconds() {
			t.Errorf("commands that waited between %v and %v are reported at %.3f s", held, took, mean)
		}
	})
}
