package votingsim

import (
	"testing"

	"holdout/internal/lab/votingsim/prose"
)

// In each of these, a voter's marker could stop a cluster that would have gone on without it.
func TestASkippedBacklogStopsNothing(t *testing.T) {
	for _, c := range []struct{ name, witnesses, then string }{
		{"the link breaks for a moment, with no witness", "0 witnesses", "X dies. 3 s pass. F is cut off from Y. 300 ms pass. The network heals."},
		{"the old leader returns, and the new one dies", "three witnesses", "X is paused. 3 s pass. Y dies. X thaws. The network heals."},
	} {
		t.Run(c.name, func(t *testing.T) {
			story := must(ParseStory(`The cluster is down to 3 sites and ` + c.witnesses + `.
				Call the leader X. Call one of the followers F. Call the followers but F Y.
				The leader takes 10,000 writes of 3,000 bytes, 1,000 a second.
				The links from F to the sites carry 1.1 Mbit/s.
				The leader takes 1,000 writes of 3,000 bytes, 1,000 a second. ` + c.then + ` 1 s passes. Within 120 s, writes resume.`))
			if err := story.Tell(&prose.Path{}, Options{}); err != nil {
				t.Error(err)
			}
		})
	}
}
