package lognode

import (
	"holdout/internal/voting/quorum"
	"maps"
	"sync"
	"time"

	"holdout/internal/api/logapi"
	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/voting/policy"
	"holdout/internal/wire"
)

// lookAround fills in what a status says of links and of redundancy.
func (s *Server) lookAround(status *logapi.Status) {
	outlook, roundTrips := s.voter.surroundings()
	status.RoundTrips = map[string]float64{}
	for h, trip := range roundTrips {
		status.RoundTrips[s.layout.Current().VoterAt(h).Place()] = float64(trip.Microseconds()) / 1000
	}
	layout := s.layout.Current()
	status.Standby = layout.StandsBy(s.site, status.Voters)
	if outlook.Sites == 0 {
		return
	}
	status.Outlook = logapi.Outlook{Voting: outlook, Regions: layout.RegionHosts()}
	status.Outlook.Copies = s.inServiceBy(status).WritableCopies()
	status.Foresee(layout)
	if len(status.Outlook.Regions) == 0 {
		return
	}
	for h := range policy.SurplusWitnesses(outlook).All() {
		status.SurplusWitnesses = append(status.SurplusWitnesses, layout.VoterAt(h).Place())
	}
}

// currentStores has the reports of a site's stores that serve, and keep up with the log's time.
func (s *Server) currentStores(site string) map[cluster.Process]wire.Report {
	oldest := s.stores.furthest().Time - engine.Time(s.layout.Current().Settings.LagBound)
	current := map[cluster.Process]wire.Report{}
	for _, store := range s.layout.Current().Stores(site) {
		if r, inTouch := s.stores.last(store); inTouch && r.Serving && r.Time >= oldest {
			current[store] = r
		}
	}
	return current
}

// audience is which sites each gateway last said that it cannot hear.
type audience struct {
	mu       sync.Mutex
	gateways map[cluster.Process]hearing
}

type hearing struct {
	unheard    quorum.HostSet
	writesLate bool
	callers    wire.Callers
	until      time.Duration // when the gateway is no longer taken to run
}

// gatewaySilence is ten of a gateway's Hellos.
const gatewaySilence = time.Second

func (a *audience) observe(now time.Duration, gateway cluster.Process, hello *wire.Hello) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.gateways == nil {
		a.gateways = map[cluster.Process]hearing{}
	}
	a.gateways[gateway] = hearing{hello.Unheard, hello.WritesLate, hello.Callers, now + gatewaySilence}
}

// callersBeside gives the hosts that use the other gateways.
func (a *audience) callersBeside(now time.Duration, asker cluster.Process) (all wire.Callers) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for gateway, h := range a.gateways {
		if gateway != asker && now < h.until {
			all = all.And(h.callers)
		}
	}
	return all
}

// writesAreLate reports whether some gateway last said so.
func (a *audience) writesAreLate(now time.Duration) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, h := range a.gateways {
		if now < h.until && h.writesLate {
			return true
		}
	}
	return false
}

// hears reports whether some gateway is in touch with a site, in both directions.
func (a *audience) hears(now time.Duration, site quorum.Host) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, h := range a.gateways {
		if now < h.until && !h.unheard.Has(site) {
			return true
		}
	}
	return false
}

// deaf reports whether a gateway last said that it cannot hear a site.
func (a *audience) deaf(gateway cluster.Process, site quorum.Host) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.gateways[gateway].unheard.Has(site)
}

// listeners gives the gateways that are in touch with a site in both directions.
func (a *audience) listeners(now time.Duration, site quorum.Host) (gateways []cluster.Process) {
	a.mu.Lock()
	defer a.mu.Unlock()
	maps.DeleteFunc(a.gateways, func(_ cluster.Process, h hearing) bool { return now >= h.until })
	for gateway, h := range a.gateways {
		if !h.unheard.Has(site) {
			gateways = append(gateways, gateway)
		}
	}
	return gateways
}
