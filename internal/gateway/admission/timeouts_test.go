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

// A connection whose commands are being refused is read on, but its socket may be full all the same.
func TestACommandFromAFullSocketMayHaveBeenSentLongAgo(t *testing.T) {
	const began, commandBytes = time.Second, 110
	for _, unread := range []int{10, 10_000} {
		var profile Profile
		now := began
		for ; now < 3*began; now += tickEvery {
			profile.Arrive(Arrival{Commands: 32, CommandBytes: commandBytes, Came: now, Unanswered: 32, Unread: unread}, now)
		}
		if after := profile.SentAfter(now, now); (after == began) != (unread*commandBytes >= fullSocket) {
			t.Errorf("with %d commands unread since %v, one that came at %v was sent after %v", unread, began, now, after)
		}
	}
}
