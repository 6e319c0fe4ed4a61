package votingsim

import (
	"errors"
	"fmt"
	"testing"

	"holdout/internal/lab/votingsim/prose"
)

// These are tellings of loss_with_a_full_window, on slightly faster links. On some, the write has reached only a part of the voters when the leader resigns.
func TestALeadersDiskStallsWhileAHugeWriteCrossesThinLinks(t *testing.T) {
	tell := func(within string) (all error) {
		for hundredths := range 20 {
			story := must(ParseStory(fmt.Sprintf(`The cluster is down to 5 sites and three witnesses. Call the leader X.
				The links from the sites to the sites carry 2.%02d Mbit/s. The leader takes 1 writes of 1,500,000 bytes, 1 a second.
				The disk of X stalls. 9 s pass. Within %s, writes resume.`, hundredths, within)))
			all = errors.Join(all, story.Tell(&prose.Path{}, Options{}))
		}
		return all
	}
	if err := tell("1 s"); err != nil {
		t.Fatal(err)
	}
}
