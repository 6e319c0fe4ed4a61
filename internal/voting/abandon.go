package voting

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"holdout/internal/logpos"
	"holdout/internal/voting/quorum"
)

// A link can become thin under a huge write, and a loss can then leave no quorum without the voter behind it. Once committed,
// the write would have to cross, however long that takes. So a leader does not count its own copy while it awaits a voter.
// If it resigns meanwhile, it votes as if its log ended before the write, and a voter that lacks it can succeed it.
//
// Invariant: a site leaves out of its vote only entries that it wrote as leader, and had not committed when it stopped leading.
// Nobody else counts its copy of those in that term, and a later leader counts it only once it has an entry of the later term.
// To Raft, it is a leader that lost power before it had synced them.

// abandoned is the end of a log that does not count in its site's votes. A restart forgets it, which only makes those stricter.
type abandoned struct{ after, last logpos.Position }

// lackingHuge is the followers that have yet to sync the latest huge write.
func (n *Node) lackingHuge() quorum.HostSet {
	return n.Followers().Where(func(h quorum.Host) bool { return n.lead.reached(h) < n.lead.huge.last })
}

// holdsOwnAck reports that Raft is not yet to know that this leader has synced a huge write.
// A change of membership is never held up by that, if it can be committed without those that lack the write.
func (n *Node) holdsOwnAck() bool {
	l := n.lead
	if n.commit >= l.huge.first {
		return false
	}
	lacking := n.lackingHuge()
	return lacking != 0 && (!n.members.Quorum(n.hears()&^lacking) || l.changeAt <= n.applied.Index && n.awaitsHuge())
}

// holdOwnAck is shown what Raft wants to be told once a write is synced, and reports whether it has kept that for later.
func (n *Node) holdOwnAck(m *pb.Message) bool {
	l, index := n.lead, logpos.Index(m.GetIndex())
	if l == nil || m.GetType() != pb.MsgAppResp || logpos.Term(m.GetTerm()) != l.term || index < l.huge.first || !n.holdsOwnAck() {
		return false
	}
	l.heldAck = index
	return true
}

func (n *Node) releaseOwnAck() {
	if l := n.lead; l.heldAck != 0 && !n.holdsOwnAck() {
		n.raftSynced(l.heldAck)
		l.heldAck = 0
	}
}

// mustAbandonHuge reports that a site has been lost, that nothing can be committed until an overdue huge write
// has crossed a link, and that a voter which lacks only that write could lead.
func (n *Node) mustAbandonHuge() bool {
	w := &n.lead.huge
	if n.commit >= w.first || !w.loss.so || n.awake-w.at < LongestLagBound {
		return false
	}
	lacking := n.lackingHuge().Where(n.syncsPromptly)
	heirs := lacking.Where(func(h quorum.Host) bool { return n.lead.reached(h) >= w.first-1 })
	return heirs != 0 && n.waitsFor(lacking) && n.members.Quorum(n.hears())
}

// abandonHuge is for a leader that is about to resign.
func (n *Node) abandonHuge() {
	if first := n.lead.huge.first; n.raftCommit() < first {
		if before, ok := n.positionAt(first - 1); ok {
			n.abandoned = abandoned{after: before, last: n.last}
		}
	}
}

// lastInVotes is the position that a candidate's log must have reached to get this site's vote.
func (n *Node) lastInVotes() logpos.Position {
	if a := n.abandoned; a.last == n.last && n.commit <= a.after.Index {
		return a.after
	}
	return n.last
}
