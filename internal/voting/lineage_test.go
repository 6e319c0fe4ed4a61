package voting

import (
	"errors"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"holdout/internal/lab/known"
	"holdout/internal/logpos"
	"holdout/internal/voting/protocol"
	"holdout/internal/voting/quorum"
	"holdout/internal/voting/recovery"
)

func entriesOf(term logpos.Term, first, last logpos.Index) (entries []*pb.Entry) {
	for i := first; i <= last; i++ {
		entries = append(entries, &pb.Entry{Term: new(uint64(term)), Index: new(uint64(i))})
	}
	return entries
}

// following has taken entries 3 and 4 of term 5 from a leader whose mark is 7, and knows of neither that it is committed.
func following(t *testing.T) *bench {
	t.Helper()
	b := newBench(1, 2)
	b.vouched = true
	b.receive(2, &protocol.Append{Term: 5, Seat: b.self, Prev: logpos.Position{Term: 2, Index: 2}, Entries: entriesOf(5, 3, 4), Openings: []logpos.Position{{Term: 5, Index: 3, Mark: 7}}})
	if b.run(TickEvery); b.last != (logpos.Position{Term: 5, Index: 4, Mark: 7}) {
		t.Fatalf("its log ends at %#v", b.last)
	}
	return b
}

func TestTheLogsOfTwoLeadersOfOneTermAreNotSpliced(t *testing.T) {
	for mark, same := range map[logpos.Mark]bool{7: true, 8: false, 0: false} {
		at := logpos.Position{Term: 5, Index: 4, Mark: mark}
		for name, body := range map[string]protocol.Body{
			"entries after the term's": &protocol.Append{Term: 6, Seat: 1, Prev: at, Entries: entriesOf(5, 5, 5), Commit: 5},
			"entries across its start": &protocol.Append{Term: 6, Seat: 1, Prev: logpos.Position{Term: 2, Index: 2}, Entries: entriesOf(5, 3, 5), Commit: 5,
				Openings: []logpos.Position{{Term: 5, Index: 3, Mark: mark}}},
			"a heartbeat": &protocol.Heartbeat{Term: 6, Seat: 1, Last: logpos.Position{Term: 6, Index: 9, Mark: 1}, Held: at, Commit: 4},
			"a snapshot":  &protocol.Snapshot{Term: 6, Seat: 1, At: at, Members: following(t).members},
			"a probe":     &protocol.Probe{Applied: at},
		} {
			b := following(t)
			b.receive(2, body)
			if b.run(TickEvery); b.applied.Index >= 4 != same {
				t.Errorf("after %s with mark %d, it has applied %v", name, mark, b.applied)
			}
		}
	}
}

func TestReplacedEntriesLeaveTheLineage(t *testing.T) {
	b := following(t)
	b.receive(2, &protocol.Append{Term: 6, Seat: b.self, Prev: logpos.Position{Term: 2, Index: 2}, Entries: slices.Concat(entriesOf(4, 3, 3), entriesOf(6, 4, 5)),
		Openings: []logpos.Position{{Term: 4, Index: 3, Mark: 3}, {Term: 6, Index: 4, Mark: 9}}})
	if got, want := b.Output().Writes[0].State.Lineage, (logpos.Lineage{{Term: 1, Mark: 0, First: 1, Last: 1}, {Term: 2, Mark: 0, First: 2, Last: 2}, {Term: 4, Mark: 3, First: 3, Last: 3}, {Term: 6, Mark: 9, First: 4, Last: 5}}); !slices.Equal(got, want) {
		t.Errorf("it writes %v", got)
	}
}

func TestALeaderOnALogWithoutMarksDrawsOneAndKeepsItsLineage(t *testing.T) {
	b := newBench(1, 2)
	if b.lead(t); b.last.Mark == 0 || len(b.synced.Lineage) == 0 {
		t.Errorf("it has the mark %d, and keeps %v", b.last.Mark, b.synced.Lineage)
	}
}

// An era that has used a quarter of its terms leaps no more, so that old disks go on with the very next term.
func TestHistoriesAreToldApartWhenAnEraHasRunOutOfLeaps(t *testing.T) {
	late := recovery.Era{Number: 5001}.FirstTerm() + logpos.EraTerms/4
	original, copied := newBench(1, late), newBench(2, late)
	if original.outgrow(t) != late+1 || copied.outgrow(t) != late+1 {
		t.Fatalf("they lead terms %d and %d", original.term, copied.term)
	}
	if copied.HearCommitted(copied.now, "a store", original.applied); copied.leads() {
		t.Error("it takes the other history's entry for its own")
	}
}

func TestARecoveryKeepsNothingOfAnotherLeaderOfItsLastTerm(t *testing.T) {
	original, copied := newBench(1, 2), newBench(1, 2)
	original.outgrow(t)
	copied.outgrow(t)
	era, err := recovery.Era{}.Successor(original, original.synced)
	if err != nil || era.Validate() != nil || !era.Keeps(original.applied) || era.Keeps(copied.applied) {
		t.Errorf("the era keeps %v: %v", era.Kept, err)
	}
	state := copied.synced
	state.Self = protocol.FirstID(2)
	if _, ok := era.Join(copied, state); ok {
		t.Error("the other log joins it")
	}
	if on := (recovery.Era{}).SuccessorAt(1, original.applied); on.Keeps(copied.applied) || on.FoundOnStores().State.Lineage.Marked(genesis) != genesis ||
		on.FoundOnStores().State.Lineage.Clashes(original.applied) {
		t.Errorf("one from the stores keeps %v", on.Kept)
	}
}

// The position is of a term that the log has had, and has lost to damage.
func TestAPositionThatCannotBeProvedIsNoAgreementAndStopsNobody(t *testing.T) {
	b := restartedAfter(8192, 1, true)
	b.lineage = slices.Delete(slices.Clone(b.lineage), 3, 4096)
	term := logpos.Term(3 + leastLeap + 100)
	at := logpos.Position{Term: term, Index: 103, Mark: logpos.Mark(term)}
	b.lead(t)
	if agreed := b.HearCommitted(b.now, "a store", at); agreed || !b.CannotProve(at) || !b.leads() {
		t.Errorf("agreed is %v, and leading %v", agreed, b.leads())
	}
	if got := b.LastOf(term); got != (logpos.Position{}) {
		t.Errorf("it shows a gateway %v", got)
	}
	if !b.Contradicts(logpos.Position{Term: term, Index: 103}) {
		t.Error("it takes a position without a mark for one of that term")
	}
}

func TestASnapshotMustShowWhatItReplaces(t *testing.T) {
	for name, c := range map[string]struct {
		middle logpos.Lineage
		taken  bool
	}{
		"it has the entry":     {logpos.Lineage{{Term: 5, Mark: 7, First: 3, Last: 8}}, true},
		"another leader's":     {logpos.Lineage{{Term: 5, Mark: 8, First: 3, Last: 8}}, false},
		"it left that term":    {logpos.Lineage{{Term: 5, Mark: 7, First: 3, Last: 3}, {Term: 6, Mark: 1, First: 4, Last: 8}}, false},
		"it has forgotten why": {nil, false},
	} {
		b := following(t)
		b.receive(2, &protocol.Probe{Applied: b.last})
		at := logpos.Position{Term: 9, Index: 50, Mark: 4}
		b.receive(2, &protocol.Snapshot{Term: 9, Seat: b.self, At: at, Members: b.members, Lineage: slices.Concat(logpos.Lineage{{Term: 2, Mark: 0, First: 2, Last: 2}}, c.middle, logpos.Lineage{{Term: 9, Mark: 4, First: 9, Last: 50}})})
		if b.applied == at != c.taken {
			t.Errorf("%s, and the log is at %v", name, b.applied)
		}
	}
}

// Nobody who knew the true history, which had reached 5@2, was in touch when the operator recovered from the short one.
func TestARecoveryKeepsNothingOfAHistoryThatItsFounderNeverHeardOf(t *testing.T) {
	for _, terms := range []int{3, 3 * logpos.RecentSpans} {
		founder := restartedAfter(terms, 1, true)
		era, err := recovery.Era{}.Successor(founder, founder.synced)
		if err != nil || era.Validate() != nil || len(era.Lineage) > logpos.RecentSpans+3 {
			t.Fatalf("the era is %+v: %v", era, err)
		}
		if era.Had(logpos.Position{Term: 2, Index: 5}) || !era.Had(logpos.Position{Term: 2, Index: 2}) || !era.Had(founder.applied) {
			t.Errorf("after %d terms it misjudges a store by %v", terms, era.Lineage)
		}
		for log, kept := range map[*bench]bool{newBench(2, 2, 2, 2, 2): false, newBench(2, 2): true} {
			state := log.synced
			state.Self = protocol.FirstID(2)
			if _, ok := era.Join(log, state); ok != kept {
				t.Errorf("after %d terms, that a log at %v joins is %v", terms, log.applied, ok)
			}
		}
	}
}

func TestAWitnessOfAnotherLeaderOfTheTermAcknowledgesNothing(t *testing.T) {
	b := newBench(1, 2)
	term := b.lead(t)
	marker := b.last
	for _, marker.Mark = range []logpos.Mark{marker.Mark + 1, marker.Mark} {
		b.receive(3, &protocol.HeartbeatReply{Term: term, For: term, Sent: b.now, Vouched: true, Marker: marker})
		if counts := b.Node.lead.peers[3].marker != 0; counts != (marker == b.last) {
			t.Errorf("that the marker %#v counts is %v", marker, counts)
		}
	}
}

// Old disks have led a term far beyond the true history's, and resigned it.
func TestAResignationInAnotherHistoryVoidsNoGrant(t *testing.T) {
	b := following(t)
	b.now = time.Minute
	b.receive(2, &protocol.Probe{Resigned: 400_000})
	b.receive(2, &protocol.Heartbeat{Term: 5, Last: b.last, Grant: time.Second})
	if !b.hasGranted(b.term+1, b.resigned) || b.currentLeader() != 2 {
		t.Errorf("it takes term %d to be resigned, and the leader to be %d", b.resigned, b.currentLeader())
	}
	if b.receive(2, &protocol.Probe{Resigned: 5}); b.hasGranted(b.term+1, b.resigned) {
		t.Error("its own leader's resignation does not free it")
	}
}

// The candidate has met the other history, and believes its resignation. The voters still hold up the lease of term 5.
func TestACandidateFromAnotherHistorysTermCutsNoLeaseShort(t *testing.T) {
	for resigned, voted := range map[logpos.Term]bool{400_000: false, 5: true} {
		b := following(t)
		b.now = time.Minute
		w := NewWitness(Config{Host: 3, Sites: quorum.Hosts(1, 2)}, protocol.WitnessState{Self: protocol.FirstID(3)}, 0)
		hb := &protocol.Heartbeat{Term: 5, Last: b.last, Grant: time.Second}
		req := &protocol.VoteRequest{Term: resigned + 1, Last: b.last, Resigned: resigned}
		for _, body := range []protocol.Body{hb, req} {
			b.receive(2, body)
			w.Receive(b.now, protocol.Message{From: protocol.FirstID(2), To: 3, Body: body})
		}
		if (b.term == req.Term) != voted || (w.state.Term == req.Term) != voted {
			t.Errorf("told that term %d is resigned, the site is in term %d and the witness in %d", resigned, b.term, w.state.Term)
		}
	}
}

// The witness has no seat, and its marker is far beyond the log. Release 1.0.0 wrote its state, which so has no released position.
func TestAWitnessIsHeardBeforeTheFormatIsRaised(t *testing.T) {
	b := newBench(1, 2)
	b.lead(t)
	w := NewWitness(Config{Host: 3, Sites: quorum.Hosts(1, 2)}, protocol.WitnessState{Self: protocol.FirstID(3), Term: 2, Marker: logpos.Position{Term: 2, Index: 400}}, 0)
	b.talkTo(w)
	var seen error
	if b.leads() {
		seen = errors.New("the log leads on without what the witness has seen")
	}
	known.Limit(t, "old-disks-before-the-raise", "leads on", seen)
}

// A store of an earlier term may be of a history that the founder's stores had left, and the only copy of its writes.
func TestARecoveryFromStoresVouchesForNoEarlierTerm(t *testing.T) {
	era := recovery.Era{}.SuccessorAt(1, logpos.Position{Term: 5000, Index: 90, Mark: 7})
	if era.Had(logpos.Position{Term: 2, Index: 50, Mark: 3}) {
		t.Error("that store is refilled, and its data is not kept")
	}
	if pieced := era.Apart(); era.Validate() != nil || !era.Had(era.End) || !era.Had(logpos.Position{Term: 5000, Index: 80, Mark: 7}) || !pieced.Had(pieced.End) {
		t.Errorf("the era sets aside its own stores: %+v", era)
	}
}

// The site is intact, and has all of its term that the leader had. It is away while the others hold thousands of
// elections, and trim their logs.
func TestASiteThatWasAwayForThousandsOfElections(t *testing.T) {
	away, stayed := following(t), following(t)
	elect := func(b *bench) {
		at := logpos.Position{Term: b.term + 1, Index: b.last.Index + 1, Mark: logpos.Mark(b.term + 1)}
		b.receive(2, &protocol.Append{Term: at.Term, Seat: b.self, Prev: b.last, Entries: entriesOf(at.Term, at.Index, at.Index), Openings: []logpos.Position{at}, Commit: at.Index})
		b.run(TickEvery)
	}
	elect(away)
	for range 5000 {
		elect(stayed)
		stayed.trimmed = stayed.applied.Index - 1
	}
	left, at := away.applied, stayed.applied
	if !stayed.HearCommitted(stayed.now, "a store", left) || stayed.CannotProve(left) || stayed.LastOf(left.Term) != left {
		t.Errorf("a store or a gateway at %v is not taken back", left)
	}
	away.receive(2, &protocol.Snapshot{Term: at.Term, Seat: away.self, At: at, Members: away.members, Lineage: stayed.lineage.UpTo(at.Index)})
	if at.Index < 5000 || away.applied != at {
		t.Errorf("it refuses the snapshot at %v", at)
	}
}
