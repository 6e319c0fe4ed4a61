package voting

import (
	"strings"
	"testing"
	"time"

	"holdout/internal/voting/protocol"
	"holdout/internal/voting/quorum"
)

// Its link had lost probes, so it is waited for so long that its lag drops it first.
func TestADeadSiteIsNotSaidToBeSlow(t *testing.T) {
	const late = 1800 * time.Millisecond
	for heard, want := range map[time.Duration]string{0: "silent for", late: "too slow"} {
		n := &Node{}
		n.cfg, n.lead, n.awake = Config{Host: 1, Sites: quorum.Hosts(1, 2), Timing: DefaultTiming()}, &leadership{}, late
		n.links[2], n.lead.peers[2] = newLink(0), &peer{health: newHealth(0)}
		n.links[2].NoteAnswer(0)
		for range 10 {
			n.links[2].NoteProbe()
		}
		n.links[2].NoteAnswer(heard)
		n.lead.timeline.Add(1, 100, 0)
		if why := n.judgeSite(2, false, false); !strings.Contains(why, want) {
			t.Errorf("a site that was heard %v ago is dropped as %q, want %q", late-heard, why, want)
		}
	}
}

func TestTheTimeBetweenProbesIsNoGapOfALinkBetweenFollowers(t *testing.T) {
	for between, counts := range map[time.Duration]bool{probeEvery + 2*TickEvery: false, 2 * probeEvery: true} {
		b := newBench(1, 2)
		b.run(5 * time.Second)
		for range 3 {
			b.receive(2, &protocol.Probe{Sent: b.now})
			b.run(between)
		}
		if gap := b.links[2].LongestGap(b.awake); (gap != 0) != counts {
			t.Errorf("with %v between probes, the longest gap is %v", between, gap)
		}
	}
}
