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

func TestALumpIsNoMoreTrafficThanItsLinkCarries(t *testing.T) {
	const link, entry = 125_000, 256 << 10
	var traffic Traffic
	if rate := traffic.AddThrough(link, entry, 2*time.Second); rate > link {
		t.Errorf("one entry over %s reads as %s", Text(link), Text(rate))
	}
}

func TestABurstIsForgottenUnlessALinkShowsALimit(t *testing.T) {
	const burst = 10_000_000
	for _, limited := range []bool{false, true} {
		var traffic Traffic
		traffic.Add(burst, 0)
		for now := Every; now <= 2*burstMemory; now += Every {
			if now < burstMemory && traffic.Rate() < burst/2 {
				t.Fatalf("it is forgotten after %v, before a limit could show", now)
			}
			traffic.Add(0, now)
			traffic.ForgetBurst(limited)
		}
		if kept := traffic.Rate() > burst/100; kept != limited {
			t.Errorf("with a limit (%v), it ends at %s", limited, Text(traffic.Rate()))
		}
	}
}
