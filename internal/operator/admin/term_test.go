package admin

import (
	"fmt"
	"strings"
	"testing"

	"holdout/internal/api/gatewayapi"
	"holdout/internal/api/logapi"
	"holdout/internal/api/witnessapi"
	"holdout/internal/cluster"
	"holdout/internal/lab/known"
	"holdout/internal/lab/simtest"
	"holdout/internal/logpos"
	"holdout/internal/voting"
)

type sayings map[cluster.Process]any

func (said sayings) status(t *testing.T) Status {
	s := newScene(t)
	for p, status := range said {
		s.says(p, status)
	}
	return Collect(t.Context(), s.env.AdminClient(s.Cluster))
}

func logIn(site string, term, last logpos.Term) logapi.Status {
	return logapi.Status{Site: site, Voting: voting.Status{Term: term, Last: logpos.Position{Term: last, Index: 1}}}
}

func TestTheTermDoesNotFallWhenACandidateStopsAnswering(t *testing.T) {
	simtest.Run(t, testTheTermDoesNotFallWhenACandidateStopsAnswering)
}

func testTheTermDoesNotFallWhenACandidateStopsAnswering(t *testing.T) {
	before := sayings{"a/log": logIn("a", 7, 7), "b/log": logIn("b", 8, 7)}.status(t)
	if after := (sayings{"a/log": logIn("a", 7, 7)}).status(t); before.Term != 7 || after.Term != 7 || !strings.Contains(after.String(), "7 or later") {
		t.Errorf("the term was %d, and then the status is:\n%v", before.Term, after)
	}
}

func TestTheTermDoesNotFallWhileAnybodyRecallsItsLeader(t *testing.T) {
	simtest.Run(t, testTheTermDoesNotFallWhileAnybodyRecallsItsLeader)
}

func testTheTermDoesNotFallWhileAnybodyRecallsItsLeader(t *testing.T) {
	for p, recalls := range (sayings{
		"b/log":     logIn("b", 8, 8),
		"c/log":     logapi.Status{Site: "c", Voting: voting.Status{Term: 7, LastLed: 8}},
		"x/gateway": gatewayapi.Status{LastLed: 8},
		"x/witness": witnessapi.Status{Voting: voting.WitnessStatus{Term: 9, Marker: logpos.Position{Term: 8, Index: 1}}},
	}) {
		if status := (sayings{"a/log": deposed, p: recalls}).status(t); status.Term != 8 || status.Leader != "" {
			t.Errorf("%s recalls term 8, and the status has %q leading term %d", p, status.Leader, status.Term)
		}
	}
}

// The second answer is just what it would be had term 8 never been.
func TestTheTermWhenOnlyThoseWhoMissedItsLeaderAnswer(t *testing.T) {
	simtest.Run(t, testTheTermWhenOnlyThoseWhoMissedItsLeaderAnswer)
}

func testTheTermWhenOnlyThoseWhoMissedItsLeaderAnswer(t *testing.T) {
	var seen error
	before, after := sayings{"a/log": logIn("a", 7, 7), "b/log": logIn("b", 8, 8)}.status(t), sayings{"a/log": logIn("a", 7, 7)}.status(t)
	if after.Term < before.Term {
		seen = fmt.Errorf("the term fell from %d to %d", before.Term, after.Term)
	}
	known.Bug(t, "status-term-falls", "fell from 8 to 7", seen)
}
