package admin

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"holdout/internal/cluster"
	"holdout/internal/net/bandwidth"
)

// LinkState is what the probes of the voting protocol find of a link.
type LinkState string

// Nothing can be said of a link while the log or the witness at one end is down, or may be fenced by a forced recovery.
const (
	LinkUp      LinkState = "up"
	LinkCut     LinkState = "cut"
	LinkUnknown LinkState = "unknown"
)

// Link joins a site to another site, or to an entry point.
type Link struct {
	Site      string    `json:"site"`
	Peer      string    `json:"peer"`
	State     LinkState `json:"state"`
	RoundTrip float64   `json:"round_trip_ms,omitempty"` // the least of the last few seconds
	// Out and In are the bytes a second that it carries from the site and to it, if it has been seen to have a limit.
	Out  uint64 `json:"out_bytes_per_second,omitempty"`
	In   uint64 `json:"in_bytes_per_second,omitempty"`
	Thin bool   `json:"thin,omitempty"` // that is clearly less than min_link_rate
}

// carries is empty for a link without a known limit.
func (l Link) carries() string {
	var ways []string
	if l.Out != 0 {
		ways = append(ways, fmt.Sprintf("%s to %s", bandwidth.Text(l.Out), l.Peer))
	}
	if l.In != 0 {
		ways = append(ways, fmt.Sprintf("%s to %s", bandwidth.Text(l.In), l.Site))
	}
	return strings.Join(ways, ", ")
}

func (l Link) String() string { return l.Site + "-" + l.Peer }

func (a answers) links(c *cluster.Cluster) []Link {
	links, places, thinBelow := []Link{}, c.Places(), c.Settings.Timing().ThinBelow()
	for i, site := range c.Sites {
		for _, peer := range places[i+1:] {
			link, other := Link{Site: site.Name, Peer: peer, State: LinkUnknown}, c.VoterAt(c.HostOf(peer))
			switch trip, heard := a.roundTrip(site.Name, peer); {
			case heard:
				link.State, link.RoundTrip = LinkUp, trip
			case a.logs[site.Name] != nil && a.up[other] && !a.mayBeFenced(cluster.LogAt(site.Name)) && !a.mayBeFenced(other):
				link.State = LinkCut
			}
			if log := a.logs[site.Name]; log != nil {
				link.Out, link.In = log.Capacity[peer].Out, log.Capacity[peer].In
				link.Thin = link.Out != 0 && link.Out < thinBelow || link.In != 0 && link.In < thinBelow
			}
			links = append(links, link)
		}
	}
	return links
}

// mayBeFenced reports whether a forced recovery may keep a log or a witness from answering probes, however sound its links are.
// A witness of release 1.2.0 does not say when it heeds another's fence, so for it any fenced gateway counts.
func (a answers) mayBeFenced(host cluster.Process) bool {
	_, says := a.fenced[host]
	return a.isFenced(host) || !says && slices.ContainsFunc(slices.Collect(maps.Values(a.gateways)), a.awaitsRecovery)
}

// roundTrip takes either end's word, since a probe has crossed the link both ways.
func (a answers) roundTrip(x, y string) (ms float64, heard bool) {
	for _, ends := range [][2]string{{x, y}, {y, x}} {
		if log := a.logs[ends[0]]; log != nil && !heard {
			ms, heard = log.RoundTrips[ends[1]]
		}
	}
	return ms, heard
}

func (s Status) cutLinks() (cut []string) {
	for _, link := range s.Links {
		if link.State == LinkCut {
			cut = append(cut, link.String())
		}
	}
	return cut
}
