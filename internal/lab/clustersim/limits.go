package clustersim

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/logpos"
	"holdout/internal/voting/protocol"
	"holdout/internal/voting/quorum"
)

// This file says what internal/voting/ARGUMENT.md promises in a given state, and where its limits
// begin. It restates the quorum arithmetic, so that a mistake in the core is not repeated.

// spacing is how far apart promises 1 and 5 take failures to be.
const spacing = 15 * time.Second

func mostOf(all, yes quorum.HostSet) bool { return (all & yes).Len() > (all &^ yes).Len() }

// isQuorum is most of the sites, or half of them with most of the panel. The last site needs the panel too, and so do the last twins.
func isQuorum(h quorum.Half, yes quorum.HostSet) bool {
	switch present := (h.Sites & yes).Len(); {
	case present == 0:
		return false
	case h.Sites.Len() == 1 || h.Twins || 2*present == h.Sites.Len():
		return mostOf(h.Panel, yes)
	}
	return mostOf(h.Sites, yes)
}

// trusted is a quorum in which no suspect is the only link to an earlier one.
func trusted(h quorum.Half, yes, suspects quorum.HostSet) bool {
	silent := seats(h) &^ yes
	for suspect := range (suspects & yes).All() {
		if isQuorum(h, silent|quorum.Hosts(suspect)) {
			return false
		}
	}
	return isQuorum(h, yes)
}

func seats(h quorum.Half) quorum.HostSet {
	if h.Sites.Len() > 1 && h.Sites.Len()%2 == 1 {
		return h.Sites
	}
	return h.Sites | h.Panel
}

func canDecide(m protocol.Membership, yes, suspects quorum.HostSet) bool {
	return trusted(m.Voters, yes, suspects) && (!m.Joint() || trusted(m.Outgoing, yes, suspects))
}

// hostOf is zero for a store or a gateway.
func (w *world) hostOf(n *node) quorum.Host {
	if h := w.layout.HostOf(n.Name.Place()); w.layout.VoterAt(h) == n.Name {
		return h
	}
	return 0
}

func (w *world) hostsOf(nodes []*node) (hosts quorum.HostSet) {
	for _, n := range nodes {
		if h := w.hostOf(n); h != 0 {
			hosts |= quorum.Hosts(h)
		}
	}
	return hosts
}

// seated reports whether a node has a vote, or a place on the panel, which may get one.
func (w *world) seated(n *node) bool {
	m := w.members()
	return (m.Voters.Sites | m.Voters.Panel | m.Outgoing.Sites | m.Outgoing.Panel).Has(w.hostOf(n))
}

// standing is who can do their part at one moment.
type standing struct {
	at              time.Duration
	membership      int // the newest, in watch.memberships
	last            logpos.Index
	able            []*node
	hosts, suspects quorum.HostSet
	// holds has, for each site with a log that is able, what its able and current stores hold.
	holds map[quorum.Host]cluster.PartitionSet
}

// standingWithout is the standing as of the last look, less some nodes.
func (w *world) standingWithout(victims []*node) standing {
	s := standing{at: w.now(), membership: len(w.memberships) - 1, last: w.last, holds: map[quorum.Host]cluster.PartitionSet{}}
	s.able = w.where(func(n *node) bool { return n.hampered == 0 && n.Server() != nil && !slices.Contains(victims, n) })
	s.hosts = w.hostsOf(s.able)
	for _, n := range s.able {
		if n.seen.log.Voting.Suspect || n.seen.witness.Suspect {
			s.suspects |= w.hostsOf([]*node{n})
		}
		store, site := n.seen.store, w.layout.HostOf(n.Name.Place())
		if store.Serving && store.Missing == 0 && store.Applied.Index >= w.releasedBy(w.now()-w.settings.LagBound) && s.hosts.Has(site) {
			s.holds[site] = s.holds[site].Union(w.layout.PartitionsOf(n.Name))
		}
	}
	return s
}

// inPlay lists the newest membership of a standing, and any that was then proposed already.
// A proposal cannot be withdrawn, but it shows only once it has been committed.
func (w *world) inPlay(s standing) []protocol.Membership {
	all := w.memberships[s.membership:]
	for len(all) > 1 && all[len(all)-1].Index > s.last {
		all = all[:len(all)-1]
	}
	return all
}

// hasQuorum reports whether those who are able can elect a leader and change the membership.
func (w *world) hasQuorum(s standing) bool {
	return !slices.ContainsFunc(w.inPlay(s), func(m protocol.Membership) bool { return !canDecide(m, s.hosts, s.suspects) })
}

// owesService is the condition of promise 5: a quorum is left, and its voters have every partition.
// If logs can fill, one voter must have them all, since the others' are kept for their stores that are down.
func (w *world) owesService(s standing) bool {
	missing, oneIsWhole := cluster.AllPartitions(), false
	for h := range w.memberships[s.membership].Voters.Sites.All() {
		missing, oneIsWhole = missing.Without(s.holds[h]), oneIsWhole || s.holds[h] == cluster.AllPartitions()
	}
	return missing.Len() == 0 && (oneIsWhole || w.settings.LogLimitBytes == 0) && w.hasQuorum(s)
}

// aLogIsFilling reports whether a voter's log was full at the last look, for a store that is down.
// The leader then drops that site, and its own death at that moment would be a second failure.
func (w *world) aLogIsFilling() bool {
	return slices.ContainsFunc(w.inRole(cluster.RoleLog), func(n *node) bool {
		room := n.seen.log.Room
		return room.Full && w.seated(n) && room.KeptFor != "" && (w.node(room.KeptFor).hampered > 0 || !w.node(room.KeptFor).Up())
	})
}

// The refusals that go with the limits on two failures within seconds.
const (
	askingForVouch   = "holdout vouch"
	unfinishedChange = "a change of the voting set cannot finish"
)

func (w *world) someLogSays(refusal string) bool {
	return slices.ContainsFunc(w.inRole(cluster.RoleLog), func(n *node) bool { return strings.Contains(n.seen.log.Refusal, refusal) })
}

// aSeatIsEmptied reports whether some host has another disk than the one that has its seat.
func (w *world) aSeatIsEmptied() bool { return w.emptiedSeats() != 0 }

// changeNeedsAnEmptiedSeat reports whether a change is under way whose new half is no quorum without the emptied disks.
func (w *world) changeNeedsAnEmptiedSeat() bool {
	m := w.members()
	return m.Joint() && !isQuorum(m.Voters, ^w.emptiedSeats())
}

// growthNeedsTheLastSite reports whether the last site lost its disk before it had told anybody that a second
// votes, and the second has not heard that the growth ended. It must then go on waiting for the first.
func (w *world) growthNeedsTheLastSite() bool {
	return w.lostLastSite && !slices.ContainsFunc(w.inRole(cluster.RoleLog), func(log *node) bool {
		theirs := log.seen.log.Voting.Members
		return w.seated(log) && !w.emptiedSeats().Has(w.hostOf(log)) && (!theirs.Joint() || isQuorum(theirs.Outgoing, ^w.emptiedSeats()))
	})
}

func (w *world) emptiedSeats() quorum.HostSet {
	m := w.members()
	return w.hostsOf(w.where(func(n *node) bool {
		return w.seated(n) && m.ID(w.hostOf(n)) != cmp.Or(n.seen.log.Voting.Self, n.seen.witness.Self)
	}))
}

// markerPassesAllVoters reports whether a witness on the panel has recorded an entry that no voter has any more.
func (w *world) markerPassesAllVoters() bool {
	return slices.ContainsFunc(w.inRole(cluster.RoleWitness), func(witness *node) bool {
		return w.seated(witness) && !slices.ContainsFunc(w.inRole(cluster.RoleLog), func(log *node) bool {
			return w.seated(log) && !log.seen.log.Voting.Last.Before(witness.seen.witness.Marker)
		})
	})
}

// sparesAVoter is the condition of promise 1: some member of the last committed voting set,
// other than this site, still has all its disks. Its processes need not be running.
func (w *world) sparesAVoter(site string) bool {
	m := w.members()
	return slices.ContainsFunc(w.inRole(cluster.RoleLog), func(log *node) bool {
		h, place := w.hostOf(log), log.Name.Place()
		intact := !slices.ContainsFunc(w.nodes, func(n *node) bool {
			return n.Name.Place() == place && (n.destroyed || n.lostAt != 0) && (n == log || w.layout.PartitionsOf(n.Name).Len() > 0)
		})
		return place != site && intact && m.Voters.Sites.Has(h) && (!m.Joint() || m.Outgoing.Sites.Has(h))
	})
}

// mayLoseDisk keeps to the limits: one disk at a time is old or empty, and another voter has all the data.
func (w *world) mayLoseDisk(n *node) bool {
	return len(w.where(func(n *node) bool { return n.lostAt != 0 })) == 0 && w.sparesAVoter(n.Name.Place())
}

// doubtedLoners are the logs that some log doubts, and rightly takes for a quorum by themselves.
func (w *world) doubtedLoners() []*node {
	return w.where(func(n *node) bool {
		self := quorum.Hosts(w.hostOf(n))
		return n.seen.log.Voting.Suspect && slices.ContainsFunc(w.inRole(cluster.RoleLog), func(log *node) bool {
			core := log.seen.log.Voting
			return core.Doubted&self != 0 && (isQuorum(core.Members.Voters, self) || isQuorum(core.Members.Outgoing, self))
		})
	})
}

// aLonerWentBack reports whether a site that is a quorum by itself is on an old disk. Nobody can know what it acknowledged.
func (w *world) aLonerWentBack() bool {
	return slices.ContainsFunc(w.inRole(cluster.RoleLog), func(n *node) bool {
		self, m := quorum.Hosts(w.hostOf(n)), w.members()
		loner := isQuorum(m.Voters, self) || isQuorum(m.Outgoing, self) || slices.Contains(w.doubtedLoners(), n)
		return loner && n.lostAt != 0 && n.seen.log.Voting.Suspect
	})
}

// mustRefuse lists the gateways that cannot reach a quorum now, even by way of other
// processes. By promises 3 and 4, no write that is sent to one of them may be acknowledged.
func (w *world) mustRefuse() (gateways []int) {
	for i, name := range w.served {
		reached := []*node{w.node(name)}
		for next := 0; next < len(reached); next++ {
			from := string(reached[next].Name)
			reached = append(reached, w.where(func(n *node) bool {
				return n.Up() && !slices.Contains(reached, n) && (w.network.Passes(from, string(n.Name)) || w.network.Passes(string(n.Name), from))
			})...)
		}
		if !isQuorum(w.members().Voters, w.hostsOf(reached)) {
			gateways = append(gateways, i)
		}
	}
	return gateways
}
