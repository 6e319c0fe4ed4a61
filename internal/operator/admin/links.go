package admin

import "holdout/internal/cluster"

// LinkState is what the probes of the voting protocol find of a link.
type LinkState string

// Nothing can be said of a link while the log or the witness at one end is down.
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
}

func (l Link) String() string { return l.Site + "-" + l.Peer }

func (a answers) links(c *cluster.Cluster) []Link {
	links, places := []Link{}, c.Places()
	for i, site := range c.Sites {
		for _, peer := range places[i+1:] {
			link := Link{Site: site.Name, Peer: peer, State: LinkUnknown}
			switch trip, heard := a.roundTrip(site.Name, peer); {
			case heard:
				link.State, link.RoundTrip = LinkUp, trip
			case a.logs[site.Name] != nil && a.up[c.VoterAt(c.HostOf(peer))]:
				link.State = LinkCut
			}
			links = append(links, link)
		}
	}
	return links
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
