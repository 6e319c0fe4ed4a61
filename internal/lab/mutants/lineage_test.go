package mutants

import (
	"os"
	"os/exec"
	"strings"
	"testing"
)

var lineageRules = []mutant{
	without("a leader draws a mark", "returning_site_keeps_the_lineage", twoLineages,
		edit{"election.go", "n.drawFor(term)", ""}),
	without("marks go with the entries", "returning_site_keeps_the_lineage", twoLineages,
		edit{"raft.go", ", Openings: n.openings(prev, entries)", ""}),
	without("a snapshot has the whole lineage", "returning_site_keeps_the_lineage", twoLineages,
		edit{"raft.go", "n.lineage.UpTo(at.Index)", "n.lineage.UpTo(at.Index).Since(at.Index)"}),
}

// These rules matter only once there are two histories, where a story ends. In place of a story, each has a test of the core.
var twoHistoryRules = []mutant{
	without("a mark does not follow from the draw of the term", "TestACopyOfADiskThatDrawsTheSameTerm", nothing,
		edit{"lineage.go", "rand.NewPCG(n.cfg.MarkSeed,", "rand.NewPCG(0,"}),
	without("entries are not put after another leader's of their term", "TestTheLogsOfTwoLeadersOfOneTermAreNotSpliced", nothing,
		edit{"follower.go", " || n.splices(m)", ""}),
	without("a snapshot shows what it replaces", "TestASnapshotMustShowWhatItReplaces", nothing,
		edit{"follower.go", " || n.wouldLoseTo(m)", ""}),
	without("no term is forgotten", "TestASiteThatWasAwayForThousandsOfElections", nothing,
		edit{"lineage.go", "n.lineage = l\n", "n.lineage = l[max(0, len(l)-4096):]\n"}),
	without("what cannot be proved is no agreement", "TestAPositionThatCannotBeProvedIsNoAgreementAndStopsNobody", nothing,
		edit{"../logpos/compare.go", "return Unknown // a marked", "return Contained // a marked"}),
	without("a recovery keeps only what its founder's lineage proves", "TestARecoveryKeepsNothingOfAHistoryThatItsFounderNeverHeardOf", nothing,
		edit{"recovery/era.go", "len(e.Lineage) == 0 ||", "true ||"}),
	without("a marker counts only with the leader's mark", "TestAWitnessOfAnotherLeaderOfTheTermAcknowledgesNothing", nothing,
		edit{"lease.go", "!n.lineage.Clashes(reply.Marker) && ", ""}),
	without("a voter believes no resignation of a term that it has not reached", "TestACandidateFromAnotherHistorysTermCutsNoLeaseShort", nothing,
		edit{"voter.go", "if resigned > term {", "if false {"}),
	without("a witness is given no marker before it is heard", "TestAWitnessIsGivenNoMarkerBeforeItIsHeard", nothing,
		edit{"lease.go", " && n.links[h].told", ""}),
	without("witnesses that have agreed are heard together", "TestALeaderThatComesBackWithItsMemoryHeedsItsWitnesses", nothing,
		edit{"links.go", "n.noteDissent(said)", ""}),
	without("a marker beyond the leader's log gives no lease", "TestAMarkerBeyondTheLeadersOwnLogGivesNoLease", nothing,
		edit{"lease.go", "reply.Marker.Index > n.last.Index", "false"}),
	without("a leader that has forgotten entries takes its last ones again", "TestALeaderThatComesBackWithItsMemoryTakesItsLastEntriesAgain", nothing,
		edit{"follower.go", "n.outwrittenBy(m)", "false"}),
	without("a site that disowns entries is a suspect", "TestASiteThatDisownsEntriesIsASuspectUntilItHasCaughtUp", nothing,
		edit{"dissent.go", "= true, false, n.rand", "= false, true, n.rand"}),
	without("a candidate's log shows what a leader has forgotten", "TestAVoteNamesNoEntryThatACandidateShowsToBeInDoubt", nothing,
		edit{"election.go", "n.outwritten(req.Last)", "false"}),
	without("a former leader commits its last entries only on a leader's word", "TestAFormerLeaderCommitsNoneOfItsLastEntriesOnAFollowersWord", nothing,
		edit{"election.go", "if n.last == n.wrote {", "if false {"}),
	without("a recovery keeps a term only with its mark", "TestARecoveryKeepsNothingOfAnotherLeaderOfItsLastTerm", nothing,
		edit{"recovery/era.go", "Mark: s.Mark}}", "Mark: p.Mark}}"}),
}

func TestEachRuleAboutTwoHistoriesIsMissed(t *testing.T) {
	binary := buildMutants(t, coreDir, twoHistoryRules)
	for _, m := range twoHistoryRules {
		run := exec.CommandContext(t.Context(), binary, "-test.run=^"+m.story+"$")
		run.Env = append(os.Environ(), mutantVariable+"="+m.rule)
		if out, _ := run.CombinedOutput(); !strings.Contains(string(out), "--- FAIL: "+m.story) {
			t.Errorf("%s does not miss the rule that %s: %s", m.story, m.rule, out)
		}
	}
}
