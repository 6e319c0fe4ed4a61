package voting

import (
	"testing"

	"holdout/internal/voting/quorum"
)

func TestRivalsThatKeepSplittingTheVoteTakeTurns(t *testing.T) {
	waits := map[Time]bool{}
	for h := range quorum.Hosts(1, 2, 4, 7, 9).All() {
		n, split := &Node{}, &round{taken: quorum.Hosts(3)}
		n.cfg.Host = h
		n.members.Voters = quorum.Seat(quorum.Hosts(1, 2, 4, 7, 9), 0)
		if n.afterSplit(split)+n.afterSplit(split) != 0 {
			t.Errorf("host %d waits after a split that chance may well end", h)
		}
		waits[n.afterSplit(split)/roundTime] = true
	}
	if len(waits) != 5 {
		t.Errorf("five sites have only these turns: %v", waits)
	}
}
