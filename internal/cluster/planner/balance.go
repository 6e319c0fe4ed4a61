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
		if store := &site.Stores[i]; store.Emptying() {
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

// level moves one partition from a fuller share to an emptier one, unless all are
// level. It tries first those that are to be copied anyway, or that need not be.
func level(shares []*share) bool {
	slices.SortStableFunc(shares, bySize)
	for _, from := range slices.Backward(shares) {
		for _, to := range shares {
			if pass(from, to, from.goal.Without(from.store.Partitions).Union(to.store.Partitions)) {
				return true
			}
		}
	}
	return pass(shares[len(shares)-1], shares[0], cluster.AllPartitions())
}

// pass moves one of some partitions, if that brings two shares closer.
func pass(from, to *share, among cluster.PartitionSet) bool {
	choices := from.goal.Without(to.goal).Intersect(among)
	if from.goal.Len()-to.goal.Len() <= 1 || choices.Len() == 0 {
		return false
	}
	p := slices.Max(slices.Collect(choices.All()))
	from.goal.Remove(p)
	to.goal.Add(p)
	return true
}
