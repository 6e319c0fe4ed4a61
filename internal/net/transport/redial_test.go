package transport

import (
	"testing"
	"time"
)

func TestDialsBackOffButNeverStop(t *testing.T) {
	for _, c := range []struct {
		outage  time.Duration
		hanging bool
		want    time.Duration
	}{
		{0, false, 125 * time.Millisecond},
		{time.Second, true, 500 * time.Millisecond},
		{time.Hour, false, 500 * time.Millisecond},
		{time.Hour, true, 2 * time.Second},
	} {
		if got := defaultTiming.redialAfter(c.outage, c.hanging); got != c.want {
			t.Errorf("after %v (hanging: %v) the wait is %v, want %v", c.outage, c.hanging, got, c.want)
		}
	}
}
