package transport

import (
	"strings"

	"holdout/internal/auth/certs"
	"holdout/internal/auth/users"
	"holdout/internal/clock"
	"holdout/internal/cluster"
	"holdout/internal/wire"
)

// A host that runs does not stop on a peer's mere word of a later era, since that peer's key may be stolen.
// But the order for a recovery that has begun is signed by an admin and by the founder, and nobody can make that up. So it
// counts from anybody, at any time, and whoever has seen it passes it on, though it is in the old era itself.
//
// Invariant: a process that has seen the order of a later era shows it to every peer that it can reach.

// An order is a cluster.Layout's Order, with its era.
type order struct {
	era    uint64
	signed string
	from   cluster.Process // that showed it, unless it is this process's own
}

// orderToShow is the latest order that this process has.
func (n *Network) orderToShow(own *cluster.Cluster) order {
	if later := n.laterOrder.Load(); later != nil && (later.era > own.Era.Number || own.Order == "") {
		return *later
	}
	return order{era: own.Era.Number, signed: own.Order}
}

// takeOrder keeps the order of a later era, if it is genuine. Without keys anybody may give one.
func (n *Network) takeOrder(o order) {
	known := n.laterOrder.Load()
	if o.era <= n.era || o.signed == "" || known != nil && o.era <= known.era {
		return
	}
	if n.keys != nil && !n.isGenuine(o) {
		return
	}
	n.layout.NoteOrder(o.era)
	if n.laterOrder.CompareAndSwap(known, &o) {
		n.log.Warn("a peer has shown the order for a forced recovery", "peer", o.from, "era", o.era)
		for _, p := range *n.peers.Load() {
			n.compareAgain(p)
		}
	}
}

// isGenuine takes either signature of an order. The admin's proves nothing to a process that has older or newer users
// than the order's, and the founder's nothing once the authority is replaced. A log's key gains no power by this, since any log is believed about the layout.
func (n *Network) isGenuine(o order) bool {
	own := n.layout.Current()
	name, signatures, _ := strings.Cut(o.signed, " ")
	proof, countersignature, _ := strings.Cut(signatures, " ")
	if n.keys.Users().CheckProof(name, own.OrderText(o.era), proof).Role == users.Admin {
		return true
	}
	founder, err := n.keys.Signer(own.OrderText(o.era), countersignature)
	return err == nil && wire.MaySendLayout(founder) && !own.Gone(founder)
}

// Countersign adds the founder's signature to the order in an era's first layout.
func Countersign(first *cluster.Cluster, founder *certs.Ring) error {
	if founder == nil {
		return nil
	}
	signature, err := founder.Sign(first.OrderText(first.Era.Number))
	first.Order += " " + signature
	return err
}

// Outlived reports that this process has seen the order of a later era. That one has begun, and cannot be undone.
func (n *Network) Outlived() bool { return n.laterOrder.Load() != nil }

// announceOrder has a gateway or a store call those whom it otherwise would not, since it may be all that they can reach
// of this era. Logs and witnesses call everybody anyway. Stores leave each other out, being many.
func (n *Network) announceOrder(peers map[cluster.Process]*peer) {
	for name, p := range peers {
		if own := n.self.Role(); own == cluster.RoleGateway || own == cluster.RoleStore && name.Role() != cluster.RoleStore {
			n.compareAgain(p)
		}
	}
}

// compareAgain calls a peer until it has been reached, and shown the latest layout and order.
// Only a call that begins after a request meets it, since an earlier one may have reached the peer before its restart.
func (n *Network) compareAgain(p *peer) {
	if p == nil || p.name == n.self || p.requests.Add(1) > 1 {
		return
	}
	n.spawn(func() {
		for pause := n.timing.redial; ; pause = min(2*pause, n.timing.silence) {
			met := p.requests.Load()
			if n.compareWith(p.ctx, p) != nil {
				met = 0
			}
			if !clock.Sleep(p.ctx, pause) || p.requests.Add(-met) == 0 {
				return
			}
		}
	})
}
