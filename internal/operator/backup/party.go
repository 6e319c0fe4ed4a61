package backup

import (
	"fmt"
	"io"
	"slices"

	"holdout/internal/cluster"
)

// A party is one side of the disputes, as a backup of evidence reads it.
type party struct {
	site string
	// excluded has, for each store of the site, the partitions that must be read from another. Its copy of those may differ.
	excluded map[cluster.Process]cluster.PartitionSet
}

// partyOf takes a site or a store, and means by it the same copies as `holdout scrub --trust` does.
// A store may lack some of the partitions whose copies differ, and the log then says who stands in.
func partyOf(c *cluster.Cluster, siteOrStore string, log io.Writer) (party, error) {
	side := party{site: siteOrStore, excluded: map[cluster.Process]cluster.PartitionSet{}}
	if _, isStore := c.Store(cluster.Process(siteOrStore)); isStore {
		side.site = cluster.Process(siteOrStore).Place()
	}
	for p := range c.Ruled().All() {
		ruling := c.RulingOn(p)
		meant := ruling.PartiesAt(siteOrStore)
		if len(meant) > 1 && slices.ContainsFunc(meant, func(name cluster.Process) bool { return slices.Contains(ruling.Suspects, name) }) {
			return party{}, fmt.Errorf("%s has partition %d on %v, and those copies may differ from each other; save each with `--from STORE`", siteOrStore, p, meant)
		}
		if len(meant) == 0 {
			if meant = ruling.PartiesAt(side.site); len(meant) == 0 {
				continue
			}
			fmt.Fprintf(log, "%s is no party in partition %d, so that is read from %s.\n", siteOrStore, p, meant[0])
		}
		for _, name := range c.Stores(side.site) {
			if excluded := side.excluded[name]; name != meant[0] {
				excluded.Add(p)
				side.excluded[name] = excluded
			}
		}
	}
	return side, nil
}
