package voting

import (
	"fmt"
	"testing"
	"time"

	"holdout/internal/lab/known"
)

// stalling gives the least loss that site 1 tells of a host after a first stall, if some links stall every 30 s. Host 4 is a witness.
func stalling(links HostSet, of Host) (least uint8) {
	const every, stall, trip = 30 * time.Second, 1800 * time.Millisecond, 30 * time.Millisecond
	n := &Node{links: [MaxHost + 1]*link{2: newLink(0), 3: newLink(0), 4: newLink(0)}}
	n.cfg, least = Config{Host: 1, Sites: Hosts(1, 2, 3), Witnesses: Hosts(4), Timing: DefaultTiming()}, 100
	answered := [MaxHost + 1]Time{}
	for ; n.now < 4*every; n.now, n.awake = n.now+probeEvery, n.awake+probeEvery {
		n.links[3].gossip, n.links[3].gossipAt = &Probe{Reach: Reach{Hears: Hosts(4), Links: []Link{{To: 4}}}}, n.awake
		for h := range n.others().All() {
			if links.Has(h) && n.now >= every && n.now%every < stall {
				n.links[h].loss.add(1)
				continue
			}
			for n.links[h].loss.add(0); answered[h] <= n.now; answered[h] += probeEvery {
				n.heard(h, answered[h]-trip)
			}
		}
		if n.now > every+stall {
			least = min(least, n.lossTo(of))
		}
	}
	return least
}

// No promise counts on a link of which both ends tell SlightLoss, or one DoubtfulLoss: see placement's TestDownfall.
func TestALinkThatStallsNowAndThenNeverLooksSteady(t *testing.T) {
	for h, want := range map[Host]uint8{2: SlightLoss, 4: DoubtfulLoss} {
		if got := stalling(Hosts(h), h); got < want {
			t.Errorf("between its stalls, the link to host %d seems to lose %d%%", h, got)
		}
	}
}

// That is just what a busy machine looks like.
func TestLinksThatAllStallNowAndThenNeverLookSteady(t *testing.T) {
	var seen error
	if got := stalling(Hosts(2, 3, 4), 2); got < SlightLoss {
		seen = fmt.Errorf("it looks steady, with %d%% lost", got)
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
