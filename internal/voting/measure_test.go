package voting

import (
	"fmt"
	"testing"
	"time"

	"holdout/internal/lab/known"
	"holdout/internal/voting/linkstat"
	"holdout/internal/voting/protocol"
	"holdout/internal/voting/quorum"
)

// stalling gives the least loss that site 1 tells of a host after a first stall, if some links stall every 30 s. Host 4 is a witness,
// to which site 3 tells of lossElsewhere.
func stalling(links quorum.HostSet, of quorum.Host, lossElsewhere uint8) (least uint8) {
	const every, stall, trip = 30 * time.Second, 1800 * time.Millisecond, 30 * time.Millisecond
	n := &Node{links: [quorum.MaxHost + 1]*link{2: newLink(0), 3: newLink(0), 4: newLink(0)}}
	n.cfg, least = Config{Host: 1, Sites: quorum.Hosts(1, 2, 3), Witnesses: quorum.Hosts(4), Timing: DefaultTiming()}, 100
	answered := [quorum.MaxHost + 1]Time{}
	for ; n.now < 4*every; n.now, n.awake = n.now+probeEvery, n.awake+probeEvery {
		n.links[3].gossip, n.links[3].gossipAt = &protocol.Probe{Reach: protocol.Reach{Hears: quorum.Hosts(4), Links: []protocol.Link{{To: 4, Loss: lossElsewhere}}}}, n.awake
		for h := range n.others().All() {
			if links.Has(h) && n.now >= every && n.now%every < stall {
				n.links[h].NoteProbe()
				continue
			}
			n.links[h].NoteProbeAnswered()
			for n.links[h].NoteProbe(); answered[h] <= n.now; answered[h] += probeEvery {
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
	for h, want := range map[quorum.Host]uint8{2: linkstat.SlightLoss, 4: linkstat.DoubtfulLoss} {
		if got := stalling(quorum.Hosts(h), h, 0); got < want {
			t.Errorf("between its stalls, the link to host %d seems to lose %d%%", h, got)
		}
	}
}

func TestLinksThatAllStallNowAndThenNeverLookSteady(t *testing.T) {
	if got := stalling(quorum.Hosts(2, 3, 4), 2, 0); got < linkstat.SlightLoss {
		t.Errorf("it looks steady, with %d%% lost", got)
	}
}

// That is just what a witness on a busy machine looks like, and a witness cannot tell of its own pauses.
func TestLinksToAWitnessThatAllStallNowAndThenNeverLookSteady(t *testing.T) {
	var seen error
	if got := stalling(quorum.Hosts(4), 4, linkstat.SlightLoss); got < linkstat.DoubtfulLoss {
		seen = fmt.Errorf("it looks steady, with %d%% lost", got)
	}
	known.Bug(t, "can-lose-too-high", "it looks steady", seen)
}

func TestALinkThatKeepsResendingIsToldFromAHostThatPauses(t *testing.T) {
	for name, test := range map[string]struct {
		late  quorum.HostSet
		every time.Duration
		want  uint8
	}{
		"one link, often":  {quorum.Hosts(2), 2 * time.Second, linkstat.SlightLoss},
		"one link, seldom": {quorum.Hosts(2), 10 * time.Second, 0},
		"all links, often": {quorum.Hosts(2, 3, 4), 2 * time.Second, 0},
	} {
		n := &Node{links: [quorum.MaxHost + 1]*link{2: newLink(0), 3: newLink(0), 4: newLink(0)}}
		n.cfg = Config{Host: 1, Sites: quorum.Hosts(1, 2, 3, 4), Timing: DefaultTiming()}
		run := func(length time.Duration, late quorum.HostSet) {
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

// Or else two sites that had each paused once would both tell of loss between them, and lower "can lose" for 40 s.
func TestAStallIsHeldAgainstALinkOnlyIfBothEndsRan(t *testing.T) {
	const length, trip = time.Second, 30 * time.Millisecond
	for name, test := range map[string]struct {
		of, pauses quorum.Host
		want       uint8
	}{
		"the link to a site":    {2, 0, linkstat.SlightLoss},
		"the link to a witness": {4, 0, linkstat.DoubtfulLoss},
		"this site":             {2, 1, 0},
		"the other site":        {2, 2, 0},
		"the witness":           {4, 4, 0},
	} {
		n := &Node{links: [quorum.MaxHost + 1]*link{2: newLink(0), 3: newLink(0), 4: newLink(0)}}
		n.cfg = Config{Host: 1, Sites: quorum.Hosts(1, 2, 3), Witnesses: quorum.Hosts(4), Timing: DefaultTiming()}
		run := func(length time.Duration, silent quorum.Host, lossElsewhere uint8) {
			for range length / probeEvery {
				n.now, n.awake, n.unticked = n.now+probeEvery, n.awake+probeEvery, 0
				n.onProbe(3, &protocol.Probe{Sent: n.now, Reach: protocol.Reach{Hears: quorum.Hosts(4), Links: []protocol.Link{{To: 4, Loss: lossElsewhere}}}})
				if silent != 2 || test.pauses != 2 {
					n.onProbe(2, &protocol.Probe{Sent: n.now})
				}
				for h := range n.others().Without(silent).All() {
					n.heard(h, n.now-trip)
				}
			}
		}
		run(5*time.Second, 0, 0)
		sent := n.now
		if test.pauses == 1 {
			n.advance(n.now + length)
		} else {
			run(length, test.of, 0)
		}
		n.heard(test.of, sent)
		if test.pauses == 4 {
			run(5*time.Second, 0, linkstat.SlightLoss)
		}
		if run(15*time.Second, 0, 0); n.lossTo(test.of) != test.want {
			t.Errorf("after a stall of %s, the loss is %d%%, not %d%%", name, n.lossTo(test.of), test.want)
		}
	}
}
