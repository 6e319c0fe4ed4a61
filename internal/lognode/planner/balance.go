package planner

import (
	"cmp"
	"slices"

	"holdout/internal/cluster"
)

// balance sets a site's goals: each partition on Copies of the stores that stay,
// whose shares differ by one at most. It starts from what they hold, so that
// little more moves than must.
func balance(site *cluster.Site) {
	var shares []*share
	for i := range site.Stores {
		if store := &site.Stores[i]; store.Draining {
			store.Coming, store.Going = cluster.PartitionSet{}, store.Partitions
		} else {
			shares = append(shares, &share{store, store.Partitions})
		}
	}
	if len(shares) < site.Copies {
		return // Validate says so
	}
	for p := range cluster.AllPartitions().All() {
		shed(shares, p, site.Copies)
	}
	for p := range cluster.AllPartitions().All() {
		fill(shares, p, site.Copies)
	}
	for level(shares) {
	}
	for _, s := range shares {
		s.store.Coming, s.store.Going = s.goal.Without(s.store.Partitions), s.store.Partitions.Without(s.goal)
	}
}

// share is what one store is to hold.
type share struct {
	store *cluster.Store
	goal  cluster.PartitionSet
}

func bySize(a, b *share) int { return cmp.Compare(a.goal.Len(), b.goal.Len()) }

func holders(shares []*share, p cluster.Partition, holding bool) []*share {
	return slices.DeleteFunc(slices.Clone(shares), func(s *share) bool { return s.goal.Has(p) != holding })
}

// shed takes a surplus copy from the fullest holder, which lets a move under way go on.
func shed(shares []*share, p cluster.Partition, copies int) {
	for have := holders(shares, p, true); len(have) > copies; have = holders(shares, p, true) {
		slices.MaxFunc(have, bySize).goal.Remove(p)
	}
}

func fill(shares []*share, p cluster.Partition, copies int) {
	for len(holders(shares, p, true)) < copies {
		slices.MinFunc(holders(shares, p, false), bySize).goal.Add(p)
	}
}

// level moves one partition from the fullest share to the emptiest, unless they
// are level. The best is one that is to be copied anyway, or that need not be.
func level(shares []*share) bool {
	from, to := slices.MaxFunc(shares, bySize), slices.MinFunc(shares, bySize)
	if from.goal.Len()-to.goal.Len() <= 1 {
		return false
	}
	choices := from.goal.Without(to.goal)
	free := choices.Without(from.store.Partitions).Union(choices.Intersect(to.store.Partitions))
	p := slices.Max(slices.Collect(cmp.Or(free, choices).All()))
	from.goal.Remove(p)
	to.goal.Add(p)
	return true
}
