package copies

import (
	"slices"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/voting"
)

// Tick counts downtime, and should be called many times a second.
//
// A store's downtime grows while it is silent or stalled and another store of its site serves.
// So neither a site that is down or cut off, nor a pause of this log, counts against it. It shrinks
// as fast while the store works, so one that crashes at each start is not forgiven for starting.
// Every log counts for itself, and so a new leader need not begin again.
func (t *Table) Tick(now voting.Time) {
	t.noteLevel()
	t.noteWrites(now)
	passed := min(now-t.ticked, remoteSilence)
	t.ticked = now
	for _, site := range t.sites {
		siteServes := slices.ContainsFunc(site, func(s *store) bool { return s.alive(now) && s.report.Serving })
		for _, s := range site {
			if s.alive(now) && !s.report.Stalled() {
				s.downtime = max(0, s.downtime-passed)
			} else if siteServes {
				s.downtime = min(t.longestDowntime, s.downtime+passed)
			}
		}
	}
}

// Downtime gives that of each store which has any. It stops growing at the setting rebuild_after.
func (t *Table) Downtime() map[cluster.Process]time.Duration {
	downtime := map[cluster.Process]time.Duration{}
	for _, s := range t.all {
		if s.downtime > 0 {
			downtime[s.name] = s.downtime
		}
	}
	return downtime
}
