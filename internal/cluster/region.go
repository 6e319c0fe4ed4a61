package cluster

import (
	"fmt"
	"holdout/internal/voting/quorum"
	"slices"
	"strings"
)

// A region is a group of places that can fail together, such as a data center. Two sites in one
// region are twins: one of them votes while other regions do, and both vote when theirs is the last.
// A place that names no region is taken to fail by itself.

// maxSitesInRegion is the most that the voting rules have been checked for.
const maxSitesInRegion = 2

// RegionOf is the region that a place names, or "" if it names none.
func (c *Cluster) RegionOf(place string) string {
	if s, ok := c.Site(place); ok {
		return s.Region
	}
	if e, ok := c.Entry(place); ok {
		return e.Region
	}
	return ""
}

// Regions names each region once, in the order of Places.
func (c *Cluster) Regions() (regions []string) {
	for _, place := range c.Places() {
		if region := c.RegionOf(place); region != "" && !slices.Contains(regions, region) {
			regions = append(regions, region)
		}
	}
	return regions
}

// PlacesIn lists the places of a region in the order of Places, or none if there is no such region.
func (c *Cluster) PlacesIn(region string) (places []string) {
	for _, place := range c.Places() {
		if region != "" && c.RegionOf(place) == region {
			places = append(places, place)
		}
	}
	return places
}

// HostsIn gives the host numbers of a region's places.
func (c *Cluster) HostsIn(region string) (hosts quorum.HostSet) {
	for _, place := range c.PlacesIn(region) {
		hosts |= quorum.Hosts(c.HostOf(place))
	}
	return hosts
}

// RegionHosts gives the host numbers of each region's places, in the order of Regions.
func (c *Cluster) RegionHosts() (regions []quorum.HostSet) {
	for _, region := range c.Regions() {
		regions = append(regions, c.HostsIn(region))
	}
	return regions
}

// FailureDomain names what is lost together with a host: its region, or else its place.
func (c *Cluster) FailureDomain(h quorum.Host) string {
	place := c.VoterAt(h).Place()
	if region := c.RegionOf(place); region != "" {
		return region
	}
	return place
}

// SiteDomains names the failure domains that have a site, in rank order. Each has a copy of the data.
func (c *Cluster) SiteDomains() (domains []string) {
	for _, site := range c.Sites {
		if domain := c.FailureDomain(site.Host); !slices.Contains(domains, domain) {
			domains = append(domains, domain)
		}
	}
	return domains
}

// TwinOf is the other site in a site's region, or "" if there is none.
func (c *Cluster) TwinOf(site string) string {
	if own, ok := c.Site(site); ok && own.Region != "" {
		for _, other := range c.Sites {
			if other.Region == own.Region && other.Name != site {
				return other.Name
			}
		}
	}
	return ""
}

// StandsBy reports whether a site is meant to have no vote, because its twin votes beside other regions.
func (c *Cluster) StandsBy(site string, voters []string) bool {
	twin := c.TwinOf(site)
	return twin != "" && len(voters) > 1 && slices.Contains(voters, twin) && !slices.Contains(voters, site)
}

// ProcessesOf lists the processes that a name stands for: a process, a place or a region. It is nil for any other name.
func (c *Cluster) ProcessesOf(name string) (processes []Process) {
	if c.Has(Process(name)) {
		return []Process{Process(name)}
	}
	for _, place := range append(c.PlacesIn(name), name) {
		processes = append(processes, c.ProcessesAt(place)...)
	}
	return processes
}

// SetRegion puts a place in a region, or with "" in none. The cluster must not have been shared yet.
func (c *Cluster) SetRegion(place, region string) error {
	if s, ok := c.Site(place); ok {
		s.Region = region
	} else if e, ok := c.Entry(place); ok {
		e.Region = region
	} else {
		return fmt.Errorf("there is no place %q; the places are %s", place, strings.Join(c.Places(), " "))
	}
	return nil
}

// regions must be checked after the places, whose names it needs.
func (v *validation) regions(c *Cluster) {
	for _, region := range c.Regions() {
		if !placeName.MatchString(region) {
			v.fail("%q cannot name a region: use up to 32 lower-case letters, digits and dashes", region)
		}
		if v.names[region] { // commands take either kind of name
			v.fail("%q names both a place and a region: give the region a name of its own", region)
		}
		sites := slices.DeleteFunc(c.PlacesIn(region), func(place string) bool { return !c.Has(LogAt(place)) })
		if len(sites) > maxSitesInRegion {
			v.fail("region %s would have %d sites (%s): it can have %d, so retire one before you add another",
				region, len(sites), strings.Join(sites, ", "), maxSitesInRegion)
		}
	}
}
