package policy

import (
	"testing"

	"holdout/internal/voting/protocol"
)

// Values that compress well make the requests twenty times the log. The leader's links are in use, and so
// are never tried, while the others find their limit and tell it. All are alike, so the lead must stay.
func TestAFloodThatCompressesMovesNoLead(t *testing.T) {
	s := sound(3, 3)
	s.Leader, s.Demand = 1, protocol.Demand{Log: 200_000, Requests: 4_000_000, Replies: 20_000}
	for site, reach := range s.Reach {
		for i, l := range reach.Links {
			if s.Sites.Has(l.To) && site != s.Leader {
				reach.Links[i].Capacity.Out = 260_000
			}
			if s.Sites.Has(l.To) && l.To != s.Leader {
				reach.Links[i].Capacity.In = 260_000
			}
		}
	}
	if rivals := Advise(&s).Rivals; rivals != nil {
		t.Errorf("the lead would move: %+v", rivals)
	}
}

func TestOnlyALinkUnderTheMinimumMovesTheLead(t *testing.T) {
	for thinBelow, moves := range map[uint64]bool{230_000: false, 700_000: true} {
		s := sound(3, 3)
		s.Leader, s.Demand.Log, s.ThinBelow = 1, 240_000, thinBelow
		for site, reach := range s.Reach {
			for i, l := range reach.Links {
				if s.Sites.Has(l.To) && (site == s.Leader || l.To == s.Leader) {
					reach.Links[i].Capacity = protocol.Capacity{Out: 230_000, In: 230_000}
				}
			}
		}
		if rivals := Advise(&s).Rivals; (rivals != nil) != moves {
			t.Errorf("with a minimum of %d, the rivals are %+v", thinBelow, rivals)
		}
	}
}

// The leader's link to site 2 has shown a limit, and the others' links have not. Site 5 may have died, but then no leader can keep it.
func TestAMoveForBetterLinksIsUrgentOnlyIfItSavesASeat(t *testing.T) {
	const demand = 34_000_000
	for _, dead := range []hosts{0, one(5)} {
		for limit, urgent := range map[uint64]bool{demand * 2 / 3: false, demand / 3: true} {
			s := sound(5, 3)
			s.Leader, s.Demand.Log = 1, demand
			s.Fit &^= dead
			for site, reach := range s.Reach {
				for i, l := range reach.Links {
					if site == s.Leader && l.To == 2 {
						reach.Links[i].Capacity.Out = limit
					}
				}
				reach.Hears &^= dead
				if s.Reach[site] = reach; dead.Has(site) {
					delete(s.Reach, site)
				}
			}
			if rivals := Advise(&s).Rivals; len(rivals) == 0 || rivals[0].Urgent != urgent {
				t.Errorf("with %d dead and a limit of %d, the rivals are %+v", dead.Len(), limit, rivals)
			}
		}
	}
}
