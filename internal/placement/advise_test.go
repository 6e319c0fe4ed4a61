package placement

import (
	"testing"

	"holdout/internal/voting"
)

// Values that compress well make the requests twenty times the log. The leader's links are in use, and so
// are never tried, while the others find their limit and tell it. All are alike, so the lead must stay.
func TestAFloodThatCompressesMovesNoLead(t *testing.T) {
	s := sound(3, 3)
	s.Leader, s.Demand = 1, voting.Demand{Log: 200_000, Requests: 4_000_000, Replies: 20_000}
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
