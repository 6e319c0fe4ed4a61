package voting

import (
	"time"

	"holdout/internal/format"
	"holdout/internal/logpos"
	"holdout/internal/voting/protocol"
	"holdout/internal/voting/quorum"
)

// No change of the voting set waits behind a backlog for longer than the lag bound. After a loss, a voter behind a thin link
// may be needed to commit the change that drops it, and that change is at the end of its backlog. So it skips the backlog,
// and acknowledges the change as a witness does: with a marker, which comes in a heartbeat. Since format.Sixth.
//
// Invariant: a site votes as if its log ended no earlier than its marker, and does not stand while its log does.
// A marker helps to commit, and never to release, since peer.reached goes only by entries.

// recordMarker is a follower's part. The reply to a later heartbeat tells of the marker once it is synced.
func (n *Node) recordMarker(hb *protocol.Heartbeat) {
	if n.takesEntries(hb.Seat) && n.lastInVotes().Before(hb.Marker) {
		n.skipped = protocol.Skipped{Marker: hb.Marker, Bulletin: hb.Bulletin}
		n.write(protocol.Write{})
	}
}

// lacksMarked reports that this site has acknowledged more than its log holds.
func (n *Node) lacksMarked() bool { return n.last.Before(n.skipped.Marker) }

// lastInVotes is the position that a candidate's log must have reached to get this site's vote.
func (n *Node) lastInVotes() logpos.Position {
	if n.lacksMarked() {
		return n.skipped.Marker
	}
	return n.last
}

// skip is what a leader knows of a site's marker.
type skip struct {
	barred  bool         // by its last reply it has a marker beyond its log, from whichever leader, and cannot stand
	counted logpos.Index // the marker that Raft takes for the end of its log, or zero once that is true
}

// mustSkip is the voters whose backlog is past the lag bound, if no change can be committed without them.
// If they could elect one of their own, the fault may as well be this leader's, and it gives way instead.
func (n *Node) mustSkip() quorum.HostSet {
	l := n.lead
	if n.cfg.Format < format.Sixth {
		return 0
	}
	working := n.followers().Where(n.syncsPromptly)
	late := working.Where(func(h quorum.Host) bool {
		return n.members.Counts(l.peers[h].id) && (n.lag(h)+n.earlierPause() > n.cfg.Timing.LagBound || l.peers[h].counted != 0)
	})
	if late == 0 {
		return 0
	}
	witnesses := n.hears() & n.cfg.Witnesses
	others := (working&^late | witnesses).With(n.cfg.Host)
	heirs := late.Where(func(h quorum.Host) bool { return !l.peers[h].barred })
	if n.members.Quorum(others) || !n.members.Quorum(others|late) || n.members.Quorum(heirs|witnesses) {
		return 0
	}
	return late
}

// earlierPause is for how long writes had paused before this term, unless it has released any. That counts towards the wait
// for a backlog, since promise 5 runs from the loss. After the longest outage, a backlog still gets twice the time of a stall.
func (n *Node) earlierPause() time.Duration {
	l, t := n.lead, n.cfg.Timing
	if n.released.Index >= l.first {
		return 0
	}
	return max(0, min(l.vacancy, t.LagBound-2*t.Stall))
}

// markerFor is the entry that a site should acknowledge without having it, or zero: a change, or the first entry of
// the term, before which none may be proposed. The leader must have synced it, or no disk might ever pass the marker.
func (n *Node) markerFor(h quorum.Host) logpos.Position {
	l := n.lead
	if !l.verdict.skipping.Has(h) || n.commit >= l.changeAt || l.reached(n.cfg.Host) < l.changeAt {
		return logpos.Position{}
	}
	return n.position(n.term, l.changeAt)
}

// countMarkers tells Raft that sites hold what they have only recorded a marker for. Raft then never sends them those
// entries again. So such a site is unfit until it has them, and Raft forgets its progress once it has lost its vote.
func (n *Node) countMarkers() {
	l := n.lead
	for h := range n.members.Sites.Without(n.cfg.Host).All() {
		switch p := l.peers[h]; {
		case l.verdict.skipping.Has(h) && p.marker > max(p.reached, p.counted):
			p.counted, l.awaited = p.marker, n.awake
			n.raftAppendReply(p.id, &protocol.AppendReply{Term: n.term, Index: p.marker})
		case p.reached >= p.counted:
			p.counted = 0
		case !n.members.Joint() && !n.members.VotingSites().Has(h):
			p.counted, p.marker = 0, 0
			n.withdrawn = n.withdrawn.With(h) // Raft will send the backlog again
			n.raftForgetLearner(n.members.ID(h))
		}
	}
}
