package votingsim

import (
	"slices"
	"testing"
	"time"

	"holdout/internal/lab/votingsim/prose"
	"holdout/internal/voting"
)

// The regression test that d533ae8 lacks. It passes with that commit, and fails without it.
// A witness is seated just after a site is taken back, and before that site knows that it votes.
func TestTheStatusNeverTakesBackAVoterThatItHasShown(t *testing.T) {
	story := &telling{world: newWorld(0, Options{}), path: &prose.Path{}, variables: map[string]string{}}
	err := story.play(func() {
		for _, sentence := range []string{
			"the cluster is down to ash, chi and nyc", "ash takes the lead", "dal returns", "300 ms pass", "den returns",
			"within 20 s, a change is half done", "commit notices from ash and chi to dal are lost",
		} {
			story.do(sentence)
		}
		var shown voting.Status
		var changedPanel bool
		story.runUntil(time.Second, func() bool {
			story.each(story.leader(), func(h *host) {
				now := h.site.node.Status(h.now())
				if shown.Voters&^now.Voters != 0 || now.Changes < shown.Changes {
					story.disappoint("it showed %s, and now shows %s", names(shown.Voters), names(now.Voters))
				}
				m := now.Members
				shown, changedPanel = now, changedPanel || m.Joint() && m.Voters.Sites == m.Outgoing.Sites && m.Voters.Sites.Len() == 3
			})
			return false
		})
		if !changedPanel {
			story.disappoint("the panel did not change right after the growth")
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}

// This is the course that seed 9528214 once took: see journal/bug-old-disk-behind-a-cut-stops-writes.md.
func TestTheStatusNamesALeaderWhosePeerCannotReachTheOnlyWitness(t *testing.T) {
	story := &telling{world: newWorld(0, Options{}), path: &prose.Path{}, variables: map[string]string{}}
	err := story.play(func() {
		tell := func(sentences ...string) {
			for _, sentence := range sentences {
				story.do(sentence)
			}
		}
		tell("the cluster is down to ash and den", "dal can no longer reach den", "dal returns", "within 30 s, dal votes",
			"15 s pass", "the disk of ash is backed up", "2 s pass", "ash leads")
		if fatal := story.downfall(); !slices.Equal(fatal, listed(story.leader())) {
			story.disappoint("the status says that it takes the loss of %v to stop writes", fatal)
		}
		tell("ash returns on the backup", "for 15 s, nothing is answered", "the network heals", "within 10 s, writes resume")
	})
	if err != nil {
		t.Fatal(err)
	}
}
