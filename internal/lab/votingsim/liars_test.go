package votingsim

import (
	"testing"

	"holdout/internal/lab/known"
	"holdout/internal/lab/votingsim/prose"
)

// Each site has one honest witness on its side of the cut, and the liar makes that a majority for both.
func TestAWitnessThatAgreesWithBothSidesOfACut(t *testing.T) {
	tell := func(nyc string) error {
		return must(ParseStory(`The cluster is down to ash, chi and the witnesses. 6 s pass. `+nyc+`.
			Chi and den are cut off from ash and lax. 15 s pass.`)).Tell(&prose.Path{}, Options{})
	}
	if err := tell("Nothing happens"); err != nil {
		t.Fatalf("with an honest witness: %v", err)
	}
	known.Limit(t, "witness-key-forks", "promise 3", tell("Nyc agrees with everybody"))
}
