package voting

import (
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"holdout/internal/logpos"
	"holdout/internal/voting/protocol"
	"holdout/internal/voting/quorum"
	"holdout/internal/voting/recovery"
)

// The simulator's judge ends a run as soon as there are two histories. These tests are about what happens then.

// bench is site 1 on a disk that syncs at once.
type bench struct {
	*Node
	entries []*pb.Entry // after genesis
	now     Time
	trimmed logpos.Index
}

func (b *bench) Base() logpos.Position {
	if b.trimmed == 0 {
		return genesis
	}
	return protocol.PositionOf(b.entries[b.trimmed-2])
}

func (b *bench) Last() logpos.Position {
	if len(b.entries) == 0 {
		return genesis
	}
	return protocol.PositionOf(b.entries[len(b.entries)-1])
}

func (b *bench) Term(i logpos.Index) (logpos.Term, error) {
	switch {
	case i < b.Base().Index:
		return 0, raft.ErrCompacted
	case i == genesis.Index:
		return genesis.Term, nil
	case i > b.Last().Index:
		return 0, raft.ErrUnavailable
	}
	return logpos.Term(b.entries[i-2].GetTerm()), nil
}

func (b *bench) Entries(lo, hi logpos.Index, _ uint64) ([]*pb.Entry, error) {
	return b.entries[lo-2 : hi-2], nil
}

var starts atomic.Uint64

// newBench has applied an entry of each of these terms, from index 2 on. It is a quorum by itself.
func newBench(seed uint64, terms ...logpos.Term) *bench {
	b := new(bench)
	for i, term := range terms {
		b.entries = append(b.entries, &pb.Entry{Term: new(uint64(term)), Index: new(uint64(i + 2))})
	}
	cfg := Config{Host: 1, Sites: quorum.Hosts(1, 2), Timing: DefaultTiming(), Seed: seed, MarkSeed: starts.Add(1)}
	state := Genesis(cfg).State
	state.Term, state.Commit, state.Applied = b.Last().Term, b.Last().Index, b.Last().Index
	cfg.Witnesses = quorum.Hosts(3)
	b.Node = NewNode(cfg, b, state, 0)
	b.SetCopy(protocol.Copy{Whole: true})
	return b
}

func (b *bench) run(d time.Duration) {
	for end := b.now + d; b.now < end; b.now += TickEvery {
		b.Tick(b.now)
		out := b.Output()
		for _, w := range out.Writes {
			b.entries = append(b.entries, w.Entries...)
			b.Synced(b.now, w.Seq)
		}
	}
}

func (b *bench) lead(t *testing.T) logpos.Term {
	t.Helper()
	if err := b.VouchForDisk(b.nonce); err != nil {
		t.Fatal(err)
	}
	b.run(3 * time.Second)
	term, leading := b.Leading()
	if !leading {
		t.Fatalf("it does not lead: %s", b.Status(b.now).Refusal)
	}
	return term
}

func (b *bench) receive(from quorum.Host, body protocol.Body) {
	b.Receive(b.now, protocol.Message{From: protocol.FirstID(from), To: 1, Body: body})
}

func (b *bench) leads() bool { return b.Node.lead != nil }

func TestALeaderResignsOnWordOfAnEntryThatItLacks(t *testing.T) {
	for name, tell := range map[string]func(*bench, logpos.Position){
		"a store":   func(b *bench, at logpos.Position) { b.HearCommitted(b.now, "a store", at) },
		"a site":    func(b *bench, at logpos.Position) { b.receive(2, &protocol.Probe{Applied: at}) },
		"a witness": func(b *bench, at logpos.Position) { b.receive(3, &protocol.ProbeReply{Released: at}) },
	} {
		for _, lost := range []logpos.Position{{Term: 2, Index: 4}, {Term: 2, Index: 400}, {Term: 3, Index: 400}} { // where it has another entry by now, and beyond its end
			b := newBench(1, 2, 2)
			b.lead(t)
			if tell(b, lost); b.leads() {
				t.Errorf("it leads on, though %s knows of %v", name, lost)
			}
			if b.run(time.Minute); b.leads() || !strings.Contains(b.Status(b.now).Refusal, "lacks acknowledged writes") {
				t.Errorf("a minute after %s told of %v, its refusal is %q", name, lost, b.Status(b.now).Refusal)
			}
		}
		b := newBench(1, 2, 2)
		b.lead(t)
		if tell(b, logpos.Position{Term: 2, Index: 3}); !b.leads() {
			t.Errorf("it resigns, though it has all that %s knows of", name)
		}
	}
}

func TestTheWordOfARivalHistoryLapses(t *testing.T) {
	b := newBench(1, 2, 2, 2)
	b.lead(t)
	if b.receive(2, &protocol.Probe{Applied: logpos.Position{Term: 9, Index: 3}}); b.leads() {
		t.Fatal("it leads beside another history")
	}
	if got := b.Status(b.now).Opponents; len(got) != 1 || got[0] != (Opponent{b.cfg.name(2), true}) {
		t.Errorf("its opponents are %v", got)
	}
	if b.run(rivalMemory + time.Second); !b.leads() {
		t.Errorf("the rival is long gone, and it refuses with %q", b.Status(b.now).Refusal)
	}
}

func TestThoseWhoHaveAgreedCannotStopALeader(t *testing.T) {
	b := newBench(1, 2, 2)
	b.lead(t)
	b.receive(3, &protocol.ProbeReply{Released: logpos.Position{Term: 2, Index: 3}})
	b.HearCommitted(b.now, "a gateway", logpos.Position{Term: 2, Index: 3})
	b.HearCommitted(b.now, "a gateway", logpos.Position{Term: 2, Index: 400})
	if b.receive(3, &protocol.ProbeReply{Released: logpos.Position{Term: 2, Index: 400}}); !b.leads() {
		t.Error("it has resigned")
	}
}

func TestACopyOfADiskLeadsAnotherTerm(t *testing.T) {
	if first, second := newBench(1, 2).lead(t), newBench(2, 2).lead(t); first == second {
		t.Errorf("both lead term %d, so their entries cannot be told apart", first)
	}
}

func TestASiteWaitsForItsStoresBeforeItStands(t *testing.T) {
	b := newBench(1, 2)
	b.SetCopy(protocol.Copy{})
	_ = b.VouchForDisk(b.nonce)
	if b.run(evidenceTimeout - TickEvery); b.leads() {
		t.Error("it leads before its stores could say how far they are")
	}
	if b.run(time.Second); !b.leads() {
		t.Error("it waits for ever")
	}
}

func TestAFollowerShunsALeaderThatLacksACommittedEntry(t *testing.T) {
	for _, shown := range []protocol.Body{
		&protocol.Heartbeat{Term: 9, Last: logpos.Position{Term: 9, Index: 4}},
		&protocol.Append{Term: 9, Seat: protocol.FirstID(1), Prev: logpos.Position{Term: 9, Index: 3}},
		&protocol.Snapshot{Term: 9, Seat: protocol.FirstID(1), At: logpos.Position{Term: 9, Index: 3}, Members: founders(Config{Sites: quorum.Hosts(1, 2)})},
	} {
		b := newBench(1, 2, 2, 2)
		b.vouched = true
		b.receive(2, shown)
		b.receive(2, &protocol.Heartbeat{Term: 9, Last: logpos.Position{Term: 9, Index: 400}})
		if b.term != 2 || len(b.Output().Messages) != 0 {
			t.Errorf("after %T it has answered, or moved to term %d", shown, b.term)
		}
		if b.receive(2, &protocol.Heartbeat{Term: 10, Last: logpos.Position{Term: 10, Index: 400}}); b.term != 10 {
			t.Errorf("after %T it follows no later leader", shown)
		}
	}
}

func TestNoVoteGoesToALogThatLacksACommittedEntry(t *testing.T) {
	request := &protocol.VoteRequest{Term: 10, Pre: true, Last: logpos.Position{Term: 9, Index: 3}}
	b := newBench(1, 2, 2, 2)
	b.now = time.Minute
	b.receive(2, request)
	w := NewWitness(Config{Host: 3, Sites: quorum.Hosts(2)}, protocol.WitnessState{Self: protocol.FirstID(3), Term: 2, Marker: logpos.Position{Term: 2, Index: 4}, Bulletin: protocol.Bulletin{Released: logpos.Position{Term: 2, Index: 4}}}, 0)
	w.Receive(time.Minute, protocol.Message{From: protocol.FirstID(2), To: 3, Body: request})
	for _, m := range []protocol.Message{b.Output().Messages[0], w.Output().Messages[0]} {
		if got := m.Body.(*protocol.VoteReply).Objection; got != protocol.LogBehind {
			t.Errorf("host %d answers: %v", m.From.Host(), got)
		}
	}
	w.Receive(time.Minute, protocol.Message{From: protocol.FirstID(2), To: 3, Body: &protocol.Heartbeat{Term: 9, Last: request.Last}})
	if len(w.Output().Messages) != 0 || w.Status().Term != 2 {
		t.Error("the witness follows that log")
	}
}

func TestWitnessesAreToldTheReleasedPosition(t *testing.T) {
	b := newBench(1, 2)
	b.lead(t)
	if b.bulletin(3).Released != (logpos.Position{}) {
		t.Error("it would replace evidence that it has not heard")
	}
	b.receive(3, &protocol.ProbeReply{})
	if b.bulletin(3).Released == (logpos.Position{}) {
		t.Error("it is not told")
	}
}

func TestATrimmedLogStillKnowsWhereItLeftAHistory(t *testing.T) {
	b := newBench(1, 2, 2, 4, 4)
	for term, want := range map[logpos.Term]logpos.Index{0: 0, 1: 1, 2: 3, 3: 0, 4: 5, 5: 0} {
		if got := b.LastOf(term); got.Index != want {
			t.Errorf("term %d ends at %v, and not at %d", term, got, want)
		}
	}
	term := b.lead(t)
	for range 5 {
		if _, err := b.Propose(b.now, term, []byte("x")); err != nil {
			t.Fatal(err)
		}
		b.run(TickEvery)
	}
	b.trimmed = 10
	for term, want := range map[logpos.Term]logpos.Index{2: 3, 3: 0, 4: 5, 5: 0, term: b.Last().Index} {
		if got := b.LastOf(term); got.Index != want {
			t.Errorf("after the trim, term %d ends at %v, and not at %d", term, got, want)
		}
	}
	if b.HearCommitted(b.now, "a store", logpos.Position{Term: 2, Index: 3}); !b.leads() {
		t.Error("it resigns over an entry that it had")
	}
	if b.HearCommitted(b.now, "another store", logpos.Position{Term: 4, Index: 7}); b.leads() {
		t.Error("it leads on, though it has trimmed another entry than the store's")
	}
}

// outgrow leads a short history for long enough to trim the place where it left the true one, which had reached {2 5}.
func (b *bench) outgrow(t *testing.T) logpos.Term {
	t.Helper()
	term := b.lead(t)
	for range 8 {
		if _, err := b.Propose(b.now, term, []byte("x")); err != nil {
			t.Fatal(err)
		}
		b.run(TickEvery)
	}
	b.trimmed = 10
	return term
}

// A site that returns may answer heartbeats before its first probe arrives. A snapshot would wipe out what it was about to tell of.
func TestNoLogIsStartedOverBeforeItsSiteIsHeard(t *testing.T) {
	b := newBench(1, 2)
	term := b.outgrow(t)
	getsSnapshot := func() bool {
		b.receive(2, &protocol.HeartbeatReply{Term: term, For: term, Sent: b.now, Vouched: true})
		return slices.ContainsFunc(b.Output().Messages, func(m protocol.Message) bool { _, so := m.Body.(*protocol.Snapshot); return so })
	}
	if getsSnapshot() {
		t.Error("it is sent a snapshot, and has not said what it has applied")
	}
	b.run(b.cfg.Timing.Stall + TickEvery)
	if b.receive(2, &protocol.Probe{Applied: logpos.Position{Term: 2, Index: 2}}); !getsSnapshot() {
		t.Error("it has agreed, and is sent no snapshot")
	}
}

// The candidate may have joined the short history by a snapshot, and so be unable to tell.
func TestASiteOfTheWrongHistoryElectsNoOther(t *testing.T) {
	b := newBench(1, 2)
	term := b.outgrow(t)
	b.HearCommitted(b.now, "a store", logpos.Position{Term: 2, Index: 5})
	b.run(2 * time.Second)
	b.receive(2, &protocol.VoteRequest{Term: term + 5, Pre: true, Last: b.Last()})
	if got := b.Output().Messages[0].Body.(*protocol.VoteReply).Objection; got != protocol.LogBehind {
		t.Errorf("to a log like its own it answers: %v", got)
	}
}

func TestAShortHistoryIsFoundOutAfterATrimAndARestart(t *testing.T) {
	for at, right := range map[logpos.Position]bool{{Term: 2, Index: 2}: true, {Term: 2, Index: 5}: false} {
		b := newBench(1, 2)
		b.outgrow(t)
		state := b.synced
		state.Commit, state.Applied = b.Last().Index, b.Last().Index
		b.Node = NewNode(b.cfg, b, state, b.now)
		b.SetCopy(protocol.Copy{Whole: true})
		b.lead(t)
		if b.HearCommitted(b.now, "a store", at); b.leads() != right {
			t.Errorf("a store is at %v, and leading is not %v", at, right)
		}
	}
}

func TestASnapshotTellsWhereItsTermsBegan(t *testing.T) {
	leader, joiner := newBench(1, 2), newBench(2)
	joiner.vouched = true
	term := leader.outgrow(t)
	leader.receive(2, &protocol.Probe{})
	leader.receive(2, &protocol.HeartbeatReply{Term: term, For: term, Sent: leader.now, Vouched: true})
	for _, m := range leader.Output().Messages {
		if snapshot, ok := m.Body.(*protocol.Snapshot); ok {
			snapshot.Seat = joiner.self
			joiner.receive(2, snapshot)
		}
	}
	if joiner.HearCommitted(0, "a store", logpos.Position{Term: 2, Index: 2}); joiner.applied != leader.applied || joiner.isBehind() {
		t.Fatalf("it has not joined: it is at %v", joiner.applied)
	}
	if joiner.HearCommitted(0, "another store", logpos.Position{Term: 2, Index: 5}); !joiner.isBehind() {
		t.Error("it does not see the other history")
	}
}

// The two starts have the same dice, as about one pair in 400,000 do, or one in 4,096 after a recovery.
func TestACopyOfADiskThatDrawsTheSameTerm(t *testing.T) {
	original, copied := newBench(1, 2), newBench(1, 2)
	original.outgrow(t)
	copied.outgrow(t)
	if original.term != copied.term || original.applied.Index != copied.applied.Index {
		t.Fatalf("they are at %v and %v", original.applied, copied.applied)
	}
	if copied.HearCommitted(copied.now, "its own store", copied.applied); !copied.leads() {
		t.Fatal("it denies its own entry")
	}
	if copied.HearCommitted(copied.now, "a store", original.applied); copied.leads() {
		t.Error("it takes the other history's entry for its own")
	}
}

func TestALeapClearsTheTermsOfOrdinaryElections(t *testing.T) {
	recovered := recovery.Era{Number: 5001}.FirstTerm()
	for _, c := range []struct {
		from  logpos.Term
		width logpos.Term
	}{{2, logpos.FirstEra * termLeap}, {logpos.EraTerms, logpos.FirstEra * termLeap}, {recovered + 1, termLeap}} {
		var longest logpos.Term
		for seed := range uint64(40) {
			b := newBench(seed, c.from)
			term := b.lead(t)
			if longest = max(longest, term-c.from); term <= c.from+leastLeap || c.from.Toward(term) != term {
				t.Fatalf("it leads term %d after %d, and one answer takes another host to %d", term, c.from, c.from.Toward(term))
			}
		}
		if longest < c.width/2 || longest > leastLeap+c.width {
			t.Errorf("the longest leap from term %d is %d, and should be near %d", c.from, longest, c.width)
		}
	}
}

// restartedAfter has a short history leave the true one at index 3, go through so many more terms, trim them all and restart.
// Each term's mark is its number, unless marks is false.
func restartedAfter(count int, step logpos.Term, marks bool) *bench {
	terms, kept := []logpos.Term{2}, logpos.Lineage{{Term: 1, Mark: 0, First: 1, Last: 1}, {Term: 2, Mark: 0, First: 2, Last: 2}}
	for i := range count + 1 {
		span := logpos.Span{Term: 3 + leastLeap + logpos.Term(i)*step, First: logpos.Index(i + 3), Last: logpos.Index(i + 3)}
		if marks {
			span.Mark = logpos.Mark(span.Term)
		}
		terms, kept = append(terms, span.Term), append(kept, span)
	}
	b := newBench(1, terms...)
	b.trimmed = b.Last().Index
	state := b.synced
	state.Lineage = kept
	state, _ = protocol.DecodeState(state.Append(nil))
	b.Node = NewNode(b.cfg, b, state, 0)
	b.SetCopy(protocol.Copy{Whole: true})
	return b
}

func forkSeenAfter(t *testing.T, count int, step logpos.Term) (err error) {
	t.Helper()
	for _, marks := range []bool{false, true} {
		b := restartedAfter(count, step, marks)
		if b.compare(logpos.Position{Term: 2, Index: 2}) != logpos.Contained {
			t.Fatal("it denies an entry that it had")
		}
		if !b.Contradicts(logpos.Position{Term: 2, Index: 3}) || !b.Contradicts(logpos.Position{Term: 2, Index: logpos.Index(count)}) {
			err = errors.New("it takes the other history's entry for its own")
		}
	}
	return err
}

func TestAShortHistoryIsFoundOutAfterManyElections(t *testing.T) {
	if err := errors.Join(forkSeenAfter(t, 100_000, 1), forkSeenAfter(t, 255, termLeap)); err != nil {
		t.Error(err)
	}
}

// The last count is more leaps than a recovered era can have.
func TestAShortHistoryIsFoundOutAfterHundredsOfPowerCuts(t *testing.T) {
	for _, count := range []int{256, 4096, logpos.EraTerms/4/leastLeap + 1} {
		if err := forkSeenAfter(t, count, termLeap); err != nil {
			t.Errorf("after %d: %v", count, err)
		}
	}
}
