package gateway

import (
	"math"
	"strings"
	"testing"
	"time"

	"holdout/internal/wire"
)

func TestDemandIsWhatClientsWantAndNotWhatTheyGet(t *testing.T) {
	var d demand
	var now time.Duration
	for _, phase := range []struct {
		what                        string
		single, pipelined, answered float64 // writes a second
		heldUp                      bool
		want                        float64
	}{
		{"in normal running", 1000, 500, 1500, false, 1500},
		{"while clients wait for a thin link", 300, 100, 400, true, 1500},
		{"under a bulk load", 1000, 90_000, 1800, true, 1500},
		{"when more clients come", 2000, 100, 400, true, 2500},
		{"at night", 100, 0, 100, false, 100},
		{"when pipelines begin behind a queue", 100, 90_000, 5000, true, 4000},
	} {
		for range 100 {
			now += helloEvery
			d.add(offer{single: phase.single / 10, pipelined: phase.pipelined / 10}, phase.answered, phase.heldUp, now)
		}
		if got := d.writes(); math.Abs(got-phase.want) > 1 {
			t.Errorf("%s the demand is %.0f, and not %.0f", phase.what, got, phase.want)
		}
	}
}

func TestTheExcessOverAThinLinkIsRefusedAtOnceAndSaysWhy(t *testing.T) {
	const why = "the links from ash to the other voters carry 4 Mbit/s"
	refusedSoon := func(bottleneck string) (int, string) {
		f := newFlood(t, 1)
		f.standings = standings{{log: f.leader.log, Standing: wire.Standing{Bottleneck: bottleneck}}}
		f.noteBottleneck("")
		clients := f.connect(1, 3*maxQueued/2, 1)
		f.run(overloadAfter - tickEvery)
		return sumOf(clients).refused, string(f.writeGate.refusal())
	}
	if refused, _ := refusedSoon(""); refused > 0 {
		t.Errorf("%d were refused in what may be only a burst", refused)
	}
	if refused, text := refusedSoon(why); refused == 0 || !strings.HasPrefix(text, "-UNAVAILABLE overload: "+why) {
		t.Errorf("%d were refused, with %q", refused, text)
	}
}
