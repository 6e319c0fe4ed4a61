package votingsim

import (
	"testing"

	"holdout/internal/lab/votingsim/prose"
)

// The only witness's return on an old disk is just what a restart would be, after which writes must resume.
// So that witness alone cannot fence the last site, and `holdout recover` refuses to rely on it.
func TestAnOldDiskOfTheOnlyWitnessLooksLikeARestart(t *testing.T) {
	err := must(ParseStory(`The cluster is down to chi and nyc. The disk of nyc is backed up.
		Nyc dies. 2 s pass. Nyc returns on the backup. Writes resume as promised.`)).Tell(&prose.Path{}, Options{})
	if err != nil {
		t.Error(err)
	}
}
