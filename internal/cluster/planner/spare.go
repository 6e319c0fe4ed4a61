package planner

import (
	"fmt"
	"slices"
	"time"

	"holdout/internal/cluster"
)

// A site's other stores are the hot spare of one that has been down for rebuild_after.
// The store is marked Failed, and the usual steps then move its partitions away.
//
// So nothing is given up on a guess: the failed store keeps each partition in the layout,
// and the log keeps what it needs, until another store has that partition on disk. The store
// stays in the layout even then. If it returns, the mark is lifted and it gets a share again.

// Outage is a store that is down while the rest of its site serves, or that was and is still marked.
type Outage struct {
	Store cluster.Process `json:"store"`
	// Failed means that its partitions are being rebuilt on its site's other stores, or have been.
	Failed bool `json:"failed,omitempty"`
	// DueIn is how long it is until then. Obstacle says what would keep it from happening, or holds it up.
	DueIn    time.Duration `json:"due_in,omitempty"`
	Obstacle string        `json:"obstacle,omitempty"`
}

// Outages lists them. Those of a site that an operator has drained or is retiring are left to the operator.
func Outages(c *cluster.Cluster, facts Facts) (outages []Outage) {
	s := newStep(c, facts)
	for i := range s.next.Sites {
		site := &s.next.Sites[i]
		_, obstacle := s.withFailed(site, s.down(site, 0))
		for _, store := range site.Stores {
			name := cluster.StoreAt(site.Name, store.Number)
			switch {
			case store.Failed:
				outages = append(outages, Outage{Store: name, Failed: true, Obstacle: s.whyNotRebuilt(site)})
			case slices.Contains(s.down(site, 0), name):
				outages = append(outages, Outage{Store: name, DueIn: c.Settings.RebuildAfter - s.Downtime[name], Obstacle: obstacle})
			}
		}
	}
	return outages
}

// down lists a site's stores that should have partitions, are not at work, and have a downtime of at least so much.
func (s *step) down(site *cluster.Site, atLeast time.Duration) (names []cluster.Process) {
	if s.next.Settings.RebuildAfter == 0 || site.Retiring || s.Drained.Has(site.Host) {
		return nil
	}
	for _, store := range site.Stores {
		name := cluster.StoreAt(site.Name, store.Number)
		r, heard := s.Reports[name]
		if !store.Emptying() && (!heard || r.Stalled()) && s.Downtime[name] >= max(atLeast, 1) {
			names = append(names, name)
		}
	}
	return names
}

// failStores marks all of a site's overdue stores in one step, or none.
func (s *step) failStores(site *cluster.Site) {
	overdue := s.down(site, s.next.Settings.RebuildAfter)
	if len(overdue) == 0 {
		return
	}
	if planned, obstacle := s.withFailed(site, overdue); obstacle == "" {
		*site = planned
		for _, name := range overdue {
			s.did("%s has been down for %v, and is rebuilt on the other stores of its site", name, s.next.Settings.RebuildAfter)
		}
	}
}

// withFailed plans a site without some of its stores, or says why that cannot be done now.
func (s *step) withFailed(site *cluster.Site, failed []cluster.Process) (planned cluster.Site, obstacle string) {
	if len(failed) == 0 {
		return *site, ""
	}
	planned, staying := *site, 0
	planned.Stores = slices.Clone(site.Stores)
	for i := range planned.Stores {
		store := &planned.Stores[i]
		if store.Failed = store.Failed || slices.Contains(failed, cluster.StoreAt(site.Name, store.Number)); !store.Emptying() {
			staying++
		}
	}
	if staying < site.Copies {
		return planned, fmt.Sprintf("%s has too few other stores", site.Name)
	}
	balance(&planned)
	return planned, s.whyNotRebuilt(&planned)
}

// whyNotRebuilt is empty if all that is coming to a site's stores has a source, and will fit.
func (s *step) whyNotRebuilt(site *cluster.Site) string {
	var served cluster.PartitionSet
	for _, r := range s.Reports {
		if r.Serving && r.Time+currentWithin >= s.now {
			served = served.Union(r.Serves)
		}
	}
	for _, store := range site.Stores {
		name := cluster.StoreAt(site.Name, store.Number)
		r := s.Reports[name]
		switch lacking := store.Goal().Without(r.Serves); {
		case lacking.Len() == 0:
		case !r.Serving:
			return fmt.Sprintf("%s does not serve", name)
		case lacking.Without(served).Len() > 0:
			return fmt.Sprintf("no other store in touch has a current copy of %d partitions", lacking.Without(served).Len())
		case !fits(s.Reports, name, lacking.Len()):
			return fmt.Sprintf("%s has no room for %d more partitions", name, lacking.Len())
		}
	}
	return ""
}

// reinstateStores lifts the mark from those that serve again, and have done so for a tenth of
// rebuild_after. What has not left them yet then stays, and they get back an even share.
func (s *step) reinstateStores(site *cluster.Site) {
	for i := range site.Stores {
		store, after := &site.Stores[i], s.next.Settings.RebuildAfter
		name := cluster.StoreAt(site.Name, store.Number)
		if _, current := s.report(site, store); store.Failed && current && s.Downtime[name] <= after-after/10 {
			store.Failed = false
			balance(site)
			s.did("%s is back, and is to have its share again", name)
		}
	}
}
