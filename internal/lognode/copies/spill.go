package copies

import (
	"maps"
	"slices"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/voting"
)

const (
	// The share of reads that spill would go from none to all in spillRise, and back
	// in spillFall. It falls slowly, because the own stores show room only by being tried.
	spillRise, spillFall = time.Second, 10 * time.Second
	// spillLag is how far, in log time, another site may be behind and still take
	// reads. Each of them waits there until its position has been applied.
	spillLag = engine.Time(100 * time.Millisecond)
)

// spill sends some reads to other sites' copies while the usual stores are full.
// Any copy can answer, since a read names its position. That costs those reads a
// detour, so the share is the least that keeps the usual stores from being full.
type spill struct {
	share float64
	asOf  voting.Time
	sites []*Routes // one for each site that has room
}

// ForRead gives the routes of one read. draw is a random number from 0 up to 1.
func (r *Routes) ForRead(draw float64) *Routes {
	if s := &r.spill; draw < s.share && len(s.sites) > 0 {
		return s.sites[int(draw/s.share*float64(len(s.sites)))%len(s.sites)]
	}
	return r
}

// Readers lists the stores that a read may be sent to, some of them twice.
func (r *Routes) Readers() []cluster.Process {
	stores := slices.Concat(r.Stores, r.Second.Stores)
	for _, site := range r.spill.sites {
		stores = append(stores, site.Stores...)
	}
	return stores
}

func (t *Table) spillFrom(usual *Routes, before spill, now voting.Time) spill {
	full := slices.ContainsFunc(usual.Stores, func(name cluster.Process) bool { return t.byName[name].report.Full })
	s, passed := spill{share: before.share, asOf: now}, min(now-before.asOf, localSilence).Seconds()
	if full {
		s.share += passed / spillRise.Seconds()
	} else if s.share = max(s.share-passed/spillFall.Seconds(), 0); s.share == 0 {
		return s
	}
	furthest := t.Furthest().Time
	for _, site := range slices.Sorted(maps.Keys(t.sites)) {
		if routes := t.routesWithin(t.sites[site], now, furthest); routes != nil && site != t.home {
			s.sites = append(s.sites, routes)
		}
	}
	// No other site gets more than the own. One that is full for a moment does not undo the share.
	s.share = min(s.share, max(before.share, float64(len(s.sites))/float64(len(s.sites)+1)))
	return s
}

// routesWithin gives the routes to one site's stores, or nil unless they are all there, current, warm and not full.
// A read costs a cold store thirty times as much, and every reply behind it on its connection waits as long.
func (t *Table) routesWithin(site []*store, now voting.Time, furthest engine.Time) *Routes {
	r, missing := &Routes{secret: t.secret}, cluster.AllPartitions()
	for _, s := range serving(now, site) {
		staying := s.report.Serves.Intersect(s.layout.Goal()).Intersect(missing).Without(s.layout.Suspect)
		if s.report.Full || s.report.Cold || s.quiet(now) || s.report.Time+engine.Time(now-s.heardAt)+spillLag < furthest || staying.Len() == 0 {
			continue
		}
		for p := range staying.All() {
			r.number[p] = uint8(len(r.Stores))
		}
		r.Stores, missing = append(r.Stores, s.name), missing.Without(staying)
	}
	if missing.Len() > 0 {
		return nil
	}
	return r
}
