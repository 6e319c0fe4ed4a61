package scrub

import (
	"holdout/internal/logpos"
	"slices"

	"holdout/internal/cluster"
)

// replica is one store's copy of one partition.
type replica struct {
	partition cluster.Partition
	store     cluster.Process
}

// lineage tells a second opinion from a copy of the first. A copy inherits the errors of its
// source, so it is evidence against another only if it is older than their difference: it was
// never copied, or the two have agreed since it was. Only the goroutine of Run uses it.
//
// What a new leader does not know of earlier comparisons can make it refuse a repair, but not make one.
type lineage struct {
	agreed map[agreement]logpos.Index // the last index at which they did
}

type agreement struct {
	replica
	with cluster.Process
}

func newLineage() lineage {
	return lineage{map[agreement]logpos.Index{}}
}

func (l lineage) learn(p cluster.Partition, v verdict) {
	for _, c := range v.camps {
		for _, store := range c.stores {
			for _, with := range c.stores {
				l.agreed[agreement{replica{p, store}, with}] = v.at
			}
		}
	}
}

// independent reports whether a copy cannot have been made after the accused departed from it.
func (l lineage) independent(c *comparison, r replica, accused []cluster.Process) bool {
	copied, told := c.copied[r] // a store of release 1.0.0 does not tell
	return told && !slices.ContainsFunc(accused, func(other cluster.Process) bool { return l.agreed[agreement{r, other}] < copied })
}
