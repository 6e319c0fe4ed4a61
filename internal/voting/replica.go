package voting

import (
	"fmt"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"holdout/internal/logpos"
	"holdout/internal/voting/protocol"
)

func mustMembership(b []byte) protocol.Membership {
	m, err := protocol.DecodeMembership(b)
	if err != nil {
		panic(fmt.Sprintf("voting: membership %x: %v", b, err))
	}
	return m
}

// pendingWrite is a Write on its way to the disk.
type pendingWrite struct {
	seq       uint64
	started   time.Duration
	state     protocol.State
	alters    logpos.Index // the log on disk is in doubt from here on
	last      logpos.Index
	bytes     uint64
	responses []*pb.Message // what Raft wants said once it is synced
}

// startWrite handles Raft's request to persist. A change of the commit index
// alone is not worth a sync: it goes along with the next write.
func (n *Node) startWrite(m *pb.Message) {
	term, vote := n.term, n.vote
	if m.Term != nil {
		n.term, n.vote, n.commit = logpos.Term(m.GetTerm()), protocol.ID(m.GetVote()), logpos.Index(m.GetCommit())
	}
	w := protocol.Write{Entries: m.GetEntries()}
	if snapshot := m.GetSnapshot(); snapshot != nil {
		at, members := fromRaftSnapshot(snapshot)
		n.lineage = n.lineage.Then(n.applied.Index, n.offered.(*protocol.Snapshot).KnownLineage())
		at = n.lineage.Marked(at)
		w.Reset, n.last, n.applied = at, at, at
		n.setMembers(members)
		n.note(Rebuilding, "too far behind for the leader's log: starting over at %v", at)
	}
	if len(w.Entries) > 0 || w.Reset != (logpos.Position{}) || n.term != term || n.vote != vote {
		n.write(w)
	}
	if len(n.pending) == 0 {
		n.respond(m.GetResponses())
		return
	}
	newest := &n.pending[len(n.pending)-1]
	newest.responses = append(newest.responses, m.GetResponses()...)
}

func (n *Node) write(w protocol.Write) {
	n.seq++
	w.Seq = n.seq
	w.State = protocol.State{Self: n.self, Term: n.term, Vote: n.vote, Commit: n.commit, Applied: n.applied.Index, Members: n.members}
	if n.applied.Before(n.skipped.Marker) { // from then on, the log says as much for good
		w.State.Skipped = n.skipped
	}
	p := pendingWrite{seq: w.Seq, started: n.awake, state: w.State, alters: n.last.Index + 1}
	if len(w.Entries) > 0 {
		n.assertChangeIsLogged(w.Entries)
		n.extendLineage(w.Entries)
		p.alters, n.last = logpos.Index(w.Entries[0].GetIndex()), n.lineage.Marked(protocol.PositionOf(w.Entries[len(w.Entries)-1]))
		if n.disowned = 0; n.lead != nil && n.lead.term == n.term {
			n.wrote = n.last
		}
	}
	w.State.Lineage, p.state.Lineage = n.lineage, n.lineage
	if w.Reset != (logpos.Position{}) {
		p.alters, n.disowned = 0, 0
	}
	for _, e := range w.Entries {
		p.bytes += uint64(len(e.GetData())) + 1
	}
	if p.last = n.last.Index; n.lead != nil && p.bytes > firstWindow {
		n.lead.large = largeWrite{index: p.last, bytes: p.bytes}
	}
	n.pendingBytes += p.bytes
	n.pending, n.writes = append(n.pending, p), append(n.writes, w)
}

func (n *Node) finishWrite() {
	p := n.pending[0]
	n.pending[0], n.pending = pendingWrite{}, n.pending[1:]
	n.synced, n.pendingBytes = p.state, n.pendingBytes-p.bytes
	if n.lead != nil && p.state.Term == n.lead.term {
		n.lead.timeline.Add(p.last, p.bytes, n.awake)
	}
	n.respond(p.responses)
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
		n.applied = n.lineage.Marked(protocol.PositionOf(e))
		if e.GetType() == pb.EntryConfChangeV2 && n.applied.Index > n.members.Index { // else a recovery has overruled it
			n.applyMembership(e)
		}
	}
	n.caughtUpTo(n.applied)
	n.respond(m.GetResponses())
}

// MembershipIn returns the membership that a log entry brings, if it brings one.
func MembershipIn(e *pb.Entry) (protocol.Membership, bool) {
	if e.GetType() != pb.EntryConfChangeV2 {
		return protocol.Membership{}, false
	}
	_, members := decodeChange(e)
	return members, true
}

func decodeChange(e *pb.Entry) (*pb.ConfChangeV2, protocol.Membership) {
	change := &pb.ConfChangeV2{}
	if err := proto.Unmarshal(e.GetData(), change); err != nil {
		panic(fmt.Sprintf("voting: entry %v: %v", protocol.PositionOf(e), err))
	}
	members := mustMembership(change.GetContext())
	members.Index = logpos.Index(e.GetIndex())
	return change, members
}

// inheritedProposal is the joint membership that an earlier leader left in the
// log unapplied, or nil. A site that has just been elected has synced its log.
func (n *Node) inheritedProposal() *protocol.Membership {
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
		next += logpos.Index(len(entries))
	}
	return nil
}

func (n *Node) applyMembership(e *pb.Entry) {
	change, members := decodeChange(e)
	n.raftApplyChange(change, members)
	n.noteChange(members)
	n.setMembers(members)
	// Without this a restart would return to the older membership, and wait for
	// sites that are no longer needed.
	n.write(protocol.Write{})
}

func (n *Node) setMembers(members protocol.Membership) {
	n.members = members
	n.election.round = nil // its votes were counted against the old membership
	if n.lead != nil {
		n.lead.firstLease = n.now // likewise
	}
	n.relink()
}

// positionAt looks up a synced entry that no pending write can alter.
func (n *Node) positionAt(i logpos.Index) (logpos.Position, bool) {
	if n.inDoubt(i) || n.disowns(i) {
		return logpos.Position{}, false
	}
	term, err := n.log.Term(i)
	return n.lineage.Marked(logpos.Position{Term: term, Index: i}), err == nil
}

func (n *Node) inDoubt(i logpos.Index) bool {
	for j := range n.pending {
		if n.pending[j].alters <= i {
			return true
		}
	}
	return false
}

func (n *Node) mustPositionAt(i logpos.Index) logpos.Position {
	at, ok := n.positionAt(i)
	if !ok {
		panic(fmt.Sprintf("voting: entry %d is not in the log, which runs from %v to %v", i, n.log.Base(), n.log.Last()))
	}
	return at
}
