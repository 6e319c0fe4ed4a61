package votingsim

import (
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
