package gateway

import (
	"context"
	"time"

	"holdout/internal/resp"
)

const whyStale = "the gateway was frozen or without a leader, since its start or for half of id_retention, and cannot tell how old the command is"

var refusalStale = resp.AppendError(nil, "UNAVAILABLE "+whyStale)

// keepTime keeps the log's time for the next run, until ctx ends. A failure costs only that run's first commands.
func (s *Server) keepTime(ctx context.Context) {
	d := s.shards.pauses
	select {
	case <-d.Dated():
	case <-ctx.Done():
		return
	}
	for kept := d.Kept; ; {
		if logs := d.Latest(); logs != kept {
			if err := s.dir.KeepHint(s.era, uint64(logs)); err != nil {
				s.cfg.Logger.Warn("cannot keep the log's time for the next start", "error", err)
			} else {
				kept = logs
			}
		}
		select {
		case <-time.After(min(d.Limit/8, time.Minute)):
		case <-ctx.Done():
			return
		}
	}
}

// stale reports a request that may have come before the last pause ended.
func (sh *shard) stale(asked *request) bool { return asked.Pauses < sh.pausesSeen }

// dropStale gives up on all that the shard holds from before a pause.
func (sh *shard) dropStale() {
	pauses := sh.pauses.Check(sh.now)
	if pauses == sh.pausesSeen {
		return
	}
	sh.pausesSeen = pauses
	sh.leaderLog.Warn("refusing commands that may be old", "reason", whyStale)
	for _, p := range sh.pipelines.all() {
		p.expire()
	}
	sh.router.EmptyExpired()
}
