package voting

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"holdout/internal/lab/known"
	"holdout/internal/logpos"
	"holdout/internal/voting/protocol"
)

// successor plays the site that has been elected since the snapshot, and repairs a follower as Raft does.
type successor struct {
	b       *bench
	led     logpos.Position // the last entry at the snapshot
	entries []*pb.Entry     // after that
	term    logpos.Term
	resent  int // entries that the follower had at their positions
}

// putBack is a leader that has added some entries since it was put back. Its successor has some others
// of that term, and then one of each later term. If nothing is lost, it is a leader like any other.
func putBack(t *testing.T, added, theirs int, their string, laterTerms logpos.Term) *successor {
	b := newBench(1, 2)
	s := &successor{b: b, term: b.lead(t) + laterTerms, led: b.last}
	for range added {
		if _, err := b.Propose(b.now, s.led.Term, []byte("added")); err != nil {
			t.Fatal(err)
		}
	}
	s.entries = entriesOf(s.led.Term, s.led.Index+1, s.led.Index+logpos.Index(theirs))
	for _, e := range s.entries {
		e.Data = []byte(their)
	}
	for term := s.led.Term + 1; term <= s.term; term++ {
		i := s.led.Index + logpos.Index(len(s.entries)) + 1
		s.entries = append(s.entries, entriesOf(term, i, i)...)
	}
	return s
}

func (s *successor) position(k int) logpos.Position {
	at := s.led
	if k > 0 {
		at = protocol.PositionOf(s.entries[k-1])
	}
	if at.Mark = s.led.Mark; at.Term != s.led.Term {
		at.Mark = logpos.Mark(at.Term)
	}
	return at
}

// offer sends all after the first k of its entries, lets the disk work, and gives the last answer.
func (s *successor) offer(k int) *protocol.AppendReply {
	return s.send(k, len(s.entries), len(s.entries))
}

// send is offer for the entries up to end, of which the first few are committed. It vouches for a suspect first.
func (s *successor) send(k, end, committed int) (reply *protocol.AppendReply) {
	b := s.b
	if !b.vouched {
		b.receive(2, &protocol.Heartbeat{Term: s.term, Seat: b.self, Last: s.position(len(s.entries)), Echo: b.nonce})
	}
	m := &protocol.Append{Term: s.term, Seat: b.self, Prev: s.position(k), Entries: s.entries[k:end], Commit: s.position(committed).Index}
	for ; k < end; k++ {
		if s.position(k+1).Term != s.position(k).Term {
			m.Openings = append(m.Openings, s.position(k+1))
		}
	}
	b.receive(2, m)
	for out := b.Output(); len(out.Writes)+len(out.Messages) > 0; out = b.Output() {
		for _, w := range out.Writes {
			if len(w.Entries) > 0 {
				kept := int(w.Entries[0].GetIndex() - 2)
				s.resent += len(b.entries) - kept
				b.entries = append(b.entries[:kept:kept], w.Entries...)
			}
			b.Synced(b.now, w.Seq)
		}
		for _, m := range out.Messages {
			if r, ok := m.Body.(*protocol.AppendReply); ok {
				reply = r
			}
		}
	}
	return reply
}

// repair reports a follower that has applied other entries than the successor's.
func (s *successor) repair(t *testing.T) error {
	for k, tries := len(s.entries)-1, 0; s.b.applied != s.position(len(s.entries)); tries++ {
		if tries == 10 {
			t.Fatalf("it stays at %v", s.b.applied)
		}
		if reply := s.offer(k); reply != nil && reply.Reject {
			k = min(k-1, int(reply.Hint.Index-s.led.Index))
		}
	}
	if !slices.EqualFunc(s.b.entries[s.led.Index-1:], s.entries, func(a, b *pb.Entry) bool { return string(a.Data) == string(b.Data) }) {
		return errors.New("it has applied its own entries in place of those that were acknowledged")
	}
	return nil
}

func TestALeaderThatComesBackWithItsMemoryTakesItsLastEntriesAgain(t *testing.T) {
	for _, laterTerms := range []logpos.Term{1, 3} {
		t.Run(fmt.Sprint(laterTerms), func(t *testing.T) {
			s := putBack(t, 2, 5, "acknowledged", laterTerms)
			if err := s.repair(t); err != nil {
				t.Error(err)
			}
			if s.b.run(time.Minute); !s.b.leads() {
				t.Errorf("it never leads again: %s", s.b.Status(s.b.now).Refusal)
			}
		})
	}
}

func TestALeaderThatHasForgottenNothingKeepsItsLastEntries(t *testing.T) {
	s := putBack(t, 5, 5, "added", 3)
	if err := s.repair(t); err != nil || s.resent != 0 {
		t.Errorf("it takes %d entries again: %v", s.resent, err)
	}
}

func TestDisownedEntriesAreNeitherCommittedNorLedFrom(t *testing.T) {
	s := putBack(t, 2, 5, "acknowledged", 1)
	b := s.b
	s.offer(5)
	b.run(time.Minute)
	b.receive(2, &protocol.Probe{Applied: s.position(1)})
	b.receive(2, &protocol.Heartbeat{Term: s.term, Seat: b.self, Last: s.position(6), Held: s.position(2), Commit: s.position(2).Index})
	if b.applied != s.led || b.term != s.term {
		t.Errorf("it has applied %v, and is in term %d", b.applied, b.term)
	}
}

// Nobody has more of that term than it has written anew, so all that it hears is what a sound leader would.
func TestALeaderThatComesBackWithItsMemoryAndOutgrowsWhatItLost(t *testing.T) {
	known.Limit(t, "restored-with-its-memory", "its own entries", putBack(t, 2, 2, "acknowledged", 1).repair(t))
}

// The first entry that it takes again cuts off the others, which it may have acknowledged.
func TestASiteThatDisownsEntriesIsASuspectUntilItHasCaughtUp(t *testing.T) {
	s := putBack(t, 2, 5, "acknowledged", 1)
	start := s.b.nonce
	s.offer(5)
	if s.b.VouchForDisk(start) == nil {
		t.Error("an operator's word from before it found out still counts")
	}
	for k := range s.entries { // its log passes the position where it ended, with nothing committed
		if !s.b.suspect {
			t.Fatalf("it is no suspect, with a log that ends at %v", s.b.last)
		}
		if reply := s.send(k, k+1, 0); reply == nil || reply.Reject {
			t.Fatalf("it answers %+v to the entry after %v", reply, s.position(k))
		}
	}
	if err := s.repair(t); err != nil || s.b.suspect {
		t.Errorf("it has caught up, and that it is a suspect is %v: %v", s.b.suspect, err)
	}
}

// The winner would take that entry for acknowledged, and its heartbeat, which may overtake its entries, would commit it.
func TestAVoteNamesNoEntryThatACandidateShowsToBeInDoubt(t *testing.T) {
	for _, theirs := range []int{2, 5} {
		s := putBack(t, 2, theirs, "added", 2)
		b := s.b
		b.resign("it is cut off")
		b.onVoteRequest(protocol.FirstID(2), &protocol.VoteRequest{Term: s.term, Pre: true, Last: s.position(theirs)})
		b.onVoteRequest(protocol.FirstID(2), &protocol.VoteRequest{Term: s.term, Last: s.position(theirs), Ticket: b.ticket})
		vote, forgot := b.heldVote.reply, theirs > 2
		if vote == nil || vote.Suspect != forgot || (vote.Last == logpos.Position{}) != forgot {
			t.Errorf("it wrote 2 entries, and gives a candidate with %d the vote %+v", theirs, vote)
		}
	}
}

// Raft repeats a probe without its entries, and so without those that showed more of the term.
func TestALeaderThatComesBackWithItsMemoryAndMissesAMessage(t *testing.T) {
	s := putBack(t, 2, 5, "acknowledged", 3)
	s.offer(len(s.entries) - 1)
	s.send(2, 2, len(s.entries))
	s.offer(2)
	known.Limit(t, "restored-with-its-memory", "its own entries", s.repair(t))
}

// Nothing on its disk says that it has disowned them.
func TestALeaderThatComesBackWithItsMemoryAndRestarts(t *testing.T) {
	s := putBack(t, 2, 5, "acknowledged", 1)
	s.offer(5)
	s.b.Node = NewNode(s.b.cfg, s.b, s.b.synced, s.b.now)
	known.Limit(t, "restored-with-its-memory", "its own entries", s.repair(t))
}

// A follower that is catching up names an entry which is short of all that this one has added.
func TestAFormerLeaderCommitsNoneOfItsLastEntriesOnAFollowersWord(t *testing.T) {
	s := putBack(t, 2, 5, "acknowledged", 1)
	s.send(0, 0, 0) // deposes it, and shows nothing
	s.b.receive(2, &protocol.Probe{Applied: s.position(1)})
	if err := s.repair(t); err != nil {
		t.Error(err)
	}
}
