package store

import (
	"context"
	"sync/atomic"
	"time"

	"holdout/internal/api/storeapi"
	"holdout/internal/format"
	"holdout/internal/net/transport"
	"holdout/internal/sched"
	"holdout/internal/store/checkpoint"
	"holdout/internal/store/db"
	"holdout/internal/wire"
)

const (
	// reportEvery is a quarter of the silence after which the own log passes over a store.
	reportEvery = 50 * time.Millisecond
	// The logs of other sites get one report in so many.
	remoteReportRounds = 3
)

// Status describes a store to an operator.
type Status = storeapi.Status

type counts struct{ fetches, keysRead, refusals atomic.Uint64 }

// Status describes the store as it is now.
func (s *Server) Status() storeapi.Status {
	report := s.report()
	status := storeapi.Status{
		Store: s.self, Serving: report.Serving, AccountFiles: true,
		Applied: report.Applied, Flushed: report.Flushed, Writes: report.Writes, Arrival: report.Arrival,
		Effects: s.applier.effects.Load(), Fetches: s.counts.fetches.Load(),
		KeysRead: s.counts.keysRead.Load(), Refusals: s.counts.refusals.Load(),
		Copies: s.repairer.RebuildsBegun(), CopiedBytes: s.progress.CopiedBytes(),
		GivingWay:   s.sender.IsGivingWay(),
		SyncSeconds: s.syncs.least().Seconds(), Starvation: s.starved(),
	}
	d, problem := s.databases.Serving()
	_, assigned := db.Assignment(s.layout.Current(), s.self, d)
	status.Partitions, status.Missing = assigned.Len(), assigned.Len()
	if d != nil && d.Quarantined() == nil && s.databases.Obstruction() == nil {
		parts := d.Partitions()
		status.Missing = assigned.Without(parts.HeldIn(d.DurablePartitions())).Len()
		status.Leaving, status.Rebuilding = parts.Followed().Union(parts.Stale).Without(assigned).Len(), parts.Rebuilding
		status.CatchUp = storeapi.CatchUp{ByDifference: parts.Inherited.Partitions.Len() > 0, Verifying: parts.Inherited.Unverified, WaitingBehind: s.progress.WaitingBehind()}
		verified, left := s.repairer.Verified()
		status.VerifiedShare, status.VerifySecondsLeft = verified, left.Seconds()
		status.IDs, status.Unconverted = storeapi.IDStats(d.IDStats()), d.Unconverted().Len()
		if logged := checkpoint.Of(d).Logged(); report.Serving && logged.Time != 0 && logged.Writes < report.Writes {
			status.RedoLagSeconds = time.Duration(max(report.Time-logged.Time, 0)).Seconds()
		}
		status.PostingBytes, status.StatementBytes = d.ArchiveBytes(db.PostingBlocks), d.ArchiveBytes(db.StatementIndex)
	}
	_, status.Sources = s.progress.Arriving()
	if status.NoRoom = s.progress.LacksRoom() && status.Missing > 0; status.NoRoom {
		status.HeldUp = wire.ErrNoRoomToCopy.Error()
	} else if trouble := s.progress.HeldUp(); trouble != nil && status.Missing > 0 {
		status.HeldUp = trouble.Error()
	}
	if problem == nil && s.stalled() {
		problem = errStalled
	} else if problem == nil && d.OutOfSpace() {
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
	report := &wire.Report{Start: s.start, Bytes: s.diskUse.bytes.Load(), Room: s.diskUse.space.Load()}
	report.RetentionSetting, report.PostingRetentionSetting = s.layout.Current().RetentionSettings()
	if s.layout.Current().Format >= format.Fifth {
		report.Starvation = s.starved()
	}
	d, problem := s.databases.Serving()
	if d == nil || d.Quarantined() != nil {
		report.Layout, report.Feed = db.Assignment(s.layout.Current(), s.self, d)
		report.Arrival.Partitions = report.Feed.Len()
		if at := s.databases.ReachedBeforeDamage(); at != nil {
			report.Applied = *at
		}
		return report
	}
	report.Needs = d.FlushedIndex()
	parts, applied := d.Partitions(), d.Applied()
	report.Previous, report.Remnants = s.databases.PreviousAt(), s.remnants(d, parts)
	report.Applied, report.Times, report.Writes = applied.Position, applied.Times, applied.Writes
	report.BegunAfter = parts.BegunAfter
	report.Layout, report.Feed = parts.Layout, parts.Followed().Union(parts.Assigned).Union(s.suspectRemnants(d, parts))
	if durable := d.DurablePartitions(); !durable.Rebuilding {
		report.Flushed = report.Needs
		report.Durable = durable.Readable(report.Flushed).Intersect(parts.HeldIn(durable)).Intersect(parts.Assigned)
	}
	report.Arrival, _ = s.progress.Arriving()
	report.Arrival.Partitions = parts.Assigned.Without(parts.Held).Len()
	if problem == nil {
		report.Serving, report.Serves = !s.stalled() && !s.leaving.Load() && !d.OutOfSpace(), parts.Readable(applied.Index).Intersect(parts.Assigned)
		report.Full, report.Asked = s.full(), s.isBeingRead()
		report.CompactionDebt = d.CompactionDebt()
		// On a disk that is short of space only deletions run. They must, although the redo log may have been given up for its room.
		if s.layout.Current().Format >= format.Sixth && !report.ShortOfSpace() {
			logged := checkpoint.Of(d).Logged()
			report.Logged = wire.Logged{Time: max(logged.Time, 1), Writes: logged.Writes}
			report.WriteGap = d.WriteGap()
		}
		report.Cold = report.Serves.Without(d.WarmPartitions()).Len() > 0
	}
	return report
}

func (s *Server) isBeingRead() bool {
	return s.Clock.Monotonic()-time.Duration(s.fetchedAt.Load()) < reportEvery
}

// askForEntries is for when a fetch has to wait. A follower's log is in no hurry to feed a store until it hears that the store is being read.
func (s *Server) askForEntries() {
	if now := s.Clock.Monotonic(); now-time.Duration(s.askedAt.Load()) >= reportEvery {
		s.askedAt.Store(int64(now))
		s.fetchedAt.Store(int64(now))
		s.network.Send(s.ownLog(), transport.Control, wire.Encode(s.report()))
	}
}

// reportToLogs also times out the waiting fetches, since the applier may be busy.
func (s *Server) reportToLogs(ctx context.Context) {
	ticker := sched.NewTicker(reportEvery)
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
