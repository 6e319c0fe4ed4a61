package admission

import (
	"testing"
	"time"
)

// A client with a timeout of a second has a backlog on its own machine, which then arrives five times as fast as it was made.
// A gateway that took the gaps for the timeout would aim at a shorter queue than the others, and so give its share away.
func TestABacklogThatDrainsQuicklyShowsNoShortTimeout(t *testing.T) {
	const floor, gap, drains = 90 * time.Millisecond, 200 * time.Millisecond, 5 * time.Second
	for _, heldBack := range []bool{true, false} {
		payments, profile, timeouts := new(Payments), Profile{}, Timeouts{}
		profile.HoldBack(heldBack, 1000, drains-2*time.Second)
		for _, now := range []time.Duration{drains, drains + gap} {
			for i := range uint64(2 * ManyTimeouts) {
				if seen, waited := payments.See((i+1)<<mostHalvings, now, profile.SentAfter(now, now), now); seen == BeforeReply {
					timeouts.Note(waited, now)
				}
			}
		}
		if haste := timeouts.Haste(floor, drains+gap); (haste == 0) != heldBack || !timeouts.Frequent(drains+gap) {
			t.Errorf("held back %v: the haste is %.2f", heldBack, haste)
		}
	}
}
