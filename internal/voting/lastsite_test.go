package voting

import (
	"testing"

	"holdout/internal/voting/quorum"
)

// A folder of format 5 or 6 has a membership without FencedByPanel. A plan without a reason is never proposed.
func TestALastSiteFromAnOlderFolderComesToBeFencedByItsPanel(t *testing.T) {
	p := &plan{voters: quorum.Seat(quorum.Hosts(1), quorum.Hosts(3, 4, 5))}
	n := newBench(1, 2)
	n.planFence(p)
	if !p.voters.FencedByPanel || len(p.reasons) != 1 {
		t.Fatalf("the plan has %+v, for the reasons %q", p.voters, p.reasons)
	}
	p.reasons = nil
	n.planFence(p)
	if len(p.reasons) != 0 {
		t.Errorf("it is planned again: %q", p.reasons)
	}
}
