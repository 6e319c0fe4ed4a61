package votingsim

import (
	"testing"
	"time"

	"holdout/internal/lab/known"
	"holdout/internal/lab/votingsim/prose"
	"holdout/internal/voting/policy"
	"holdout/internal/voting/quorum"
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
	if err := tell("The clock of den stops."); err != nil {
		t.Error(err)
	}
}

// While no gateway is in touch, the last witness's death looks at first like a part of an orderly shutdown.
func TestAWitnessThatDiesWithTheLastGatewayLosesItsSeat(t *testing.T) {
	tell := func(gateways string) error {
		return must(ParseStory(`The cluster is down to ash, chi and nyc. The panel is nyc.
			The gateways of `+gateways+` die. Nyc dies. Within 15 s, the panel is ash.`)).Tell(&prose.Path{}, Options{})
	}
	if err := tell("lax and nyc"); err != nil {
		t.Fatalf("with a gateway left: %v", err)
	}
	if err := tell("lax, den and nyc"); err != nil {
		t.Error(err)
	}
}

// The layout's only witness keeps its seat while it is dead. It returns as a suspect, which with the lost site would be a quorum.
func TestTheTopRankedSiteGoesOnWhenTheOnlyEntryPointReturns(t *testing.T) {
	tell := func(remedy string) error {
		return must(ParseStory(`The cluster is founded without lax and den. The cluster is down to ash, chi and nyc.
			The gateways of lax, den and nyc die. Nyc dies. 16 s pass. Chi dies. 16 s pass.
			Nyc returns. The gateway of nyc returns. 3 s pass. `+remedy+` Within 10 s, writes resume.`)).Tell(&prose.Path{}, Options{})
	}
	for _, remedy := range []string{"Chi returns.", "An operator looks at nyc. The operator vouches for nyc."} {
		if err := tell(remedy); err != nil {
			t.Fatalf("%s: %v", remedy, err)
		}
	}
	known.Bug(t, "only-witness-returns-to-one-site", `"Within 10 s, writes resume": it does not happen`, tell(""))
}

// At two sites with two witnesses, the top-ranked site is spare only if both witnesses can vote.
func TestTheOutlookDoesNotCountOnASeatedWitnessWhoseClockHasStopped(t *testing.T) {
	w := newWorld(1, Options{})
	if err := w.play(func() {
		w.startCluster()
		w.shrinkTo(2, 2)
		leader := w.hosts[w.leader().First()].site.node
		w.each(w.pick(w.up()&allWitnesses), func(h *host) { h.setClockRate(stopped) })
		w.runUntil(5*time.Second, func() bool { return leader.Survey().Voteless != 0 })
		survey := leader.Survey()
		if downfall := policy.Downfall(survey, func(quorum.HostSet) bool { return true }); survey.Voteless&survey.Voters.Panel == 0 || len(downfall) != 1 {
			t.Errorf("the downfall is %v, with %s on the panel and %s unable to vote", downfall, names(survey.Voters.Panel), names(survey.Voteless))
		}
	}); err != nil {
		t.Error(err)
	}
}
