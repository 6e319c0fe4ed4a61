package transport

import (
	"context"
	"sync/atomic"
	"time"

	"holdout/internal/cluster"
)

// peer is the state of the lanes to and from one process at one address.
type peer struct {
	name        cluster.Process
	address     string
	out         [laneCount]sender
	in          [laneCount]receiver
	unreachable atomic.Bool // as last logged
	keptUntil   time.Time   // of a gateway that has moved; guarded by Network.following

	ctx  context.Context // ends when it leaves the layout or moves, and with Close
	drop context.CancelFunc

	laterEra atomic.Uint64 // the one that it last named, or zero if that was no later than this process's
	agreed   atomic.Bool   // it has once named no later era than this process's
	current  atomic.Bool   // it has once shown that it runs in format.Oldest or a later one
	requests atomic.Int64  // that compareAgain has yet to meet
}

// peer gives nil for a process that the layout does not have.
func (n *Network) peer(name cluster.Process) *peer { return (*n.peers.Load())[name] }

// DepartureGrace is as long as a gateway takes to answer the commands that it has read, and to stop.
const DepartureGrace = 3 * time.Second

// followLayouts keeps the peers in line with the layout until the network closes, and tells changed of each change.
func (n *Network) followLayouts(changed func(*cluster.Cluster, map[cluster.Process]*peer)) {
	for n.ctx.Err() == nil {
		c, outdated := n.layout.Watch()
		peers, graceOver := n.follow()
		changed(c, peers)
		select {
		case <-outdated:
		case <-graceOver:
		case <-n.ctx.Done():
		}
	}
}

// follow brings the peers in line with the current layout, and returns them. One
// that has left or moved loses its connections, in both directions. With a new era, all do.
//
// A gateway that has moved first gets the time to answer its clients, whose writes would otherwise be in doubt.
// The channel says when to call this again for such a one.
func (n *Network) follow() (_ map[cluster.Process]*peer, graceOver <-chan time.Time) {
	n.following.Lock()
	defer n.following.Unlock()
	c, old := n.layout.Current(), *n.peers.Load()
	peers := map[cluster.Process]*peer{}
	if c.Era.Number == n.era {
		for _, name := range c.Processes() {
			p, address := old[name], c.Endpoint(name).Peer
			if p != nil && p.address != address && p.graceLeft() > 0 {
				graceOver = time.After(p.graceLeft())
			} else if p == nil || p.address != address {
				p = n.newPeer(name, address)
			} else {
				p.keptUntil = time.Time{}
			}
			peers[name] = p
		}
	}
	n.peers.Store(&peers)
	for name, p := range old {
		if peers[name] != p {
			p.drop()
		}
	}
	for _, p := range peers {
		n.keepOpen(p)
	}
	return peers, graceOver
}

// graceLeft is for how much longer a peer that has moved stays at its old address. The first call begins that time.
func (p *peer) graceLeft() time.Duration {
	if p.name.Role() != cluster.RoleGateway || p.unreachable.Load() {
		return 0
	}
	if p.keptUntil.IsZero() {
		p.keptUntil = time.Now().Add(DepartureGrace)
	}
	return time.Until(p.keptUntil)
}

func (n *Network) newPeer(name cluster.Process, address string) *peer {
	p := &peer{name: name, address: address}
	p.ctx, p.drop = context.WithCancel(n.ctx)
	for lane := range laneCount {
		p.out[lane] = sender{network: n, peer: p, lane: lane, queue: &queue{limitBytes: queueBytes[lane]}, wake: make(chan struct{}, 1), called: make(chan struct{}, 1)}
		p.in[lane].turn = make(chan struct{}, 1)
	}
	return p
}

// KeepOpen keeps the given lanes to every other process of a role connected,
// even while idle. It is for lanes that a failover needs: opening one takes two
// round trips, and a client's first request would cross several in turn.
func (n *Network) KeepOpen(role cluster.Role, lanes ...Lane) {
	n.following.Lock()
	defer n.following.Unlock()
	n.kept[role] = append(n.kept[role], lanes...)
	for _, p := range *n.peers.Load() {
		n.keepOpen(p)
	}
}

func (n *Network) keepOpen(p *peer) {
	if p.name == n.self {
		return
	}
	for _, lane := range n.kept[p.name.Role()] {
		s := &p.out[lane]
		s.kept.Store(true)
		s.start()
	}
}
