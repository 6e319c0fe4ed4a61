package admin

import (
	"fmt"
	"slices"
	"strings"

	"holdout/internal/cluster"
	"holdout/internal/voting/quorum"
)

// RegionStatus describes one region.
type RegionStatus struct {
	Rank    int      `json:"rank"`    // from 1
	Sites   []string `json:"sites"`   // in rank order; two are twins
	Entries []string `json:"entries"` // likewise
	Up      bool     `json:"up"`      // some site or entry point of it is up
}

func (s Status) regions() map[string]RegionStatus {
	regions := map[string]RegionStatus{}
	for i, name := range s.cluster.Regions() {
		region := RegionStatus{Rank: i + 1, Sites: []string{}, Entries: []string{}}
		for _, place := range s.cluster.PlacesIn(name) {
			if s.cluster.Has(cluster.LogAt(place)) {
				region.Sites, region.Up = append(region.Sites, place), region.Up || s.Sites[place].State != Down
			} else {
				region.Entries, region.Up = append(region.Entries, place), region.Up || s.Entries[place].WitnessUp || s.Entries[place].GatewayUp
			}
		}
		regions[name] = region
	}
	return regions
}

// standbys lists the twins that are ready to take a vote, in rank order.
func (s Status) standbys() []string {
	return slices.DeleteFunc(s.siteNames(), func(site string) bool { return s.Sites[site].State != Standby })
}

// onlyRegion is the region that all of these sites are in, or "" if there is none.
func (s Status) onlyRegion(sites []string) string {
	if len(sites) == 0 || slices.ContainsFunc(sites, func(site string) bool { return s.Sites[site].Region != s.Sites[sites[0]].Region }) {
		return ""
	}
	return s.Sites[sites[0]].Region
}

// regionMargin is the Explanation of a cluster that has regions, takes writes, and has two voters or more.
func (s Status) regionMargin() string {
	switch last := s.onlyRegion(s.Voters); {
	case last != "" && s.CanLoseSites > 0:
		return fmt.Sprintf("Only %s votes. It can lose either of its sites, but new writes have no copy in another region.", last)
	case last != "":
		return fmt.Sprintf("Only %s votes, and it has no site to spare, for want of witnesses, whole copies or links.", last)
	case s.CanLose == 0:
		return "There is no region to spare, for want of a witness in a further region, or of gateways, whole copies or links."
	case s.CanLose < len(s.Voters)-len(s.downVoters())-1:
		return fmt.Sprintf("Any regions, one at a time and 15 s apart. For want of witnesses, gateways, whole copies or links, losing %s would stop writes.",
			strings.Join(s.Downfall, ", then "))
	}
	return "Any regions, one at a time and 15 s apart, down to the last."
}

// withRegions adds a column to a table whose rows begin with the name of a place, unless the cluster has no regions.
func (s Status) withRegions(rows table) table {
	if len(s.Regions) == 0 {
		return rows
	}
	rows[0] = slices.Insert(rows[0], 1, "REGION")
	for i, row := range rows[1:] {
		rows[i+1] = slices.Insert(row, 1, s.Sites[row[0]].Region+s.Entries[row[0]].Region)
	}
	return rows
}

// regionsWithout adds a sentence if the cluster could lose fewer regions once an entry point has been taken out of service.
func (s Status) regionsWithout(entry string) string {
	if len(s.Regions) == 0 || !s.Entries[entry].WitnessUp {
		return ""
	}
	host := s.cluster.HostOf(entry)
	if left := max(0, len(s.outlook.Without(host).AfterLosing(quorum.Hosts(host)).Downfall())-1); left < s.CanLose {
		return fmt.Sprintf(" The number of regions that can be lost falls from %d to %d.", s.CanLose, left)
	}
	return ""
}
