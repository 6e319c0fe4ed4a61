// Package planner decides the next layout: what an operator's change makes of it,
// and the steps by which partitions then move and places leave. It does no I/O.
//
// A change only sets goals. The steps follow from the layout and the stores'
// reports alone, so any leader takes them up where the last one stopped.
//
// Invariant: a step takes a partition from a store only when every store of that
// site which is to keep it has said, under the present layout, that it has it on
// disk and current. A report under an older one would not do: the store may be
// about to obey a layout in between, which took the partition from it.
package planner

import (
	"holdout/internal/voting/quorum"
	"slices"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/wire"
)

const (
	// maxArriving bounds the partitions on their way to one store. More are given
	// when half have come, so it is never idle, and its sources shed as it goes.
	maxArriving = 16
	// currentWithin is how far behind the furthest store one may be, to be relied on.
	currentWithin = engine.Time(time.Second)
)

// Facts is what the leader knows.
type Facts struct {
	Reports map[cluster.Process]wire.Report // of the stores that are not silent
	Gone    quorum.HostSet                  // retired hosts that have no part in any vote
	Drained quorum.HostSet                  // sites that an operator is working on
	// Downtime is how long stores have been down while their sites served: see copies.Table.Tick.
	Downtime map[cluster.Process]time.Duration
	// Finished are the leaving gateways that have had the time to answer their last commands.
	Finished []cluster.Process
}

// Step gives the next layout and says what it does, or gives nil if nothing is due.
func Step(c *cluster.Cluster, facts Facts) (next *cluster.Cluster, what string) {
	s := newStep(c, facts)
	s.removePlaces()
	s.removeGateways()
	for i := range s.next.Sites {
		site := &s.next.Sites[i]
		s.removeStores(site) // first: a store leaves at least one step after its last partition
		s.reinstateStores(site)
		s.failStores(site)
		s.take(site)
		s.give(site)
	}
	return s.finish()
}

type step struct {
	Facts
	draft
	version uint64
	now     engine.Time
}

func newStep(c *cluster.Cluster, facts Facts) *step {
	s := &step{Facts: facts, draft: draft{next: c.Clone()}, version: c.Version}
	for _, report := range facts.Reports {
		s.now = max(s.now, report.Time)
	}
	return s
}

// report is a store's word, if it serves, is current and obeys the present layout.
func (s *step) report(site *cluster.Site, store *cluster.Store) (wire.Report, bool) {
	r := s.Reports[cluster.StoreAt(site.Name, store.Number)]
	return r, r.Serving && r.Layout == s.version && r.Time+currentWithin >= s.now
}

// secured is the partitions that can be left to a store. Where the copies differ, its own must be known to be right.
func (s *step) secured(site *cluster.Site, store *cluster.Store) cluster.PartitionSet {
	r, ok := s.report(site, store)
	if !ok {
		return cluster.PartitionSet{}
	}
	return store.Partitions.Intersect(r.Serves).Intersect(r.Durable).Without(s.next.Unproven(store))
}

func (s *step) take(site *cluster.Site) {
	var unsettled cluster.PartitionSet
	for i := range site.Stores {
		store := &site.Stores[i]
		unsettled = unsettled.Union(store.Goal().Without(s.secured(site, store)))
	}
	for i := range site.Stores {
		store := &site.Stores[i]
		if taken := store.Going.Without(unsettled); taken.Len() > 0 {
			store.Partitions, store.Going = store.Partitions.Without(taken), store.Going.Without(taken)
			s.did("%s drops %d partitions", cluster.StoreAt(site.Name, store.Number), taken.Len())
		}
	}
}

// give looks at the room again for each lot, since the data grows, and stores may share a disk.
func (s *step) give(site *cluster.Site) {
	for i := range site.Stores {
		store := &site.Stores[i]
		r, ok := s.report(site, store)
		underWay := arriving(*store, r)
		if !ok || underWay > maxArriving/2 {
			continue
		}
		var given cluster.PartitionSet
		for p := range store.Coming.All() {
			lot := underWay + given.Len() + 1
			if lot > maxArriving || !fits(s.Reports, cluster.StoreAt(site.Name, store.Number), lot) {
				break
			}
			given.Add(p)
		}
		if given.Len() == 0 {
			continue
		}
		store.Partitions, store.Coming = store.Partitions.Union(given), store.Coming.Without(given)
		s.did("%s takes on %d partitions", cluster.StoreAt(site.Name, store.Number), given.Len())
	}
}

func (s *step) removeStores(site *cluster.Site) {
	site.Stores = slices.DeleteFunc(site.Stores, func(store cluster.Store) bool {
		done := store.Draining && store.Partitions.Len() == 0 && !s.mayHaveLastCopy(site, &store)
		if done {
			s.did("%s is empty, and leaves", cluster.StoreAt(site.Name, store.Number))
		}
		return done
	})
}

// mayHaveLastCopy reports whether a store with no partitions must stay, since one that has left supplies nobody.
// A store follows a partition until it has found it safe elsewhere, and the planner leaves that judgement to it.
// One that is silent or out of service cannot judge, and may be dead, so it stays only while some partition is on no disk.
func (s *step) mayHaveLastCopy(site *cluster.Site, store *cluster.Store) bool {
	if r := s.Reports[cluster.StoreAt(site.Name, store.Number)]; r.Serving {
		return r.Feed.Without(store.Suspect).Len() > 0
	}
	missing := cluster.AllPartitions()
	for _, r := range s.Reports {
		missing = missing.Without(r.Durable)
	}
	return missing.Len() > 0
}

func (s *step) removeGateways() {
	for i := range s.next.Entries {
		entry := &s.next.Entries[i]
		entry.Gateways = slices.DeleteFunc(entry.Gateways, func(gateway cluster.Gateway) bool {
			name := cluster.NthGatewayAt(entry.Name, gateway.Number)
			done := gateway.Leaving && slices.Contains(s.Finished, name)
			if done {
				s.did("%s has left", name)
			}
			return done
		})
	}
}

// removePlaces waits for the sites that stay to have every partition, since a
// site that no longer votes may yet hold the only copy of one, or the only room for it.
func (s *step) removePlaces() {
	c, missing := s.next, cluster.AllPartitions()
	for i := range c.Sites {
		if site := &c.Sites[i]; !site.Retiring {
			for j := range site.Stores {
				missing = missing.Without(s.secured(site, &site.Stores[j]))
			}
		}
	}
	ruled, needed := c.Ruled(), map[string]bool{}
	for _, site := range c.Sites {
		needed[site.Name] = site.Retiring && s.hasOnlyRoom(site)
	}
	c.Sites = slices.DeleteFunc(c.Sites, func(site cluster.Site) bool {
		decidedElsewhere := ruled.Without(mayBeRight(c, &site))
		return site.Retiring && !needed[site.Name] && missing.Without(decidedElsewhere).Len() == 0 && s.leaves(site.Name, site.Host)
	})
	var answering []string // the logs hang up on the gateways of an entry point that has left
	for _, name := range c.AllGateways() {
		if !slices.Contains(s.Finished, name) {
			answering = append(answering, name.Place())
		}
	}
	c.Entries = slices.DeleteFunc(c.Entries, func(entry cluster.Entry) bool {
		return entry.Retiring && !slices.Contains(answering, entry.Name) && s.leaves(entry.Name, entry.Host)
	})
}

// hasOnlyRoom reports whether the sites that stay are short of space for some partition that a site has room for.
func (s *step) hasOnlyRoom(leaving cluster.Site) bool {
	var offered, cramped, roomy cluster.PartitionSet
	for name, r := range s.Reports {
		switch site, ok := s.next.Site(name.Place()); {
		case !ok || !r.Serving:
		case site.Name == leaving.Name && !r.ShortOfSpace():
			offered = offered.Union(r.Serves)
		case site.Retiring:
		case r.ShortOfSpace():
			cramped = cramped.Union(r.Serves)
		default:
			roomy = roomy.Union(r.Serves)
		}
	}
	return offered.Intersect(cramped).Without(roomy).Len() > 0
}

func (s *step) leaves(place string, host quorum.Host) bool {
	if !s.Gone.Has(host) {
		return false
	}
	s.next.Retired = append(s.next.Retired, cluster.Retired{Name: place, Host: host})
	s.did("%s has left for good", place)
	return true
}
