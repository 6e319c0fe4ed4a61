package policy

import (
	"testing"
	"time"

	"holdout/internal/voting"
	"holdout/internal/voting/quorum"
)

// Site 1 is the best placed, and site 3 the worst.
func TestWhereTheLeadGoesAmongSitesThatAreShortOfCores(t *testing.T) {
	for name, c := range map[string]struct {
		leader, successor host
		lost              [3]uint8
	}{
		"to the best placed that is clearly better": {1, 2, [3]uint8{53, 20, 0}},
		"past one that is hardly better":            {1, 3, [3]uint8{53, 40, 0}},
		"nowhere if all are short":                  {1, 0, [3]uint8{53, 20, 20}},
		"away from far the worst of the short":      {1, 2, [3]uint8{75, 30, 25}},
		"to one that runs twice as much":            {1, 2, [3]uint8{75, 45, 45}},
		"not back to one that is barely over it":    {2, 0, [3]uint8{45, 5, 5}},
		"back to one that has recovered":            {2, 1, [3]uint8{20, 5, 5}},
		"back to one that is no worse off":          {2, 1, [3]uint8{30, 29, 29}},
	} {
		s := Sound(quorum.Hosts(1, 2, 3), quorum.Hosts(4, 5, 6))
		s.Leader = c.leader
		for site, reach := range s.Reach {
			for i := range reach.Links {
				reach.Links[i].RoundTrip = time.Duration(site) * 10 * time.Millisecond
			}
			if reach.Starvation = c.lost[site-1]; reach.Starvation >= voting.Starved {
				s.Starved |= one(site)
			}
			s.Reach[site] = reach
		}
		var got host
		if rivals := Advise(&s).Rivals; rivals != nil {
			got = rivals[0].Host
		}
		if got != c.successor {
			t.Errorf("%s: the lead goes to %d, and not to %d", name, got, c.successor)
		}
	}
}

// A link with too little to spare is no reason for haste, and a starved leader's links read like that.
func TestAStarvedLeaderIsLeftAtOnceWhateverItsLinksRead(t *testing.T) {
	s := Sound(quorum.Hosts(1, 2), quorum.Hosts(4, 5, 6))
	s.Leader, s.Starved, s.Demand.Log = 1, one(1), 1_000_000
	reach := s.Reach[1]
	reach.Starvation, reach.Links[1].Capacity.Out = 75, s.Demand.Log
	s.Reach[1] = reach
	if rivals := Advise(&s).Rivals; len(rivals) != 1 || !rivals[0].Urgent {
		t.Errorf("the rivals are %+v", rivals)
	}
}

// A follower that is short of cores reads the log slowly, so its link looks thin from whichever site leads.
func TestAFollowerThatIsShortOfCoresMovesNoLead(t *testing.T) {
	for lost, moves := range map[uint8]bool{0: true, 40: false} {
		s := Sound(quorum.Hosts(1, 2, 3), quorum.Hosts(4, 5, 6))
		s.Leader, s.Demand.Log, s.Short = 1, 17_000_000, map[host]uint8{3: lost}
		s.Reach[1].Links[1].Capacity.Out = s.Demand.Log / 4
		if rivals := Advise(&s).Rivals; (rivals != nil) != moves {
			t.Errorf("with %d%% lost, the rivals are %+v", lost, rivals)
		}
	}
}
