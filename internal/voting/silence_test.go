package voting

import (
	"strings"
	"testing"
	"time"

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
