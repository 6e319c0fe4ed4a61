package logapi

import (
	"errors"
	"fmt"
	"slices"

	"holdout/internal/cluster"
	"holdout/internal/voting/quorum"
)

// ErrNoOtherRoom means that other voting sites have the partitions, but could not take writes to them.
var ErrNoOtherRoom = errors.New("grow their disks, free some space, or add stores first")

// errNoOtherPace means that they could take them only as fast as a disk that has fallen behind.
var errNoOtherPace = errors.New("mend their disks, and wait until they have caught up")

// InService is what could serve or vote now. Whatever stops a process on purpose first asks it whether the cluster
// needs that one, and status and Sentinel ask it what is spare.
type InService struct {
	Cluster  *cluster.Cluster
	Leader   *Status
	Copies   map[cluster.Process]cluster.PartitionSet // of the stores that serve, and are current
	Gateways []cluster.Process                        // that serve
}

// Discount takes out processes that still seem to be in service, but are known to be on their way out. It changes the leader's outlook too.
func (s *InService) Discount(leaving ...cluster.Process) {
	s.Gateways = slices.DeleteFunc(s.Gateways, func(p cluster.Process) bool { return slices.Contains(leaving, p) })
	for _, p := range leaving {
		delete(s.Copies, p)
		if p.Role() == cluster.RoleLog || p.Role() == cluster.RoleWitness {
			s.Leader.Outlook.Voting.Fit &^= quorum.Hosts(s.Cluster.HostOf(p.Place()))
		}
	}
}

// LeavingGateways are those that a layout will stop, however well they serve now.
func LeavingGateways(c *cluster.Cluster) []cluster.Process {
	return slices.DeleteFunc(slices.Clone(c.AllGateways()), func(p cluster.Process) bool { return !leaves(c, p, "") })
}

// leaves is for clients that are bound to one entry point, or to none. That one's retirement ends all their gateways at once, and so speaks against none.
func leaves(c *cluster.Cluster, name cluster.Process, boundTo string) bool {
	gateway, _ := c.Gateway(name)
	entry, _ := c.Entry(name.Place())
	return gateway.Leaving || entry.Retiring && entry.Name != boundTo
}

// SpareGateways are those that clients could go to without these processes: at one entry point, or at any if that is empty.
func (s InService) SpareGateways(entry string, stopped ...cluster.Process) []cluster.Process {
	return slices.DeleteFunc(slices.Clone(s.Gateways), func(p cluster.Process) bool {
		return entry != "" && p.Place() != entry || slices.Contains(stopped, p) || leaves(s.Cluster, p, entry)
	})
}

// spareAt is the partitions in which a store could stand in for another, and those in which it could take writes too.
// A copy that was ruled against is never served. A disputed partition is refused whatever stops, so it makes no copy the only one.
func (s InService) spareAt(store cluster.Process) (served, writable cluster.PartitionSet) {
	if !s.Leader.Outlook.Voting.Fit.Has(s.Cluster.HostOf(store.Place())) { // it stands still without its log
		return served, writable
	}
	served = s.Copies[store].Without(s.Cluster.Suspected(store).Without(s.Cluster.Disputed))
	if seen := s.Leader.Store(store); !seen.ShortOfSpace && !seen.PassedOver {
		writable = served
	}
	return served, writable
}

// WritableCopies is what "can lose" counts on at each site: see Outlook.Copies.
func (s InService) WritableCopies() map[quorum.Host]cluster.PartitionSet {
	copies := map[quorum.Host]cluster.PartitionSet{}
	for store := range s.Copies {
		host := s.Cluster.HostOf(store.Place())
		_, writable := s.spareAt(store)
		copies[host] = copies[host].Union(writable)
	}
	return copies
}

// NeedsDiskOf fails if a store may have the only right copy of a partition, so that nothing could fill an empty folder in its place.
func (s InService) NeedsDiskOf(p cluster.Process) error {
	store, ok := s.Cluster.Store(p)
	if !ok {
		return nil
	}
	if disputed := store.MayBeRight(s.Cluster.Disputed).Intersect(s.Cluster.Disputed); disputed.Len() > 0 {
		return fmt.Errorf("the copies of partitions %v disagree, and that of %s may be the right one; first choose one with `holdout scrub --trust`", disputed, p)
	}
	only := store.Trusted
	for name, other := range s.Cluster.AllStores() {
		if served, _ := s.spareAt(name); name != p {
			only = only.Without(served.Without(s.Cluster.Unproven(other)))
		}
	}
	if only.Len() > 0 {
		return fmt.Errorf("%s has the only copy of partitions %v that is known to be right; wait until `holdout scrub` finds that the copies agree", p, only)
	}
	return nil
}

// Manner is how a log stops.
type Manner int

const (
	// MakingWay is as on SIGTERM: a log that the other voters lean on first gives up its vote.
	MakingWay Manner = iota
	// Abruptly is as when it gets other addresses: its peers hang up on it at once.
	Abruptly
)

// Needs says what would stop with p, or returns nil if the cluster can do without it.
func (s InService) Needs(p cluster.Process, manner Manner) error {
	// A witness stays a member as it stops, and so does a log that does not make way.
	// The rest must then be a quorum of the present membership, over the links that they have.
	host, outlook := s.Cluster.HostOf(p.Place()), s.Leader.Outlook
	outlook.Voting.Fit &^= quorum.Hosts(host)
	switch voters := outlook.Voting.Voters; p.Role() {
	case cluster.RoleWitness:
		if voters.Panel.Has(host) && len(outlook.SiteDownfall()) == 0 {
			return fmt.Errorf("writes would stop: the voters reach no quorum without %s", p)
		}
	case cluster.RoleLog:
		if len(s.Leader.Outlook.Without(host).SiteDownfall()) == 0 {
			return errors.Join(fmt.Errorf("writes would stop: no other voters could go on without %s", p.Place()), s.NeedsRoomAt(p.Place()))
		}
		staysMember := voters.Sites.Has(host) && (manner == Abruptly || !voters.LeansOn(host))
		if staysMember && len(outlook.SiteDownfall()) == 0 {
			return fmt.Errorf("writes would stop: the other voters reach no quorum without %s; mend their links, or drain it first", p.Place())
		}
		// Its stores stand still without it, and only a voter with a whole copy can relieve it of its vote.
		return s.needsCopies(s.Cluster.ProcessesAt(p.Place()))
	case cluster.RoleStore:
		return s.needsCopies([]cluster.Process{p})
	case cluster.RoleGateway:
		return s.NeedsGateways([]cluster.Process{p})
	}
	return nil
}

// NeedsRegion takes all of a region to stop at once, so that none of its places can hand anything over.
func (s InService) NeedsRegion(region string) (err error) {
	if len(s.Leader.Outlook.AfterLosing(s.Cluster.HostsIn(region)).SiteDownfall()) == 0 {
		err = fmt.Errorf("writes would stop: the voters outside %s could not go on without it", region)
	}
	stopped := s.Cluster.ProcessesOf(region)
	return errors.Join(err, s.needsCopies(stopped), s.NeedsGateways(stopped))
}

// NeedsGateways fails unless some gateway serves that is not among these processes.
func (s InService) NeedsGateways(stopped []cluster.Process) error {
	if len(s.SpareGateways("", stopped...)) > 0 {
		return nil
	}
	return errors.New("clients would be cut off: no other gateway takes writes")
}

// NeedsStoresAt is for a site that does not vote. The leader uses its current stores all the same.
func (s InService) NeedsStoresAt(site string) error {
	stores := s.Cluster.Stores(site)
	if !slices.ContainsFunc(stores, func(p cluster.Process) bool { return s.Copies[p].Len() > 0 }) {
		return nil
	}
	return s.needsCopies(stores)
}

// NeedsRoomAt is for a site that is to be drained or retired. The voting core would keep
// such a site until the others have room, so the operator is told at once. It knows nothing of stores that are passed over.
func (s InService) NeedsRoomAt(site string) error {
	if err := s.needsCopies(s.Cluster.ProcessesAt(site)); errors.Is(err, ErrNoOtherRoom) || errors.Is(err, errNoOtherPace) {
		return err
	}
	return nil
}

// needsCopies says whether the voting sites would lack a partition without these processes, or lose the only copy that can take its writes.
func (s InService) needsCopies(stopped []cluster.Process) error {
	var kept, roomKept, roomLost, full, behind cluster.PartitionSet
	for store := range s.Copies {
		if !slices.Contains(stopped, store) && slices.Contains(s.Leader.Voters, store.Place()) {
			served, writable := s.spareAt(store)
			kept, roomKept = kept.Union(served), roomKept.Union(writable)
			if s.Leader.Store(store).ShortOfSpace {
				full = full.Union(s.Copies[store])
			}
			if s.Leader.Store(store).PassedOver {
				behind = behind.Union(s.Copies[store])
			}
		}
	}
	for _, p := range stopped { // writes rely on a store's room even while it lags
		if seen := s.Leader.Store(p); seen.InTouch && !seen.ShortOfSpace {
			roomLost = roomLost.Union(s.Cluster.PartitionsOf(p))
		}
	}
	if cramped := roomLost.Intersect(full).Without(roomKept).Len(); cramped > 0 {
		return fmt.Errorf("writes would stop: the voting sites' other copies of %d partitions are on stores that are nearly full; %w", cramped, ErrNoOtherRoom)
	}
	if slowed := roomLost.Intersect(behind).Without(roomKept).Len(); slowed > 0 {
		return fmt.Errorf("writes would stop: the voting sites' other copies of %d partitions are on stores whose redo logs are behind; %w", slowed, errNoOtherPace)
	}
	if missing := cluster.AllPartitions().Without(kept).Len(); missing > 0 {
		return fmt.Errorf("writes would stop: no other store of a voting site has a current copy of %d partitions", missing)
	}
	return nil
}
