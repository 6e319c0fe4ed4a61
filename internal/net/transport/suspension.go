package transport

import (
	"holdout/internal/clock"
	"holdout/internal/cluster"
)

// shuns reports that no frame may pass to or from a peer, because this host is suspended and the peer may vote.
// To the voting rules that is just a cut, and they count on a fencing host to answer nothing at all.
// A log stays in touch with the stores, since the next attempt at a recovery asks it about them.
func (n *Network) shuns(peer cluster.Process) bool {
	return n.layout.Suspended() != 0 && (peer.Role() == cluster.RoleLog || peer.Role() == cluster.RoleWitness)
}

// askWhileSuspended has a host ask the logs what became of the recovery, since it may be out of the operator's reach when that is abandoned.
func (n *Network) askWhileSuspended() {
	n.layout.Follow(n.ctx, func(*cluster.Cluster) {
		for n.layout.Suspended() != 0 && clock.Sleep(n.ctx, n.timing.silence) {
			for name, p := range *n.peers.Load() {
				if name != n.self && name.Role() == cluster.RoleLog {
					n.spawn(func() { n.compareWith(p.ctx, p) })
				}
			}
		}
	})
}
