package sim

import (
	"testing"

	"holdout/internal/lab/known"
	"holdout/internal/lab/sim/prose"
)

// This is a telling of loss_with_a_full_window, on slightly faster links. The write has reached only some voters when the leader resigns.
func TestALeadersDiskStallsWhileAHugeWriteCrossesThinLinks(t *testing.T) {
	tell := func(within string) error {
		return must(ParseStory(`The cluster is down to 5 sites and three witnesses. Call the leader X.
			The links from the sites to the sites carry 2.05 Mbit/s. The leader takes 1 writes of 1,500,000 bytes, 1 a second.
			The disk of X stalls. 9 s pass. Within `+within+`, writes resume.`)).Tell(&prose.Path{}, Options{})
	}
	if err := tell("4 s"); err != nil {
		t.Fatal(err)
	}
	known.Bug(t, "stall-behind-a-huge-write", "it does not happen", tell("1 s"))
}
