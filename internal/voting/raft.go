package voting

import (
	"fmt"
	"io"
	"log"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"holdout/internal/logpos"
	"holdout/internal/voting/protocol"
	"holdout/internal/voting/quorum"
)

// Every call into etcd's Raft is in this file.
//
// Raft is never ticked, and exchanges no heartbeats or votes. This package decides those, and then gives Raft the messages
// that would have led it to the same end: heartbeats from nobody, votes, and the acknowledgements of panels. Raft does not
// promise to go on accepting those. So treat a new version of it as a change of the protocol: read its changes
// to Step, and run the simulator's wide search and the mutants.

// Limits on what is on its way to one follower.
const (
	// maxAppendBytes is one full entry. A follower acknowledges only whole messages, so larger ones would hide its progress.
	maxAppendBytes = 256 << 10
	// maxInflightBytes carries the burst's 34 MB/s over the longest round trip that a leader counts on, 500 ms.
	maxInflightBytes = 16 << 20
	// maxInflight is an entry in each millisecond for 4 s, so that in practice the bytes are the limit.
	maxInflight = 4096
)

func (n *Node) newRaft() *raft.RawNode {
	node, err := raft.NewRawNode(&raft.Config{
		ID:            uint64(n.self),
		ElectionTick:  2, // Raft is never ticked, but wants these to be plausible
		HeartbeatTick: 1,
		Storage:       storage{n},
		Applied:       uint64(n.applied.Index),

		AsyncStorageWrites:       true,
		MaxSizePerMsg:            maxAppendBytes,
		MaxCommittedSizePerReady: maxInflightBytes,
		MaxInflightMsgs:          maxInflight,
		MaxInflightBytes:         maxInflightBytes,
		// An entry is valid only right after the one it was computed on.
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    quietLogger{&raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}},
	})
	if err != nil {
		panic(fmt.Sprintf("voting: %v", err))
	}
	return node
}

// quietLogger keeps Raft's panics and spares the cost of formatting its chatter.
type quietLogger struct{ raft.Logger }

func (quietLogger) Debugf(string, ...any) {}

func (quietLogger) Infof(string, ...any) {}

// storage shows a node's log and membership to Raft.
type storage struct{ n *Node }

func (s storage) InitialState() (*pb.HardState, *pb.ConfState, error) {
	hard := &pb.HardState{Term: new(uint64(s.n.term)), Vote: new(uint64(s.n.vote)), Commit: new(uint64(s.n.commit))}
	return hard, confState(&s.n.members), nil
}

func (s storage) Entries(lo, hi, maxBytes uint64) ([]*pb.Entry, error) {
	return s.n.log.Entries(logpos.Index(lo), logpos.Index(hi), maxBytes)
}

func (s storage) Term(i uint64) (uint64, error) {
	term, err := s.n.log.Term(logpos.Index(i))
	return uint64(term), err
}

func (s storage) FirstIndex() (uint64, error) { return uint64(s.n.log.Base().Index) + 1, nil }

func (s storage) LastIndex() (uint64, error) {
	if s.n.disowned != 0 {
		return uint64(s.n.disowned) - 1, nil
	}
	return uint64(s.n.log.Last().Index), nil
}

func (s storage) Snapshot() (*pb.Snapshot, error) {
	return raftSnapshot(s.n.applied, s.n.members), nil
}

func raftSnapshot(at logpos.Position, members protocol.Membership) *pb.Snapshot {
	return &pb.Snapshot{Data: members.Append(nil), Metadata: &pb.SnapshotMetadata{
		Term: new(uint64(at.Term)), Index: new(uint64(at.Index)), ConfState: confState(&members),
	}}
}

func fromRaftSnapshot(s *pb.Snapshot) (logpos.Position, protocol.Membership) {
	return logpos.Position{Term: logpos.Term(s.GetMetadata().GetTerm()), Index: logpos.Index(s.GetMetadata().GetIndex())}, mustMembership(s.GetData())
}

// confState is m in Raft's terms.
func confState(m *protocol.Membership) *pb.ConfState {
	return &pb.ConfState{
		Voters:         raftIDs(m, m.Voters.Sites, panelIDs(m.Voters)...),
		VotersOutgoing: raftIDs(m, m.Outgoing.Sites, panelIDs(m.Outgoing)...),
		Learners:       raftIDs(m, m.Sites&^m.VotingSites()),
		LearnersNext:   raftIDs(m, m.Outgoing.Sites&^m.Voters.Sites),
		AutoLeave:      new(false),
	}
}

// panelIDs are a panel's ids in Raft, which knows no weights: one for each of its votes.
func panelIDs(h quorum.Half) []uint64 {
	const secondVote = quorum.PanelBit >> 1
	ids := [...]uint64{h.PanelID, h.PanelID | secondVote}
	return ids[:h.PanelWeight()]
}

func raftIDs(m *protocol.Membership, sites quorum.HostSet, panel ...uint64) []uint64 {
	var ids []uint64
	for h := range sites.All() {
		ids = append(ids, uint64(m.ID(h)))
	}
	return append(ids, panel...)
}

// confChange tells Raft how to get from m to next, and carries next along.
func confChange(m *protocol.Membership, next protocol.Membership) *pb.ConfChangeV2 {
	cc := &pb.ConfChangeV2{Context: next.Append(nil)}
	if !next.Joint() {
		return cc // to Raft, a change of nothing means: leave the joint membership
	}
	cc.Transition = pb.ConfChangeTransitionJointExplicit.Enum()
	add := func(kind pb.ConfChangeType, ids []uint64) {
		for _, id := range ids {
			cc.Changes = append(cc.Changes, &pb.ConfChangeSingle{Type: kind.Enum(), NodeId: &id})
		}
	}
	// Raft ignores the addition of what it already has, so name everybody.
	voters := raftIDs(&next, next.Voters.Sites, panelIDs(next.Voters)...)
	learners := raftIDs(&next, next.Sites&^next.Voters.Sites)
	add(pb.ConfChangeAddNode, voters)
	add(pb.ConfChangeAddLearnerNode, learners)
	add(pb.ConfChangeRemoveNode, slices.DeleteFunc(raftIDs(m, m.Sites, panelIDs(m.Voters)...), func(id uint64) bool {
		return slices.Contains(voters, id) || slices.Contains(learners, id)
	}))
	return cc
}

// drainRaft does all that Raft asks for, and follows its changes of role.
func (n *Node) drainRaft() {
	for n.raft.HasReady() {
		ready := n.raft.Ready()
		for _, m := range ready.Messages {
			switch m.GetTo() {
			case raft.LocalAppendThread:
				n.startWrite(m)
			case raft.LocalApplyThread:
				n.apply(m)
			default:
				n.relay(m)
			}
		}
		leading := n.raft.BasicStatus().RaftState == raft.StateLeader
		if n.lead != nil && (!leading || n.lead.term != n.term) {
			n.stopLeading(n.whyDeposed())
		}
		if n.lead == nil && leading {
			n.startLeading()
		}
	}
	n.sendOutbox()
}

// relay sends what Raft has to say about the log. Its heartbeats and votes are
// replaced by ours, and the panel is told markers instead of entries.
func (n *Node) relay(m *pb.Message) {
	if m.GetTo()&quorum.PanelBit != 0 {
		return
	}
	to, term := protocol.ID(m.GetTo()), logpos.Term(m.GetTerm())
	switch m.GetType() {
	case pb.MsgApp:
		prev := n.position(logpos.Term(m.GetLogTerm()), logpos.Index(m.GetIndex()))
		entries := m.GetEntries()
		if n.lead != nil && n.lead.peers[to.Host()].repeating {
			entries = nil
		}
		app := &protocol.Append{Term: term, Seat: to, Prev: prev, Entries: entries, Commit: logpos.Index(m.GetCommit()), Openings: n.openings(prev, entries)}
		n.outbox = append(n.outbox, protocol.Message{To: to.Host(), Body: app})
	case pb.MsgAppResp:
		hint := logpos.Position{Term: logpos.Term(m.GetLogTerm()), Index: logpos.Index(m.GetRejectHint())}
		n.send(to.Host(), &protocol.AppendReply{Term: term, Index: logpos.Index(m.GetIndex()), Reject: m.GetReject(), Hint: hint})
	case pb.MsgSnap:
		at, members := fromRaftSnapshot(m.GetSnapshot())
		at = n.startFor(to.Host(), at)
		if !n.withholdsSnapshot(to.Host()) {
			snapshot := &protocol.Snapshot{Term: term, Seat: to, At: n.lineage.Marked(at), Members: members, Lineage: n.lineage.UpTo(at.Index)}
			n.send(to.Host(), snapshot)
		}
		if n.lead != nil {
			n.lead.peers[to.Host()].sentSnapshot(at.Index, n.awake+n.cfg.Timing.Stall)
		}
	}
}

func (n *Node) respond(responses []*pb.Message) {
	for _, m := range responses {
		if protocol.ID(m.GetTo()) != n.self {
			n.relay(m)
		} else {
			_ = n.raft.Step(m) // fails only for a site that Raft does not list yet
		}
	}
}

// step gives Raft a message as if from the given voter. Raft's only error here
// is an answer from one that has left the membership, which is rightly ignored.
func (n *Node) step(kind pb.MessageType, from uint64, term logpos.Term, m *pb.Message) {
	m.Type, m.From, m.To, m.Term = kind.Enum(), &from, new(uint64(n.self)), new(uint64(term))
	_ = n.raft.Step(m)
}

// stepOffered is step for a message that may bring entries or a snapshot, whose marks Raft does not carry.
func (n *Node) stepOffered(offered protocol.Body, kind pb.MessageType, leader protocol.ID, term logpos.Term, m *pb.Message) {
	n.offered = offered
	n.step(kind, uint64(leader), term, m)
	n.drainRaft()
	n.offered = nil
}

// adoptTerm moves to a later term, with no leader and no vote.
func (n *Node) adoptTerm(term logpos.Term) {
	if term > n.term {
		n.step(pb.MsgHeartbeat, raft.None, term, &pb.Message{})
		n.drainRaft()
	}
}

// raftHasWork reports whether drainRaft would do anything.
func (n *Node) raftHasWork() bool { return n.raft.HasReady() }

// raftPropose appends an entry of the owner's.
func (n *Node) raftPropose(data []byte) error { return n.raft.Propose(data) }

// raftProposeChange appends the entry that leads to the next membership.
func (n *Node) raftProposeChange(next protocol.Membership) {
	if err := n.raft.ProposeConfChange(confChange(&n.members, next)); err != nil {
		panic(fmt.Sprintf("voting: the leader of term %d could not propose %+v: %v", n.term, next, err))
	}
}

// assertChangeIsLogged checks the entries that a leader writes. Raft returns no error for a change that it refuses,
// but logs an empty entry in its place, and the leader would wait for a membership that never comes.
func (n *Node) assertChangeIsLogged(entries []*pb.Entry) {
	l := n.lead
	if l == nil || l.changeAt == l.first {
		return
	}
	for _, e := range entries {
		if at := protocol.PositionOf(e); at.Index == l.changeAt && at.Term == l.term && e.GetType() != pb.EntryConfChangeV2 {
			panic(fmt.Sprintf("voting: Raft has refused the change at %v, under membership %+v", at, n.members))
		}
	}
}

// raftApplyChange has Raft count by a membership that has been committed.
func (n *Node) raftApplyChange(change *pb.ConfChangeV2, members protocol.Membership) {
	if err := n.raft.ApplyConfChange(change).Equivalent(confState(&members)); err != nil {
		panic(fmt.Sprintf("voting: Raft disagrees with membership %+v: %v", members, err))
	}
}

// raftCampaign votes for this site in the next term. Raft declines, silently, while a membership waits to be applied.
func (n *Node) raftCampaign() {
	_ = n.raft.Campaign()
	n.drainRaft()
}

// raftVoteFor casts a vote that this package has already decided on.
func (n *Node) raftVoteFor(candidate protocol.ID, req *protocol.VoteRequest) {
	n.step(pb.MsgVote, uint64(candidate), req.Term, &pb.Message{LogTerm: new(uint64(req.Last.Term)), Index: new(uint64(req.Last.Index))})
	n.drainRaft()
}

// raftWin tells Raft of the votes that have won an election, with those of each panel that has a majority among them.
func (n *Node) raftWin(yes quorum.HostSet) {
	for half := range n.members.Halves {
		var panel []uint64
		if quorum.MostOf(half.Panel, yes) {
			panel = panelIDs(half)
		}
		for _, id := range raftIDs(&n.members, half.Sites&yes, panel...) {
			n.step(pb.MsgVoteResp, id, n.term, &pb.Message{})
		}
	}
	n.drainRaft()
}

// raftFollow makes this site a follower in a term, and advances its commit index. The leader is zero if none is known.
// Raft takes the index unchecked, so the caller must have seen that this log has the committed entry.
func (n *Node) raftFollow(leader protocol.ID, term logpos.Term, commit logpos.Index) {
	n.step(pb.MsgHeartbeat, uint64(leader), term, &pb.Message{Commit: new(uint64(commit))})
}

// raftAppend offers a leader's entries to the log.
func (n *Node) raftAppend(leader protocol.ID, m *protocol.Append) {
	n.stepOffered(m, pb.MsgApp, leader, m.Term, &pb.Message{
		LogTerm: new(uint64(m.Prev.Term)), Index: new(uint64(m.Prev.Index)), Entries: m.Entries, Commit: new(uint64(m.Commit)),
	})
}

// raftRestore offers a leader's snapshot to the log.
func (n *Node) raftRestore(leader protocol.ID, m *protocol.Snapshot) {
	n.stepOffered(m, pb.MsgSnap, leader, m.Term, &pb.Message{Snapshot: raftSnapshot(m.At, m.Members)})
}

// raftAppendReply passes on a follower's answer to entries.
func (n *Node) raftAppendReply(from protocol.ID, m *protocol.AppendReply) {
	n.step(pb.MsgAppResp, uint64(from), m.Term, &pb.Message{
		Index: new(uint64(m.Index)), Reject: &m.Reject, LogTerm: new(uint64(m.Hint.Term)), RejectHint: new(uint64(m.Hint.Index)),
	})
}

// raftPanelRecorded tells Raft that a panel holds the log up to an index, as most of it has synced a marker there.
func (n *Node) raftPanelRecorded(panelID uint64, i logpos.Index) {
	n.step(pb.MsgAppResp, panelID, n.term, &pb.Message{Index: new(uint64(i))})
}

// raftForgetLearner has Raft find out afresh what a learner holds. The membership must not be joint.
func (n *Node) raftForgetLearner(id protocol.ID) {
	for _, kind := range []pb.ConfChangeType{pb.ConfChangeRemoveNode, pb.ConfChangeAddLearnerNode} {
		n.raft.ApplyConfChange(&pb.ConfChangeV2{Changes: []*pb.ConfChangeSingle{{Type: kind.Enum(), NodeId: new(uint64(id))}}})
	}
}

// raftResend has Raft send again what a follower may have missed.
func (n *Node) raftResend(to protocol.ID) {
	n.step(pb.MsgHeartbeatResp, uint64(to), n.term, &pb.Message{})
	n.drainRaft()
}

// raftGiveUpSnapshot lets Raft send another snapshot. It is ignored unless one is outstanding.
func (n *Node) raftGiveUpSnapshot(to protocol.ID) {
	n.raft.ReportSnapshot(uint64(to), raft.SnapshotFailure)
}

// raftProgress notes how far each site has synced the leader's log.
func (n *Node) raftProgress() {
	n.raft.WithProgress(func(id uint64, _ raft.ProgressType, pr tracker.Progress) {
		if id&quorum.PanelBit == 0 {
			p := n.lead.peers[protocol.ID(id).Host()]
			if p.probing = pr.State != tracker.StateReplicate; p.counted == 0 {
				p.reached = logpos.Index(pr.Match)
			}
		}
	})
}
