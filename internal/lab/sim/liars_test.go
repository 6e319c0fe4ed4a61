package sim

import (
	"fmt"
	"testing"

	"holdout/internal/lab/known"
	"holdout/internal/lab/sim/prose"
)

// The table of stolen keys says that a witness's cannot stop sites that have a quorum without it.
func TestNoFibOfAWitnessStopsWrites(t *testing.T) {
	for i, fib := range fibs {
		if testing.Short() && i%8 != 0 {
			continue
		}
		t.Run(fib.name, func(t *testing.T) {
			t.Parallel()
			for _, sites := range []int{2, 3} {
				story := must(ParseStory(fmt.Sprintf(`The cluster is down to %d sites and three witnesses. 6 s pass.
					Each entry point sends a request every 100 ms. 500 ms pass. Nyc tells fib %d.
					For 8 s, writes never pause for more than 1500 ms.
					The leader dies. Within 8 s, writes resume. Within 2 s, reads resume.`, sites, i)))
				if err := story.Tell(&prose.Path{}, Options{}); err != nil {
					t.Errorf("at %d sites: %v", sites, err)
				}
			}
		})
	}
}

// Each site has one honest witness on its side of the cut, and the liar makes that a majority for both.
func TestAWitnessThatAgreesWithBothSidesOfACut(t *testing.T) {
	tell := func(nyc string) error {
		return must(ParseStory(`The cluster is down to ash, chi and the witnesses. 6 s pass. `+nyc+`.
			Chi and den are cut off from ash and lax. 15 s pass.`)).Tell(&prose.Path{}, Options{})
	}
	if err := tell("Nothing happens"); err != nil {
		t.Fatalf("with an honest witness: %v", err)
	}
	known.Bug(t, "witness-key-forks", "promise 3", tell("Nyc agrees with everybody"))
}

// No quorum rule helps here. The sites must take the honest witnesses for dead, and then either must outlive the other beside nyc alone.
func TestAWitnessThatAgreesWithBothSidesOnceTheOthersAreCutOff(t *testing.T) {
	tell := func(end string) error {
		return must(ParseStory(`The cluster is down to ash, chi and the witnesses. 6 s pass.
			Den is isolated. 15 s pass. Lax is isolated. 15 s pass. `+end)).Tell(&prose.Path{}, Options{})
	}
	for _, honest := range []string{"Ash dies. Writes resume as promised.", "Chi dies. Writes resume as promised.", "Chi is cut off from ash. 15 s pass."} {
		if err := tell(honest); err != nil {
			t.Fatalf("%s %v", honest, err)
		}
	}
	known.Bug(t, "witness-key-forks", "promise 3", tell("Nyc agrees with everybody. Chi is cut off from ash. 15 s pass."))
}

// The lead moves as if the link were cut, but the damper holds, and writes go on.
func TestAGatewayThatLiesAboutItsLinksMovesNoLead(t *testing.T) {
	tell := func(nyc, end string) error {
		return must(ParseStory(`The cluster is down to 3 sites and three witnesses. 6 s pass. `+nyc+`.
			30 s pass. We start counting. `+end)).Tell(&prose.Path{}, Options{})
	}
	const lie, stays = "The gateway of nyc claims not to hear the leader", "60 s pass. The leader has changed at most 0 times."
	if err := tell("Nothing happens", stays); err != nil {
		t.Fatalf("with an honest gateway: %v", err)
	}
	if err := tell(lie, "For 60 s, writes never pause for more than 1500 ms. The leader has changed at most 3 times."); err != nil {
		t.Fatal(err)
	}
	known.Bug(t, "gateway-key-moves-the-lead", "changed", tell(lie, stays))
}
