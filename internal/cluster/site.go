package cluster

import (
	"holdout/internal/voting/quorum"

	"holdout/internal/logpos"
)

// maxCopies is the most copies of a partition that one site can keep.
const maxCopies = 2

// Site is a place with at least one whole copy of the data, and one vote.
type Site struct {
	Name     string      `toml:"name" json:"name"`
	Host     quorum.Host `toml:"host" json:"host"`
	Region   string      `toml:"region,omitempty" json:"region,omitempty"` // since format.Third
	Proxy    string      `toml:"proxy,omitempty" json:"proxy,omitempty"`
	Retiring bool        `toml:"retiring,omitempty" json:"retiring,omitempty"` // it is to be voted out, and then leave the layout
	// Copies is how many of its stores should hold each partition. With 2, a store can die without costing the site
	// its vote, or the last site its writes. The default is 1, because 2 doubles the stores and other sites already stand in.
	// Use 2 at a site that may have to serve alone. See journal/moving-partitions.md.
	Copies int `toml:"copies,omitempty" json:"copies"`
	// NextStore is above the number of every store that the site has ever had.
	NextStore int      `toml:"next_store,omitempty" json:"next_store"`
	Log       Endpoint `toml:"log,inline" json:"log"`
	Stores    []Store  `toml:"stores,inline,multiline" json:"stores"` // by number
}

// Store is one of the processes that keep a site's data.
type Store struct {
	Number int `toml:"number,omitempty" json:"number"` // the N of store-N
	Endpoint
	// Partitions is what it should hold. What it does hold, it reports.
	Partitions PartitionSet `toml:"partitions,omitzero" json:"partitions"`
	// Coming and Going are the moves that are planned or under way: partitions that
	// it has yet to be given, and those of its own that it is to give up.
	Coming PartitionSet `toml:"coming,omitzero" json:"coming,omitzero"`
	Going  PartitionSet `toml:"going,omitzero" json:"going,omitzero"`
	// Draining means that it is to give up all its partitions, and then leave the layout.
	Draining bool `toml:"draining,omitempty" json:"draining,omitempty"`
	// Failed means that it was down for too long. It is to give up all its partitions, but gets a share again if it returns.
	Failed bool `toml:"failed,omitempty" json:"failed,omitempty"`
	// Suspect and Trusted are the partitions whose Ruling names it as such.
	Suspect PartitionSet `toml:"suspect,omitzero" json:"suspect,omitzero"`
	Trusted PartitionSet `toml:"trusted,omitzero" json:"trusted,omitzero"`
	// Repaired is how far the store had flushed when a ruling last stopped suspecting it of a losing copy.
	// A disk that has not reached this position is an image that may still have that copy. Since format.Fourth.
	Repaired logpos.Position `toml:"repaired,omitempty" json:"repaired,omitzero"`
}

// Emptying reports whether the store is to hold nothing.
func (s *Store) Emptying() bool { return s.Draining || s.Failed }

// Goal is what the store will hold once all moves are done.
func (s *Store) Goal() PartitionSet { return s.Partitions.Without(s.Going).Union(s.Coming) }

// Deal numbers a new site's stores from 0, and gives each an even range of
// partitions. A second copy of a range goes to the next store.
func (s *Site) Deal() {
	s.Copies, s.NextStore = max(s.Copies, 1), len(s.Stores)
	for i := range s.Stores {
		s.Stores[i] = Store{Number: i, Endpoint: s.Stores[i].Endpoint}
	}
	for p := range AllPartitions().All() {
		first := p.StoreNumber(len(s.Stores))
		for i := range min(s.Copies, len(s.Stores)) {
			s.Stores[(first+i)%len(s.Stores)].Partitions.Add(p)
		}
	}
}

// Store finds a store by name.
func (c *Cluster) Store(name Process) (*Store, bool) {
	if site, ok := c.Site(name.Place()); ok {
		number := name.storeNumber()
		for i := range site.Stores {
			if site.Stores[i].Number == number {
				return &site.Stores[i], true
			}
		}
	}
	return nil, false
}

// Stores lists a site's stores by number.
func (c *Cluster) Stores(site string) []Process {
	var stores []Process
	if s, ok := c.Site(site); ok {
		for _, store := range s.Stores {
			stores = append(stores, StoreAt(site, store.Number))
		}
	}
	return stores
}

// PartitionsOf is what a store should hold, which is nothing once it has left the layout.
func (c *Cluster) PartitionsOf(name Process) PartitionSet {
	if store, ok := c.Store(name); ok {
		return store.Partitions
	}
	return PartitionSet{}
}
