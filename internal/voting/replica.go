package voting

import (
	"fmt"
	"io"
	"log"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// Limits on what is on its way to one follower.
const (
	maxAppendBytes   = 256 << 10
	maxInflightBytes = 16 << 20
	maxInflight      = 4096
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
func (quietLogger) Infof(string, ...any)  {}

// storage shows a node's log and membership to Raft.
type storage struct{ n *Node }

func (s storage) InitialState() (*pb.HardState, *pb.ConfState, error) {
	hard := &pb.HardState{Term: new(uint64(s.n.term)), Vote: new(uint64(s.n.vote)), Commit: new(uint64(s.n.commit))}
	return hard, s.n.members.confState(), nil
}

func (s storage) Entries(lo, hi, maxBytes uint64) ([]*pb.Entry, error) {
	return s.n.log.Entries(Index(lo), Index(hi), maxBytes)
}

func (s storage) Term(i uint64) (uint64, error) {
	term, err := s.n.log.Term(Index(i))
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

func raftSnapshot(at Position, members Membership) *pb.Snapshot {
	return &pb.Snapshot{Data: members.append(nil), Metadata: &pb.SnapshotMetadata{
		Term: new(uint64(at.Term)), Index: new(uint64(at.Index)), ConfState: members.confState(),
	}}
}

func fromRaftSnapshot(s *pb.Snapshot) (Position, Membership) {
	return Position{Term: Term(s.GetMetadata().GetTerm()), Index: Index(s.GetMetadata().GetIndex())}, mustMembership(s.GetData())
}

func mustMembership(b []byte) Membership {
	m, err := decodeMembership(b)
	if err != nil {
		panic(fmt.Sprintf("voting: membership %x: %v", b, err))
	}
	return m
}

// positionOf lacks the mark, which no entry holds.
func positionOf(e *pb.Entry) Position {
	return Position{Term: Term(e.GetTerm()), Index: Index(e.GetIndex())}
}

// step gives Raft a message as if from the given voter. Raft's only error here
// is an answer from one that has left the membership, which is rightly ignored.
func (n *Node) step(kind pb.MessageType, from uint64, term Term, m *pb.Message) {
	m.Type, m.From, m.To, m.Term = kind.Enum(), &from, new(uint64(n.self)), new(uint64(term))
	_ = n.raft.Step(m)
}

// stepOffered is step for a message that may bring entries or a snapshot, whose marks Raft does not carry.
func (n *Node) stepOffered(offered Body, kind pb.MessageType, leader ID, term Term, m *pb.Message) {
	n.offered = offered
	n.step(kind, uint64(leader), term, m)
	n.drainRaft()
	n.offered = nil
}

// adoptTerm moves to a later term, with no leader and no vote.
func (n *Node) adoptTerm(term Term) {
	if term > n.term {
		n.step(pb.MsgHeartbeat, raft.None, term, &pb.Message{})
		n.drainRaft()
	}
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
	if m.GetTo()&panelBit != 0 {
		return
	}
	to, term := ID(m.GetTo()), Term(m.GetTerm())
	switch m.GetType() {
	case pb.MsgApp:
		prev := n.position(Term(m.GetLogTerm()), Index(m.GetIndex()))
		entries := m.GetEntries()
		if n.lead != nil && n.lead.peers[to.Host()].repeating {
			entries = nil
		}
		n.noteOversize(to.Host(), entries)
		app := &Append{Term: term, Seat: to, Prev: prev, Entries: entries, Commit: Index(m.GetCommit()), Openings: n.openings(prev, entries)}
		n.outbox = append(n.outbox, Message{To: to.Host(), Body: app})
	case pb.MsgAppResp:
		hint := Position{Term: Term(m.GetLogTerm()), Index: Index(m.GetRejectHint())}
		n.send(to.Host(), &AppendReply{Term: term, Index: Index(m.GetIndex()), Reject: m.GetReject(), Hint: hint})
	case pb.MsgSnap:
		at, members := fromRaftSnapshot(m.GetSnapshot())
		if !n.withholdsSnapshot(to.Host()) {
			snapshot := &Snapshot{Term: term, Seat: to, At: n.lineage.Marked(at), Members: members}
			if n.keepsLineage() {
				snapshot.Lineage = n.lineage.upTo(at.Index)
			}
			n.send(to.Host(), snapshot)
		}
		if n.lead != nil {
			n.lead.peers[to.Host()].sentSnapshot(at.Index, n.awake+n.cfg.Timing.Stall)
		}
	}
}

// pendingWrite is a Write on its way to the disk.
type pendingWrite struct {
	seq       uint64
	started   time.Duration
	state     State
	alters    Index // the log on disk is in doubt from here on
	last      Index
	bytes     uint64
	responses []*pb.Message // what Raft wants said once it is synced
}

// startWrite handles Raft's request to persist. A change of the commit index
// alone is not worth a sync: it goes along with the next write.
func (n *Node) startWrite(m *pb.Message) {
	term, vote := n.term, n.vote
	if m.Term != nil {
		n.term, n.vote, n.commit = Term(m.GetTerm()), ID(m.GetVote()), Index(m.GetCommit())
	}
	w := Write{Entries: m.GetEntries()}
	if snapshot := m.GetSnapshot(); snapshot != nil {
		at, members := fromRaftSnapshot(snapshot)
		n.lineage = n.lineage.Then(n.applied.Index, n.offered.(*Snapshot).lineage())
		at = n.lineage.Marked(at)
		w.Reset, n.last, n.applied = at, at, at
		n.setMembers(members)
		n.note(Rebuilding, "too far behind for the leader's log: starting over at %v", at)
	}
	if len(w.Entries) > 0 || w.Reset != (Position{}) || n.term != term || n.vote != vote {
		n.write(w)
	}
	if len(n.pending) == 0 {
		n.respond(m.GetResponses())
		return
	}
	newest := &n.pending[len(n.pending)-1]
	newest.responses = append(newest.responses, m.GetResponses()...)
}

func (n *Node) write(w Write) {
	n.seq++
	w.Seq = n.seq
	w.State = State{Self: n.self, Term: n.term, Vote: n.vote, Commit: n.commit, Applied: n.applied.Index, Members: n.members}
	p := pendingWrite{seq: w.Seq, started: n.awake, state: w.State, alters: n.last.Index + 1}
	if len(w.Entries) > 0 {
		n.extendLineage(w.Entries)
		p.alters, n.last = Index(w.Entries[0].GetIndex()), n.lineage.Marked(positionOf(w.Entries[len(w.Entries)-1]))
		if n.disowned = 0; n.lead != nil && n.lead.term == n.term {
			n.wrote = n.last
		}
	}
	if n.keepsLineage() {
		w.State.Lineage, p.state.Lineage = n.lineage, n.lineage
	}
	if w.Reset != (Position{}) {
		p.alters, n.disowned = 0, 0
	}
	for _, e := range w.Entries {
		p.bytes += uint64(len(e.GetData())) + 1
	}
	p.last = n.last.Index
	n.noteWrite(p)
	n.pending, n.writes = append(n.pending, p), append(n.writes, w)
}

func (n *Node) finishWrite() {
	p := n.pending[0]
	n.pending[0], n.pending = pendingWrite{}, n.pending[1:]
	n.synced, n.pendingBytes = p.state, n.pendingBytes-p.bytes
	if n.lead != nil && p.state.Term == n.lead.term {
		n.lead.timeline.add(p.last, p.bytes, n.awake)
	}
	n.respond(p.responses)
}

func (n *Node) respond(responses []*pb.Message) {
	for _, m := range responses {
		if ID(m.GetTo()) == n.self {
			_ = n.raft.Step(m) // fails only for a site that Raft does not list yet
		} else {
			n.relay(m)
		}
	}
}

// diskWait is how long the oldest unsynced write has been waiting.
func (n *Node) diskWait() time.Duration {
	if len(n.pending) == 0 {
		return 0
	}
	return n.awake - n.pending[0].started
}

// apply takes note of committed entries. Only memberships concern the core; the
// rest is for its owner to read from the log, up to the released position.
func (n *Node) apply(m *pb.Message) {
	for _, e := range m.GetEntries() {
		n.applied = n.lineage.Marked(positionOf(e))
		if e.GetType() == pb.EntryConfChangeV2 && n.applied.Index > n.members.Index { // else a recovery has overruled it
			n.applyMembership(e)
		}
	}
	n.caughtUpTo(n.applied)
	n.respond(m.GetResponses())
}

// MembershipIn returns the membership that a log entry brings, if it brings one.
func MembershipIn(e *pb.Entry) (Membership, bool) {
	if e.GetType() != pb.EntryConfChangeV2 {
		return Membership{}, false
	}
	_, members := decodeChange(e)
	return members, true
}

func decodeChange(e *pb.Entry) (*pb.ConfChangeV2, Membership) {
	change := &pb.ConfChangeV2{}
	if err := proto.Unmarshal(e.GetData(), change); err != nil {
		panic(fmt.Sprintf("voting: entry %v: %v", positionOf(e), err))
	}
	members := mustMembership(change.GetContext())
	members.Index = Index(e.GetIndex())
	return change, members
}

// inheritedProposal is the joint membership that an earlier leader left in the
// log unapplied, or nil. A site that has just been elected has synced its log.
func (n *Node) inheritedProposal() *Membership {
	for next, end := n.applied.Index+1, n.log.Last().Index+1; next < end && !n.members.Joint(); {
		entries, err := n.log.Entries(next, end, maxInflightBytes)
		if err != nil {
			panic(fmt.Sprintf("voting: entries from %d to %d: %v", next, end, err))
		}
		for _, e := range entries {
			if members, ok := MembershipIn(e); ok {
				return &members
			}
		}
		next += Index(len(entries))
	}
	return nil
}

func (n *Node) applyMembership(e *pb.Entry) {
	change, members := decodeChange(e)
	if err := n.raft.ApplyConfChange(change).Equivalent(members.confState()); err != nil {
		panic(fmt.Sprintf("voting: Raft disagrees with membership %+v: %v", members, err))
	}
	n.noteChange(members)
	n.setMembers(members)
	// Without this a restart would return to the older membership, and wait for
	// sites that are no longer needed.
	n.write(Write{})
}

func (n *Node) setMembers(members Membership) {
	n.members = members
	n.election.round = nil // its votes were counted against the old membership
	if n.lead != nil {
		n.lead.firstLease = n.now // likewise
	}
	n.relink()
}

// positionAt looks up a synced entry that no pending write can alter.
func (n *Node) positionAt(i Index) (Position, bool) {
	if n.inDoubt(i) || n.disowns(i) {
		return Position{}, false
	}
	term, err := n.log.Term(i)
	return n.lineage.Marked(Position{Term: term, Index: i}), err == nil
}

func (n *Node) inDoubt(i Index) bool {
	for j := range n.pending {
		if n.pending[j].alters <= i {
			return true
		}
	}
	return false
}

func (n *Node) mustPositionAt(i Index) Position {
	at, ok := n.positionAt(i)
	if !ok {
		panic(fmt.Sprintf("voting: entry %d is not in the log, which runs from %v to %v", i, n.log.Base(), n.log.Last()))
	}
	return at
}
