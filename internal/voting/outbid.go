package voting

import (
	"time"

	"holdout/internal/voting/quorum"
)

// A host that has seen a later term follows no leader of an earlier one, and only a new election wins it back.
// Sites are trusted to say so. A witness's key is more easily stolen, and one that outbid every leader
// and every candidate would stop the cluster. To ignore it is always safe: it is then as good as silent.
//
// Invariant: a witness without which there is a quorum ends no candidacy, and ever more rarely a leadership.

// A site that has made way for a witness does so again after outbidWait, which doubles up to longestOutbid times.
const outbidWait, longestOutbid = 30 * time.Second, 16

// makesWayFor reports whether a leader should end its term for a host that has seen a later one.
func (n *Node) makesWayFor(h quorum.Host) bool {
	if n.cfg.Sites.Has(h) {
		return true
	}
	d := &n.links[h].term
	needed := n.awake-n.lead.leased > n.cfg.Timing.Lately
	if !needed && d.Waiting(n.awake, outbidWait, longestOutbid) {
		n.lead.peers[h].outbid = true
		return false
	}
	d.Strike(n.awake, outbidWait)
	return true
}

// canWinWithout notes that a host has seen a later term than a round's, and reports whether to go on with that round.
func (n *Node) canWinWithout(h quorum.Host, r *round) bool {
	r.taken = r.taken.With(h)
	return !n.cfg.Sites.Has(h) && n.couldWin(r)
}
