package copies

import (
	"sync/atomic"
	"time"

	"holdout/internal/logpos"
	"holdout/internal/voting"
	"holdout/internal/wire"
)

// A store without a redo log can go back only by the 2 s that it has in memory, or else to a checkpoint that is up to 30 s old.
// So before one store of a site falls 2 s behind, the others must resume their redo logs, or a recovery could not bring
// them to its position. A store that lags itself is spared that work.
//
// The same holds when a store has started again or has gained partitions, because it may lack the checkpoint
// that the others made last. See journal/bug-stalled-store-without-redo-log.md.

const (
	// lagLimit is how long a store may take to apply a released entry before it counts as lagging.
	lagLimit = time.Second
	// siteLagMemory is how long the redo logs go on after that. It gives the stores time
	// to make a checkpoint, and it bounds how often a store that lags now and then makes them flush.
	siteLagMemory = 10 * time.Second
	// ownLagMemory bridges the time in which a new sample does not yet show that the store is still lagging.
	ownLagMemory = 2 * lagLimit
)

// SiteLag remembers whether any store of the own site has been out of step lately. It is safe for concurrent use.
type SiteLag struct{ until atomic.Int64 }

// Watch returns the watch for one more store.
func (site *SiteLag) Watch() *LagWatch { return &LagWatch{site: site} }

// A LagWatch times one released entry after another, until its store has applied it. It is for one goroutine.
type LagWatch struct {
	site      *SiteLag
	last      wire.Report
	sample    logpos.Index
	sampledAt voting.Time
	lagsUntil voting.Time
}

// Observe takes the store's last report, however old, and the last index that the log has released.
func (w *LagWatch) Observe(now voting.Time, report wire.Report, released logpos.Index) {
	heardBefore := w.last.Start != 0
	outOfStep := heardBefore && (report.Start != w.last.Start || report.Serving && !w.last.Serving || report.Durable.Without(w.last.Durable).Len() > 0)
	w.last = report
	if report.Applied.Index >= w.sample {
		w.sample, w.sampledAt = released, now
	} else if now-w.sampledAt >= lagLimit {
		w.lagsUntil, outOfStep = now+ownLagMemory, true
	}
	if outOfStep {
		w.site.until.Store(int64(now + siteLagMemory))
	}
}

// NeedsRedoLog reports whether the store keeps up while some store of its site has lately not.
func (w *LagWatch) NeedsRedoLog(now voting.Time) bool {
	return now >= w.lagsUntil && now < voting.Time(w.site.until.Load())
}
