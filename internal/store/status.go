package store

import (
	"context"
	"sync/atomic"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/store/ids"
	"holdout/internal/transport"
	"holdout/internal/voting"
	"holdout/internal/wire"
)

const (
	reportEvery = 50 * time.Millisecond
	// The logs of other sites get one report in so many.
	remoteReportRounds = 3
)

// Status describes a store to an operator.
type Status struct {
	Store      cluster.Process `json:"store"`
	Serving    bool            `json:"serving"`
	Problem    string          `json:"problem,omitempty"` // why it is not serving
	Applied    voting.Position `json:"applied"`
	Flushed    voting.Index    `json:"flushed"`
	Writes     uint64          `json:"writes"` // client writes up to Applied
	Partitions int             `json:"partitions"`
	Missing    int             `json:"missing"` // partitions still to copy
	IDs        ids.Stats       `json:"ids"`     // the settled ones

	// Since the process started.
	Effects     uint64 `json:"effects"`
	Fetches     uint64 `json:"fetches"`
	KeysRead    uint64 `json:"keys_read"`
	Refusals    uint64 `json:"refusals"`
	Copies      uint64 `json:"copies"` // begun
	CopiedBytes uint64 `json:"copied_bytes"`
}

type counts struct{ effects, fetches, keysRead, refusals atomic.Uint64 }

// copyProgress is what the follower shows of its copying.
type copyProgress struct {
	active  atomic.Bool           // it is talking to peers, not to the log
	trouble atomic.Pointer[error] // why the last attempt failed
	begun   atomic.Uint64
	bytes   atomic.Uint64
}

// Status describes the store as it is now.
func (s *Server) Status() Status {
	report := s.report()
	status := Status{
		Store: s.self, Serving: report.Serving,
		Applied: report.Applied, Flushed: report.Flushed, Writes: report.Writes,
		Partitions: s.owned.Len(), Missing: s.owned.Len(),
		Effects: s.counts.effects.Load(), Fetches: s.counts.fetches.Load(),
		KeysRead: s.counts.keysRead.Load(), Refusals: s.counts.refusals.Load(),
		Copies: s.progress.begun.Load(), CopiedBytes: s.progress.bytes.Load(),
	}
	r, problem := s.serving()
	if r != nil && r.condemned() == nil && s.obstacle.Load() == nil {
		status.Missing = r.holdings().missing().Len()
		status.IDs = r.settled.Stats()
	}
	if problem == nil && s.stalled() {
		problem = errStalled
	}
	if problem != nil {
		status.Problem = problem.Error()
		if trouble := s.progress.trouble.Load(); trouble != nil {
			status.Problem += "; " + (*trouble).Error()
		}
	}
	return status
}

// report tells the logs how far the store is. A store with nothing to go on
// needs everything, so that its log stands still until a copy has begun.
func (s *Server) report() *wire.Report {
	report := &wire.Report{Start: s.start, Wall: engine.TimeOf(s.clock.Wall()), Feed: s.owned}
	r, problem := s.serving()
	if r == nil || r.condemned() != nil {
		return report
	}
	report.Needs = r.flushedIndex()
	applied := r.applied()
	report.Applied, report.Time, report.Writes = applied.Position, applied.time, applied.writes
	if r.whole() {
		report.Flushed, report.Serves, report.Durable = report.Needs, s.owned, s.owned
	}
	report.Serving = problem == nil && !s.stalled() && !s.leaving.Load()
	return report
}

// reportToLogs also times out the waiting fetches, since the follower may be busy.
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
		s.wake()
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}
