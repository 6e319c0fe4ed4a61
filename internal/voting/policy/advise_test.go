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

func TestOnlyALinkThatHasShrunkMovesTheLead(t *testing.T) {
	for peak, moves := range map[uint64]bool{240_000: false, 700_000: true} {
		s := sound(3, 3)
		s.Leader, s.Demand.Log, s.PeakLog = 1, 240_000, peak
		for site, reach := range s.Reach {
			for i, l := range reach.Links {
				if s.Sites.Has(l.To) && (site == s.Leader || l.To == s.Leader) {
					reach.Links[i].Capacity = protocol.Capacity{Out: 230_000, In: 230_000}
				}
			}
		}
		if rivals := Advise(&s).Rivals; (rivals != nil) != moves {
			t.Errorf("after a peak of %d, the rivals are %+v", peak, rivals)
		}
	}
}
