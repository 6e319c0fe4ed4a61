package votingsim

import (
	"testing"

	"holdout/internal/lab/known"
	"holdout/internal/lab/votingsim/prose"
)

// A forced recovery has told the last witness, which is as good as dead to the old era from then on.
// Its return on a disk from before is just what a restart would be, after which writes must resume.
func TestAnOldDiskOfTheOnlyHostThatKnewOfARecovery(t *testing.T) {
	err := must(ParseStory(`The cluster is down to chi and nyc. The disk of nyc is backed up.
		Nyc dies. 2 s pass. Nyc returns on the backup. For 10 s, nothing is answered.`)).Tell(&prose.Path{}, Options{})
	known.Bug(t, "fenced-voters-revive", "nothing is answered", err)
}
