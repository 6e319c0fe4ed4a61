package session

import (
	"fmt"
	"time"

	"holdout/internal/engine"
	"holdout/internal/format"
	"holdout/internal/gateway/upstream"
)

// A gateway's format comes from its disk or its cluster file, and may be lower than the active one until it hears a leader.
// It is safe to act in a lower format, but not to tell a client that a higher one is not active.

// A confirmation says whether a quorum has confirmed the gateway's leader.
// It is kept for a moment, or each command of a pipeline would wait for its own.
type confirmation struct {
	given bool
	until time.Time
}

func (s *Service) confirmLeader() (any, error) {
	began := time.Now()
	if s.Status().Writable {
		return &confirmation{true, time.Now().Add(upstream.Silence)}, nil
	}
	return &confirmation{false, time.Now().Add(time.Since(began))}, nil
}

// surelyBefore reports that a format is not active, by the word of a leader that a quorum has just confirmed.
func (s *Service) surelyBefore(v format.Version) bool {
	latest := s.confirmation.Load()
	if latest == nil || !time.Now().Before(latest.until) {
		shared, _, _ := s.asking.Do("leader", s.confirmLeader)
		latest = shared.(*confirmation)
		s.confirmation.Store(latest)
	}
	return latest.given && s.Config.Layout.Current().Format < v
}

// lacksFormat is the reply to a command that needs a format which this gateway has not heard of.
func (s *Service) lacksFormat(name string, v format.Version) engine.Reply {
	if s.surelyBefore(v) {
		return engine.NeedsFormat(name, v)
	}
	return engine.Error(fmt.Sprintf("UNAVAILABLE %s needs format %d, and no leader has told this gateway whether that is active", name, v))
}
