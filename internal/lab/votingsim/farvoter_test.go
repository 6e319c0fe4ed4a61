package votingsim

import (
	"testing"

	"holdout/internal/lab/known"
	"holdout/internal/lab/votingsim/prose"
)

// The story far_voter_is_not_probed leaves out the tellings in which the election itself needs the far site. This one has them.
func TestWritesResumeAsSoonWhenAnElectionNeedsAFarSite(t *testing.T) {
	const broken = `writes never pause for more than 560 ms"`
	story, failed := readStory(t, "testdata/limits/election_waits_for_a_far_voter.story"), false
	for paths := []*prose.Path{{}}; len(paths) > 0; paths = append(paths[1:], paths[0].Branches()...) {
		if err := story.Tell(paths[0], Options{}); err != nil {
			known.Bug(t, "election-waits-for-a-far-voter", broken, err)
			failed = true
		}
	}
	if !failed {
		t.Error("the story now passes, so make it an ordinary one")
	}
}
