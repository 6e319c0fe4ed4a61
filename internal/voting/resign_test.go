package voting

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// A candidacy that began before a resignation may hold a vote that a suspect
// has forgotten, and the resigned leader may have vouched for that suspect since.
// model/olddisk.pml shows two leaders in a term if such a candidacy can still win.

func TestAResignationFreesAWitnessOnlyForThoseWhoKnewOfIt(t *testing.T) {
	b := newWitnessBench(t)
	b.now = time.Minute
	b.say(1, &Heartbeat{Term: 3})
	b.wantObjection(2, &VoteRequest{Term: 4, Pre: true, Last: genesis, Resigned: 3}, NoObjection)
	b.wantObjection(3, &VoteRequest{Term: 4, Pre: true, Last: genesis}, StillPromised)
}

func TestAResignedLeaderVotesOnlyForThoseWhoKnewOfIt(t *testing.T) {
	cfg, now := Config{Host: 1, Sites: Hosts(1, 2, 3), Timing: DefaultTiming()}, time.Minute
	n := NewNode(cfg, genesisLog{}, Genesis(cfg).State, 0)
	n.Tick(now)
	n.startRound(false)
	n.Synced(now, n.seq)
	grant := &VoteReply{Term: n.term, Round: n.election.round.request.Round}
	n.Receive(now, Message{From: firstID(2), To: 1, Body: grant})
	n.Receive(now, Message{From: firstID(3), To: 1, Body: grant})
	term, leading := n.Leading()
	if !leading {
		t.Fatal("not elected")
	}
	n.resign("of the test")

	for resigned, want := range map[Term]Objection{0: StillPromised, term: NoObjection} {
		n.Output()
		n.Receive(now, Message{From: firstID(2), To: 1, Body: &VoteRequest{Term: 9, Pre: true, Last: n.last, Resigned: resigned}})
		if got := n.Output().Messages[0].Body.(*VoteReply).Objection; got != want {
			t.Errorf("to a candidate that knew of resignations up to term %d: %v; want: %v", resigned, got, want)
		}
	}
}

// genesisLog is the log of a new cluster, to which no entry is ever synced.
type genesisLog struct{}

func (genesisLog) Base() Position { return genesis }
func (genesisLog) Last() Position { return genesis }

func (genesisLog) Term(i Index) (Term, error) {
	if i != genesis.Index {
		return 0, raft.ErrUnavailable
	}
	return genesis.Term, nil
}

func (genesisLog) Entries(Index, Index, uint64) ([]*pb.Entry, error) { return nil, raft.ErrUnavailable }
