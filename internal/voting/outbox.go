package voting

import (
	"slices"

	"holdout/internal/logpos"
	"holdout/internal/voting/protocol"
	"holdout/internal/voting/quorum"
)

// A leader sends entries while it syncs them itself, so after a power cut its log can be shorter
// than a follower's. Usually that follower is then elected. But the old leader returns as a
// suspect, and a follower with a bad link may be unable to gather the votes that this calls for.
// It would still refuse its own vote to the shorter log, and nobody could win.
//
// Invariant: only a follower that could be elected after the leader's restart gets ahead of the
// leader's disk. The others are sent each entry once the leader has synced it. Safety does not rest on this.

// soundLoss is the highest percentage of probes that a link may lose, if an election is to count on it here.
// Erring low costs little: one follower gets its entries one sync later.
const soundLoss = 10

// couldNotSucceed is the voters, present or proposed, that could not be elected if this leader restarted now.
func (n *Node) couldNotSucceed() (sites quorum.HostSet) {
	self := quorum.Hosts(n.cfg.Host)
	for _, m := range []*protocol.Membership{&n.members, n.lead.proposal} {
		if m == nil || !m.Trusts(n.hears(), self) {
			continue // it could not be elected again itself, so its log is in nobody's way
		}
		sites |= m.VotingSites().Where(func(h quorum.Host) bool {
			theirs := n.gossip(h)
			return theirs != nil && !m.Trusts(n.soundLinks(theirs.Reach).With(h), self)
		})
	}
	return sites
}

func (n *Node) soundLinks(r protocol.Reach) (to quorum.HostSet) {
	for _, l := range r.Links {
		if l.RoundTrip < n.cfg.Timing.Lately/2 && l.Loss <= soundLoss {
			to = to.With(l.To)
		}
	}
	return to & r.Hears
}

// sendOutbox sends what no longer waits for this site's disk, in Raft's order. A disk that has
// stalled is not waited for: the followers must get ahead of it, so that one of them can take over.
func (n *Node) sendOutbox() {
	if len(n.outbox) == 0 {
		return
	}
	var trailing, waiting quorum.HostSet
	if n.lead != nil && n.diskWait() <= n.cfg.Timing.Lately {
		trailing = n.couldNotSucceed()
	}
	n.outbox = slices.DeleteFunc(n.outbox, func(m protocol.Message) bool {
		app := m.Body.(*protocol.Append)
		if waiting.Has(m.To) || trailing.Has(m.To) && n.inDoubt(app.Prev.Index+logpos.Index(len(app.Entries))) {
			waiting = waiting.With(m.To)
			return false
		}
		n.send(m.To, app)
		return true
	})
}
