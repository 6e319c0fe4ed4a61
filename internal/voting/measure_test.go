package voting

import (
	"fmt"
	"testing"
	"time"

	"holdout/internal/lab/known"
)

// Over TCP, a link that loses a few percent of its packets stalls now and then. One that
// does so badly enough to cost a seat must not look steady enough for "can lose" in between.
func TestALinkThatStallsNowAndThenNeverLooksSteady(t *testing.T) {
	const every, stall, steady = 30 * time.Second, 1800 * time.Millisecond, 0.04
	var l loss
	var seen error
	for now := time.Duration(0); now < 3*every; now += probeEvery {
		missed := 0
		if now%every < stall {
			missed = 1
		}
		if l.add(missed); now > stall && l.peak < steady && seen == nil {
			seen = fmt.Errorf("it looks steady %v after a stall", now%every-stall)
		}
	}
	known.Bug(t, "can-lose-too-high", "it looks steady", seen)
}

func TestALinkThatKeepsResendingIsToldFromAHostThatPauses(t *testing.T) {
	for name, test := range map[string]struct {
		late  HostSet
		every time.Duration
		want  uint8
	}{
		"one link, often":  {Hosts(2), 2 * time.Second, SlightLoss},
		"one link, seldom": {Hosts(2), 10 * time.Second, 0},
		"all links, often": {Hosts(2, 3, 4), 2 * time.Second, 0},
	} {
		n := &Node{links: [MaxHost + 1]*link{2: newLink(0), 3: newLink(0), 4: newLink(0)}}
		n.cfg = Config{Host: 1, Sites: Hosts(1, 2, 3, 4), Timing: DefaultTiming()}
		run := func(length time.Duration, late HostSet) {
			for range length / probeEvery {
				n.now, n.awake = n.now+probeEvery, n.awake+probeEvery
				for h := range n.others().All() {
					trip := 30 * time.Millisecond
					if late.Has(h) && n.awake%test.every == 0 {
						trip += 200 * time.Millisecond
					}
					n.heard(h, n.now-trip)
				}
			}
		}
		run(time.Minute, test.late)
		if run(20*time.Second, 0); n.lossTo(2) != test.want {
			t.Errorf("%s: 20 s after the last resend, the loss is %d%%", name, n.lossTo(2))
		}
		if run(time.Minute, 0); n.lossTo(2) != 0 {
			t.Errorf("%s: it is never forgotten", name)
		}
	}
}
