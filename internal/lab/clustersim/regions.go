package clustersim

import (
	"fmt"
	"slices"

	"holdout/internal/cluster"
)

// RegionSeeds is the first of the seeds whose clusters have regions, twins and lone witnesses. They end at WideSeeds.
const RegionSeeds = WideSeeds / 2

// drawRegions pairs some sites as twins. Each entry point joins the region of a site, gets one of its own, or has none.
func (w *world) drawRegions(c *cluster.Cluster) {
	if w.seed < RegionSeeds || w.seed >= WideSeeds {
		return
	}
	if w.oneIn(2) {
		c.Entries = append(c.Entries, cluster.Entry{Name: "mia", Host: c.NextHost(), Witness: cluster.Endpoint{Peer: "127.0.0.1:997", Admin: "127.0.0.1:998"}})
	}
	order := w.dice.Perm(len(c.Sites))
	for n, i := range order {
		c.Sites[i].Region = fmt.Sprint("region-", n)
		if n%2 == 1 && !w.oneIn(4) {
			c.Sites[i].Region = c.Sites[order[n-1]].Region
		}
	}
	for i := range c.Entries {
		beside := oneOf(w.dice, c.Sites...).Region
		c.Entries[i].Region = oneOf(w.dice, beside, beside, "near-"+c.Entries[i].Name, "")
	}
	for _, region := range c.Regions() {
		w.tracef("schedule", "%s has %v", region, c.PlacesIn(region))
	}
}

func (w *world) inRegion(region string) []*node {
	return w.where(func(n *node) bool { return region != "" && w.layout.RegionOf(n.Name.Place()) == region })
}

// lossAround is the next loss on the status's word, of which a site has been drawn. Where there
// are regions it is mostly a whole one: that site's, the one that the status fears most, or any.
func (w *world) lossAround(site string, downfall []string) []*node {
	regions := w.layout.Regions()
	if len(regions) == 0 || w.oneIn(4) {
		return w.at(site)
	}
	regions = append(regions, w.layout.RegionOf(site))
	if len(downfall) > 0 {
		regions = append(regions, downfall[0], downfall[0])
	}
	living := slices.DeleteFunc(w.inRegion(oneOf(w.dice, regions...)), func(n *node) bool { return n.down > 0 })
	if len(living) == 0 {
		return w.at(site)
	}
	w.count("regions lost on the word of can_lose", 1)
	return living
}

// standsBy reports whether a log is a twin that the leader takes to be ready for a vote.
func (w *world) standsBy(log *node) bool {
	return w.leader != nil && w.layout.StandsBy(log.Name.Place(), w.leader.seen.log.Voters) && w.leader.seen.log.Voting.Sites[w.hostOf(log)].Ready
}
