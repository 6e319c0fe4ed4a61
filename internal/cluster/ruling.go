package cluster

import (
	"iter"
	"slices"

	"holdout/internal/logpos"
)

// Ruling is what the layout records of a partition whose copies were found to differ.
// It is in the layout so that every process knows it, and no election or restart forgets it.
// Layouts have rulings since format.Third.
type Ruling struct {
	// Disputed means that no copy in service is known to be right, so the partition is refused.
	Disputed bool
	// Suspects have a copy that is wrong, or may be. Nothing is read, copied or backed up from it.
	Suspects []Process
	// Trusted have the copy that a majority or an operator has chosen. It is empty until one has.
	Trusted []Process
}

// Equal compares two rulings whose lists are sorted.
func (r Ruling) Equal(other Ruling) bool {
	return r.Disputed == other.Disputed && slices.Equal(r.Suspects, other.Suspects) && slices.Equal(r.Trusted, other.Trusted)
}

// IsUndecided reports whether the copies differ, and neither a majority nor an operator has chosen one.
func (r Ruling) IsUndecided() bool { return r.Disputed && len(r.Trusted) == 0 }

// PartiesAt lists the stores of the ruling that an operator may mean by the name of a site or of a store.
// If there are several, their copies may be the very ones that differ.
func (r Ruling) PartiesAt(siteOrStore string) []Process {
	parties := slices.DeleteFunc(slices.Concat(r.Suspects, r.Trusted), func(name Process) bool {
		return string(name) != siteOrStore && name.Place() != siteOrStore
	})
	slices.Sort(parties)
	return slices.Compact(parties)
}

// Revision replaces a partition's ruling, unless that has changed since the scrub read it.
type Revision struct {
	Partition Partition
	From, To  Ruling
	Repaired  map[Process]logpos.Position // see Store.Repaired
}

// Cleared lists the stores that a decision went against, and that are no longer suspected.
func (r Revision) Cleared() []Process {
	if r.From.IsUndecided() {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(r.From.Suspects), func(s Process) bool { return slices.Contains(r.To.Suspects, s) })
}

// AllStores visits the stores of all sites.
func (l *Layout) AllStores() iter.Seq2[Process, *Store] {
	return func(yield func(Process, *Store) bool) {
		for _, site := range l.Sites {
			for i := range site.Stores {
				if !yield(StoreAt(site.Name, site.Stores[i].Number), &site.Stores[i]) {
					return
				}
			}
		}
	}
}

// Ruled is the partitions that have a ruling.
func (l *Layout) Ruled() PartitionSet {
	ruled := l.Disputed
	for _, site := range l.Sites {
		for _, store := range site.Stores {
			ruled = ruled.Union(store.Suspect).Union(store.Trusted)
		}
	}
	return ruled
}

// RulingOn gives a partition's ruling with its lists sorted, or the zero one.
func (l *Layout) RulingOn(p Partition) Ruling {
	r := Ruling{Disputed: l.Disputed.Has(p)}
	for name, store := range l.AllStores() {
		if store.Suspect.Has(p) {
			r.Suspects = append(r.Suspects, name)
		}
		if store.Trusted.Has(p) {
			r.Trusted = append(r.Trusted, name)
		}
	}
	slices.Sort(r.Suspects)
	slices.Sort(r.Trusted)
	return r
}

// SetRuling changes a layout that is not shared yet.
func (l *Layout) SetRuling(p Partition, r Ruling) {
	put := func(set *PartitionSet, in bool) {
		if set.Remove(p); in {
			set.Add(p)
		}
	}
	put(&l.Disputed, r.Disputed)
	for name, store := range l.AllStores() {
		put(&store.Suspect, slices.Contains(r.Suspects, name))
		put(&store.Trusted, slices.Contains(r.Trusted, name))
	}
}

// Unproven is the partitions in which the copies differ, and a store's is not known to be the right one.
// No other copy of those may be given up in reliance on it.
func (l *Layout) Unproven(store *Store) PartitionSet {
	return l.Ruled().Without(store.Trusted).Union(l.Disputed)
}

// MayBeRight is the partitions whose copies differ, and in which the store's is trusted or, being disputed, may yet be.
func (s *Store) MayBeRight(disputed PartitionSet) PartitionSet {
	return s.Trusted.Union(s.Suspect.Intersect(disputed))
}

// Withheld is the partitions that a store must give neither to another store nor to a backup.
func (c *Cluster) Withheld(name Process) PartitionSet {
	return c.Disputed.Union(c.Suspected(name))
}

// Suspected is the partitions in which a store's copy is wrong, or may be.
func (c *Cluster) Suspected(name Process) PartitionSet {
	if store, ok := c.Store(name); ok {
		return store.Suspect
	}
	return PartitionSet{}
}

// DecidedAgainst is the partitions in which a majority or an operator has chosen another copy than a store's.
func (c *Cluster) DecidedAgainst(name Process) PartitionSet {
	undecided := c.Disputed
	for _, store := range c.AllStores() {
		undecided = undecided.Without(store.Trusted)
	}
	return c.Suspected(name).Without(undecided)
}

// LastRepair is a store's Repaired, unless a forced recovery has gone back to before that.
func (c *Cluster) LastRepair(name Process) logpos.Position {
	if store, ok := c.Store(name); ok && store.Repaired.Index != 0 && c.Era.Had(store.Repaired) {
		return store.Repaired
	}
	return logpos.Position{}
}
