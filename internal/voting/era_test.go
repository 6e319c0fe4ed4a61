package voting

import (
	"testing"
	"time"

	"holdout/internal/voting/quorum"
	"holdout/internal/voting/recovery"
)

// The lost voters may have added a site that no survivor has heard of, and that site can found the next era.
func TestAfterARecoveryNobodyKnowsThatAllSitesAnswer(t *testing.T) {
	b, sites := newBench(1, 2), quorum.Hosts(1, 2)
	if !b.unfenced(sites).Has(3) {
		t.Error("in the first era all sites answer, and a silent witness is feared")
	}
	if b.term = (recovery.Era{Number: recovery.NumberAfter(0, time.Time{}, 1)}).FirstTerm(); b.unfenced(sites).Has(3) {
		t.Error("in a later era, a silent witness is taken to know of no recovery")
	}
}
