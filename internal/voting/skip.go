package voting

import (
	"holdout/internal/format"
	"holdout/internal/logpos"
	"holdout/internal/voting/protocol"
	"holdout/internal/voting/quorum"
)

// After a loss, a voter with a long backlog may be needed to commit the change that drops the lost site. That change is
// behind the backlog. So the voter acknowledges it as a witness would: with a marker, which comes in a heartbeat.
//
// Invariant: a site votes as if its log ended no earlier than its marker, and does not stand while its log does.
// A marker helps to commit, and never to release: peer.reached goes only by entries.

// recordMarker is a follower's part. The encoding of a State has room for a marker only behind a lineage.
func (n *Node) recordMarker(hb *protocol.Heartbeat) {
	if n.takesEntries(hb.Seat) && n.marker.Before(hb.Marker) && n.last.Before(hb.Marker) && len(n.synced.Lineage) > 0 {
		n.marker, n.markerBulletin = hb.Marker, hb.Bulletin
		n.write(protocol.Write{})
	}
}

// markerFor is the change that a site should acknowledge without having it, or zero.
// It commits no huge write that the leader could still abandon.
func (n *Node) markerFor(h quorum.Host) logpos.Position {
	l := n.lead
	lost := n.members.VotingSites() &^ n.hears()
	if n.cfg.Format < format.Fourth || lost == 0 || n.commit < l.huge.first || l.reached(n.cfg.Host) < l.changeAt || l.reached(h) >= l.changeAt ||
		!n.waitsFor(quorum.Hosts(h)) || !n.inTouch(h) || !n.syncsPromptly(h) || n.lag(h) <= n.cfg.Timing.Stall {
		return logpos.Position{}
	}
	return n.position(n.term, l.changeAt)
}

// countMarkers tells Raft that sites have what they have only recorded a marker for.
func (n *Node) countMarkers() {
	for h := range n.members.Sites.Without(n.cfg.Host).All() {
		switch p := n.lead.peers[h]; {
		case !n.members.Counts(p.id):
		case p.marker > max(p.reached, p.counted):
			p.counted, p.overstated = p.marker, true
			n.raftAppendReply(p.id, &protocol.AppendReply{Term: n.term, Index: p.marker})
		case p.reached >= p.counted:
			p.overstated = false
		case p.overstated && !n.members.Joint() && !n.members.VotingSites().Has(h):
			p.overstated = false
			n.raftForgetLearner(p.id) // or Raft would never send it what it has skipped
		}
	}
}

// askBehindBacklog finds out whether skipped entries have been lost on their way, which Raft no longer would.
func (n *Node) askBehindBacklog(p *peer) {
	if p.overstated {
		n.send(p.id.Host(), &protocol.Append{Term: n.term, Seat: p.id, Prev: n.position(n.term, p.counted)})
	}
}

// missedSkipped reports the answer that they have. Only a new term can send them again.
func (p *peer) missedSkipped(m *protocol.AppendReply) bool {
	return p.overstated && m.Reject && m.Index == p.counted
}
