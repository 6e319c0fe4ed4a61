package admin

import (
	"strings"
	"testing"

	"holdout/internal/cluster"
	"holdout/internal/voting"
	"holdout/internal/voting/quorum"
)

// Here c is the twin of a, and stands by.
func TestWhatTheOperatorIsToldOfRegions(t *testing.T) {
	for name, story := range map[string]struct {
		happen func(answers)
		health Health
		words  []string
	}{
		"a ready standby": {func(answers) {}, Healthy, []string{"2 of 3 sites voting, 1 standing by, can lose 1 region\n", "east     standby", "twin of a"}},
		"a standby that is behind": {
			func(a answers) { a.logs["a"].Voting.Sites = nil },
			Degraded, []string{"2 of 3 sites voting, can lose 1 more region\n", "c is not ready to stand in for its twin, a: it is catching up."},
		},
		"a surplus witness": {
			func(a answers) { a.logs["a"].Panel, a.logs["a"].SurplusWitnesses = nil, []string{"x"} },
			Healthy, []string{"surplus"},
		},
		"the last region": {
			func(a answers) {
				delete(a.logs, "b")
				lead := a.logs["a"]
				lead.Voters, lead.Downfall, lead.SiteDownfall = []string{"a", "c"}, []string{"east"}, []string{"a", "c"}
			},
			Degraded, []string{"losing east stops writes\nOnly east votes. It can lose either of its sites"},
		},
	} {
		c := cluster.Loopback(everybody, []string{"x"}, 1, 1000)
		c.Sites[0].Region, c.Sites[2].Region = "east", "east"
		a := healthy(c)
		lead := a.logs["a"]
		lead.Voters, lead.Downfall = []string{"a", "b"}, []string{"east", "b"}
		lead.Voting.Sites = map[quorum.Host]voting.SiteStatus{c.HostOf("c"): {Standby: true, Ready: true}}
		story.happen(a)
		status := a.sumUp(c)
		for _, word := range story.words {
			if status.Health != story.health || !strings.Contains(status.String(), word) {
				t.Errorf("%s: want %s, and %q in:\n%s", name, story.health, word, status)
			}
		}
	}
}
