package gateway

import (
	"strings"
	"testing"

	"holdout/internal/gateway/admission"
	"holdout/internal/wire"
)

func TestTheExcessOverAThinLinkIsRefusedAtOnceAndSaysWhy(t *testing.T) {
	const why = "the links from ash to the other voters carry 4 Mbit/s"
	refusedSoon := func(bottleneck string) (int, string) {
		f := newFlood(t, 1)
		f.receive("ash/log", &wire.Standing{Term: 1, Leading: true, Bottleneck: bottleneck})
		f.noteBottleneck("")
		clients := f.connect(1, 3*maxQueued/2, 1)
		f.run(admission.Interval - tickEvery)
		return sumOf(clients).refused, string(f.gates.writes.refusal())
	}
	if refused, _ := refusedSoon(""); refused > 0 {
		t.Errorf("%d were refused in what may be only a burst", refused)
	}
	if refused, text := refusedSoon(why); refused == 0 || !strings.HasPrefix(text, "-UNAVAILABLE overload: "+why) {
		t.Errorf("%d were refused, with %q", refused, text)
	}
}
