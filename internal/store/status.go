package store

import (
	"context"
	"sync/atomic"
	"time"

	"holdout/internal/api/storeapi"
	"holdout/internal/net/transport"
	"holdout/internal/wire"
)

const (
	reportEvery = 50 * time.Millisecond
	// The logs of other sites get one report in so many.
	remoteReportRounds = 3
)

type counts struct{ fetches, keysRead, refusals atomic.Uint64 }

// Status describes the store as it is now.
func (s *Server) Status() Status {
	report := s.report()
	status := Status{
		Store: s.self, Serving: report.Serving,
		Applied: report.Applied, Flushed: report.Flushed, Writes: report.Writes, Arrival: report.Arrival,
		Effects: s.applier.effects.Load(), Fetches: s.counts.fetches.Load(),
		KeysRead: s.counts.keysRead.Load(), Refusals: s.counts.refusals.Load(),
		Copies: s.repairer.rebuildsBegun(), CopiedBytes: s.progress.copiedBytes(),
	}
	r, problem := s.databases.serving()
	_, assigned := assignment(s.layout.Current(), s.self, r)
	status.Partitions, status.Missing = assigned.Len(), assigned.Len()
	if r != nil && r.condemned() == nil && s.databases.obstruction() == nil {
		h := r.holdings()
		status.Missing = assigned.Without(h.heldIn(r.durableHoldings())).Len()
		status.Leaving, status.Rebuilding = h.fed().Union(h.stale).Without(assigned).Len(), h.rebuilding
		status.IDs = storeapi.IDStats(r.idStats())
	}
	_, status.Sources = s.progress.arriving()
	if trouble := s.progress.heldUp(); trouble != nil && status.Missing > 0 {
		status.HeldUp = trouble.Error()
	}
	if problem == nil && s.stalled() {
		problem = errStalled
	} else if problem == nil && r.outOfRoom() {
		problem = errNoRoom
	}
	if problem != nil {
		if status.Problem = problem.Error(); status.HeldUp != "" {
			status.Problem += "; " + status.HeldUp
		}
	}
	return status
}

// report tells the logs how far the store is. A store with nothing to go on
// needs everything, so that its log stands still until a copy has begun.
func (s *Server) report() *wire.Report {
	report := &wire.Report{Start: s.start, Bytes: s.diskUse.bytes.Load(), Room: s.diskUse.room.Load(), RetentionSetting: s.layout.Current().RetentionToReport()}
	r, problem := s.databases.serving()
	if r == nil || r.condemned() != nil {
		report.Layout, report.Feed = assignment(s.layout.Current(), s.self, r)
		report.Arrival.Partitions = report.Feed.Len()
		if at := s.databases.reachedBeforeDamage(); at != nil {
			report.Applied = *at
		}
		return report
	}
	report.Needs = r.flushedIndex()
	h, applied := r.holdings(), r.applied()
	report.Applied, report.Times, report.Writes = applied.Position, applied.Times, applied.writes
	report.Layout, report.Feed = h.layout, h.fed().Union(h.assigned)
	if durable := r.durableHoldings(); !durable.rebuilding {
		report.Flushed = report.Needs
		report.Durable = durable.readable(report.Flushed).Intersect(h.heldIn(durable)).Intersect(h.assigned)
	}
	report.Arrival, _ = s.progress.arriving()
	report.Arrival.Partitions = h.assigned.Without(h.held).Len()
	if problem == nil {
		report.Serving, report.Serves = !s.stalled() && !s.leaving.Load() && !r.outOfRoom(), h.readable(applied.Index).Intersect(h.assigned)
		report.Full, report.Asked = s.full(), s.clock.Monotonic()-time.Duration(s.fetchedAt.Load()) < reportEvery
		report.Cold = report.Serves.Without(r.warmPartitions()).Len() > 0
	}
	return report
}

// reportToLogs also times out the waiting fetches, since the applier may be busy.
func (s *Server) reportToLogs(ctx context.Context) {
	ticker := time.NewTicker(reportEvery)
	defer ticker.Stop()
	for round := 0; ; round++ {
		frame := wire.Encode(s.report())
		for _, log := range s.layout.Current().Logs() {
			if round%remoteReportRounds == 0 || log == s.ownLog() {
				s.network.Send(log, transport.Control, frame)
			}
		}
		s.wakeFetches()
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}
