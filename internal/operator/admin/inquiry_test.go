package admin

import (
	"slices"
	"strings"
	"testing"

	"holdout/internal/api/gatewayapi"
	"holdout/internal/api/logapi"
	"holdout/internal/api/storeapi"
	"holdout/internal/cluster"
	"holdout/internal/voting"
)

// statusWithNoTime is that of a writable cluster, when there was no time to ask the site c and the entry point y.
func statusWithNoTime(leader string, voters, panel []string) Status {
	c, a := cluster.Loopback(everybody, []string{"x", "y"}, 1, 7000), newAnswers()
	for _, p := range c.Processes() {
		if p.Place() == "c" || p.Place() == "y" {
			a.unheard = append(a.unheard, p)
			continue
		}
		answer, leads := BlankStatus(p.Role()), p.Place() == leader
		switch own := answer.(type) {
		case *logapi.Status:
			*own = logapi.Status{
				Site: p.Place(), Voters: voters, Panel: panel, Writable: leads, Voting: voting.Status{Leading: leads},
				Sites: map[string]logapi.SiteStatus{"b": {InTouch: true}}, RoundTrips: map[string]float64{"a": 1, "b": 1, "x": 1},
			}
		case *gatewayapi.Status:
			own.Writable, own.Leader, own.LastLed = true, leader, 2
		case *storeapi.Status:
			own.Serving = true
		}
		a.add(p, answer)
	}
	return a.sumUp(c)
}

func TestALeaderThatThereWasNoTimeToAskIsNotSaidToRefuse(t *testing.T) {
	s := statusWithNoTime("c", everybody, []string{"x", "y"})
	if text := s.String(); s.Health != Unknown || !strings.Contains(text, "writes through c") || strings.Contains(text, "takes no writes") || strings.Contains(text, "no leader;") {
		t.Errorf("it says:\n%s", text)
	}
}

func TestTheLeaderSpeaksForThoseThatThereWasNoTimeToAsk(t *testing.T) {
	if s := statusWithNoTime("a", everybody, []string{"x", "y"}); s.Health != Unknown {
		t.Errorf("nothing is known to be wrong, but it says:\n%v", s)
	}
	for want, s := range map[string]Status{
		"c does not vote":               statusWithNoTime("a", []string{"a", "b"}, []string{"x", "y"}),
		"y/witness is not on the panel": statusWithNoTime("a", everybody, []string{"x"}),
	} {
		if s.Health != Degraded || !slices.ContainsFunc(s.Concerns, func(c Concern) bool { return strings.HasPrefix(c.Text, want) }) {
			t.Errorf("want it degraded because %s, but it says:\n%v", want, s)
		}
	}
}
