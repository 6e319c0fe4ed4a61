package recovery

import (
	"testing"
	"time"

	"holdout/internal/logpos"
	"holdout/internal/voting/protocol"
)

func TestErasAreOrderedByTheirOrders(t *testing.T) {
	noon := eraEpoch.Add(400 * 24 * time.Hour)
	first := NumberAfter(0, noon, 5)
	if second := NumberAfter(0, noon.Add(time.Second), 2); second <= first {
		t.Errorf("era %d, ordered later and unaware of %d, does not prevail", second, first)
	}
	if rival := NumberAfter(0, noon, 2); rival == first {
		t.Errorf("two founders share era %d", first)
	}
	if next := NumberAfter(first, time.Time{}, 2); next <= first {
		t.Errorf("with a clock that is behind, era %d follows %d", next, first)
	}
}

// termsLog is a log of which only the terms matter, from index 1 on.
type termsLog struct {
	protocol.Log
	terms []logpos.Term
}

func (l termsLog) Last() logpos.Position {
	return logpos.Position{Term: l.terms[len(l.terms)-1], Index: logpos.Index(len(l.terms))}
}

func (l termsLog) Term(i logpos.Index) (logpos.Term, error) { return l.terms[i-1], nil }

func TestWhatASuccessorKeeps(t *testing.T) {
	era, err := Era{}.Successor(termsLog{terms: []logpos.Term{1, 2, 3, 3, 5, 5}}, protocol.State{Self: protocol.FirstID(4), Commit: 3})
	if err != nil || era.Validate() != nil {
		t.Fatal(err, era.Validate())
	}
	for at, kept := range map[logpos.Position]bool{
		{}: true, {Term: 2, Index: 2}: true, {Term: 3, Index: 4}: true, {Term: 5, Index: 6}: true, {Term: era.FirstTerm() + 1, Index: 9}: true,
		{Term: 5, Index: 7}: false, {Term: 3, Index: 5}: false, {Term: 4, Index: 5}: false, {Term: 6, Index: 6}: false, {Term: 4, Index: 2}: false, // the last is of old disks that elected a leader
	} {
		if era.Keeps(at) != kept {
			t.Errorf("keeps %v: %v", at, !kept)
		}
	}
}

// Two sites share entries 3 and 4, which were never committed. One founds an era, and the other
// joins it and learns that they now are. Both die, and a site of the true history founds a later one.
func TestWhatARivalEraDeclaredCommittedIsNotKept(t *testing.T) {
	tail := termsLog{terms: []logpos.Term{1, 2, 2, 2}}
	rival, _ := Era{}.Successor(tail, protocol.State{Self: protocol.FirstID(1), Commit: 2})
	later, _ := Era{}.Successor(termsLog{terms: []logpos.Term{1, 2, 3, 3, 3}}, protocol.State{Self: protocol.FirstID(3), Commit: 5})
	joined, ok := rival.Join(tail, protocol.State{Self: protocol.FirstID(2), Term: 2, Commit: 2})
	if !ok {
		t.Fatal("a log that equals the founder's cannot join")
	}
	joined.State.Commit = 4
	if _, ok := later.Join(tail, joined.State); ok {
		t.Error("a log joins with committed entries that the era does not have")
	}
	if _, ok := later.Join(termsLog{terms: []logpos.Term{1, 2, 3}}, protocol.State{Self: protocol.FirstID(2), Term: rival.FirstTerm(), Commit: 3}); !ok {
		t.Error("a log that the founder's goes on from cannot join")
	}
}

func TestShownTermsRiseAndFitAFloat(t *testing.T) {
	now := time.Date(2027, time.March, 1, 0, 0, 0, 0, time.UTC)
	first := Era{Number: NumberAfter(0, now, 5)}.FirstTerm()
	second := Era{Number: NumberAfter(first.Era(), now, 1)}.FirstTerm()
	terms := []logpos.Term{7, logpos.EraTerms, first, first + 1, first + 900_000, second, second + 1, logpos.Limit - 1}
	for i, term := range terms[1:] {
		if before := terms[i]; term.Shown() <= before.Shown() || term.Shown() >= 1<<53 {
			t.Errorf("%d is shown as %d, and %d as %d", before, before.Shown(), term, term.Shown())
		}
	}
	if logpos.Term(7).Shown() != 7 {
		t.Error("a cluster that was never recovered does not show its own terms")
	}
}
