package fairshare

import (
	"testing"
	"time"
)

// claim has so many bytes a second, since its latency is a second.
func claim(rate uint64, wanting bool) Claim {
	return Claim{Bytes: rate, RoundTrip: time.Second / 4, Delay: 3 * time.Second / 4, Wanting: wanting}
}

func TestWhatTheModestLeaveIsDividedEqually(t *testing.T) {
	for name, c := range map[string]struct {
		claims []Claim
		rate   uint64
	}{
		"nobody":                           {nil, 0},
		"one beside others without queues": {[]Claim{claim(900, true), {}, {}}, 0},
		"none wants more":                  {[]Claim{claim(900, false), claim(100, false)}, 0},
		"all want more":                    {[]Claim{claim(900, true), claim(500, true), claim(400, true)}, 600},
		"the richest has all it wants":     {[]Claim{claim(900, false), claim(500, true), claim(400, true)}, 600},
		"one is modest":                    {[]Claim{claim(900, true), claim(500, true), claim(100, false), {}}, 700},
		"one has yet to grow":              {[]Claim{claim(900, true), claim(500, true), claim(100, true)}, 650},
	} {
		if got := Of(c.claims).Rate; got != c.rate {
			t.Errorf("%s: the rate is %d, want %d", name, got, c.rate)
		}
	}
}

func TestAFarSenderGetsALargerWindowForTheSameRate(t *testing.T) {
	near, far := claim(1000, true), claim(1000, true)
	far.RoundTrip += time.Second
	if s := Of([]Claim{near, far}); s.Rate != 750 || s.Bytes(near.RoundTrip) != 750 || s.Bytes(far.RoundTrip) != 1500 {
		t.Errorf("the share is %+v", s)
	}
}

func TestOnlyAClaimInASharedQueueMakesTheShareUrgent(t *testing.T) {
	urgent, ownQueue := claim(500, true), claim(500, false)
	urgent.Urgent, ownQueue.Urgent = true, true
	if !Of([]Claim{urgent, claim(500, false)}).Urgent || Of([]Claim{urgent, {}}).Urgent || Of([]Claim{ownQueue, claim(500, true)}).Urgent {
		t.Fail()
	}
}

func TestASenderWithSeveralWindowsHasOneShare(t *testing.T) {
	own := []Claim{claim(500, true), claim(300, true), claim(100, false), {}}
	if got := Of([]Claim{Sum(own), claim(500, true)}).Among(own).Rate; got != 300 {
		t.Errorf("beside another sender, each of its windows is due %d", got)
	}
	if got := Of([]Claim{Sum(own)}).Among(own).Rate; got != 400 {
		t.Errorf("alone, each of its windows is due %d", got)
	}
}
