package admin

import (
	"fmt"
	"testing"

	"holdout/internal/lab/known"
	"holdout/internal/lognode"
	"holdout/internal/operation"
	"holdout/internal/voting"
)

func TestTheTermDoesNotFallWhenACandidateStopsAnswering(t *testing.T) {
	termOf := func(logs ...lognode.Status) uint64 {
		s := newScene(t)
		for _, log := range logs {
			s.logSays(log)
		}
		return Collect(t.Context(), operation.NewClient(s.Cluster)).Term
	}
	follower, candidate := lognode.Status{Site: "a", Voting: voting.Status{Term: 7}}, lognode.Status{Site: "b", Voting: voting.Status{Term: 8}}
	var seen error
	if before, after := termOf(follower, candidate), termOf(follower); after < before {
		seen = fmt.Errorf("the term fell from %d to %d", before, after)
	}
	known.Bug(t, "status-term-falls", "fell from 8 to 7", seen)
}
