package votingsim

import (
	"testing"

	"holdout/internal/lab/known"
	"holdout/internal/lab/votingsim/prose"
)

// A witness whose clock stands still answers heartbeats, but its promise never ends, so it votes for no successor.
func TestAWitnessWhoseClockHasStoppedLosesItsSeat(t *testing.T) {
	tell := func(fault string) error {
		return must(ParseStory(`The cluster is down to ash, chi, nyc and den. Ash takes the lead. Ash is told to keep the lead.
			`+fault+` 20 s pass. Ash leads. Ash dies. 1 s passes. Within 9 s, writes resume.`)).Tell(&prose.Path{}, Options{})
	}
	if err := tell("Den dies."); err != nil {
		t.Fatalf("with a dead witness: %v", err)
	}
	known.Bug(t, "witness-with-stopped-clock-keeps-its-seat", `"Within 9 s, writes resume": it does not happen`, tell("The clock of den stops."))
}

// While no gateway is in touch, the leader takes the last witness's death for a part of an orderly shutdown.
func TestAWitnessThatDiesWithTheLastGatewayLosesItsSeat(t *testing.T) {
	tell := func(gateways string) error {
		return must(ParseStory(`The cluster is down to ash, chi and nyc. The panel is nyc.
			The gateways of `+gateways+` die. Nyc dies. Within 15 s, the panel is ash.`)).Tell(&prose.Path{}, Options{})
	}
	if err := tell("lax and nyc"); err != nil {
		t.Fatalf("with a gateway left: %v", err)
	}
	known.Bug(t, "dead-witness-keeps-its-seat", `"Within 15 s, the panel is ash": it does not happen`, tell("lax, den and nyc"))
}
