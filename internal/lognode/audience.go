package lognode

import (
	"maps"
	"slices"
	"sync"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/fairshare"
	"holdout/internal/lognode/operator"
	"holdout/internal/voting/quorum"
	"holdout/internal/wire"
)

// audience is which sites each gateway last said that it cannot hear.
type audience struct {
	mu       sync.Mutex
	gateways map[cluster.Process]hearing
}

type hearing struct {
	unheard    quorum.HostSet
	writesLate bool
	callers    wire.Callers
	claim      fairshare.Claim
	until      time.Duration // when the gateway is no longer taken to run
}

func (a *audience) observe(now time.Duration, gateway cluster.Process, hello *wire.Hello) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.gateways == nil {
		a.gateways = map[cluster.Process]hearing{}
	}
	a.gateways[gateway] = hearing{hello.Unheard, hello.WritesLate, hello.Callers, hello.Claim, now + operator.GatewaySilence}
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

// share divides the leader among the gateways that run.
func (a *audience) share(now time.Duration) fairshare.Share {
	a.mu.Lock()
	defer a.mu.Unlock()
	var claims []fairshare.Claim
	for _, gateway := range slices.Sorted(maps.Keys(a.gateways)) { // sums of floats depend on their order
		if h := a.gateways[gateway]; now < h.until {
			claims = append(claims, h.claim)
		}
	}
	return fairshare.Of(claims)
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
