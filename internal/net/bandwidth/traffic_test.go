package bandwidth

import (
	"testing"
	"time"
)

func TestTrafficOutlastsALinkThatSlowsItAndThenFades(t *testing.T) {
	const usual, thin = 10_000_000, 1_000_000
	var traffic Traffic
	var now time.Duration
	carry := func(rate uint64, length time.Duration) uint64 {
		for end := now + length; now < end; now += Every {
			traffic.Add(rate/uint64(time.Second/Every), now)
		}
		return traffic.Rate()
	}
	if rate := carry(usual, 4*time.Second); rate < usual*95/100 || rate > usual {
		t.Errorf("a steady %s reads as %s", Text(usual), Text(rate))
	}
	if rate := carry(thin, 15*time.Second); rate < 4*thin {
		t.Errorf("before a leader can have acted, it has fallen to %s", Text(rate))
	}
	if rate := carry(thin, time.Minute); rate > thin*101/100 {
		t.Errorf("a minute later it is still %s", Text(rate))
	}
}
