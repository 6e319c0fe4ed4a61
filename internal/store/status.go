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
	d, problem := s.databases.serving()
	_, assigned := assignment(s.layout.Current(), s.self, d)
	status.Partitions, status.Missing = assigned.Len(), assigned.Len()
	if d != nil && d.quarantined() == nil && s.databases.Obstruction() == nil {
		parts := d.Partitions()
		status.Missing = assigned.Without(parts.heldIn(d.DurablePartitions())).Len()
		status.Leaving, status.Rebuilding = parts.followed().Union(parts.stale).Without(assigned).Len(), parts.rebuilding
		status.IDs = storeapi.IDStats(d.idStats())
	}
	_, status.Sources = s.progress.arriving()
	if trouble := s.progress.heldUp(); trouble != nil && status.Missing > 0 {
		status.HeldUp = trouble.Error()
	}
	if problem == nil && s.stalled() {
		problem = errStalled
	} else if problem == nil && d.outOfSpace() {
		problem = errDiskFull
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
	report := &wire.Report{Start: s.start, Bytes: s.diskUse.bytes.Load(), Room: s.diskUse.space.Load(), RetentionSetting: s.layout.Current().RetentionToReport()}
	d, problem := s.databases.serving()
	if d == nil || d.quarantined() != nil {
		report.Layout, report.Feed = assignment(s.layout.Current(), s.self, d)
		report.Arrival.Partitions = report.Feed.Len()
		if at := s.databases.reachedBeforeDamage(); at != nil {
			report.Applied = *at
		}
		return report
	}
	report.Needs = d.flushedIndex()
	parts, applied := d.Partitions(), d.applied()
	report.Applied, report.Times, report.Writes = applied.Position, applied.Times, applied.Writes
	report.Layout, report.Feed = parts.layout, parts.followed().Union(parts.assigned)
	if durable := d.DurablePartitions(); !durable.rebuilding {
		report.Flushed = report.Needs
		report.Durable = durable.readable(report.Flushed).Intersect(parts.heldIn(durable)).Intersect(parts.assigned)
	}
	report.Arrival, _ = s.progress.arriving()
	report.Arrival.Partitions = parts.assigned.Without(parts.held).Len()
	if problem == nil {
		report.Serving, report.Serves = !s.stalled() && !s.leaving.Load() && !d.outOfSpace(), parts.readable(applied.Index).Intersect(parts.assigned)
		report.Full, report.Asked = s.full(), s.clock.Monotonic()-time.Duration(s.fetchedAt.Load()) < reportEvery
		report.Cold = report.Serves.Without(d.warmPartitions()).Len() > 0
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
