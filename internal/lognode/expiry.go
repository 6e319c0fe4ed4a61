package lognode

import (
	"context"
	"errors"
	"time"

	"holdout/internal/api/logapi"
	"holdout/internal/cluster"
	"holdout/internal/engine"
)

func (s *Server) resumeExpiry(context.Context, struct{}) (resumed bool, err error) {
	r := s.leadership.Load()
	if r == nil || r.rules.Load() == nil {
		return false, errors.New("the lead is moving")
	}
	if !r.resumeExpiry.Swap(true) && r.rules.Load().expiryPaused {
		s.events.addf("expiry", "an operator has resumed the expiry of holds")
	}
	return !r.rules.Load().expiryPaused, nil
}

// ageingRules is what the last released entry says of when ids are forgotten and holds expire.
type ageingRules struct {
	idWindow     time.Duration // see engine.Times.IDsKeptFor
	retentions   retentions
	expiryPaused bool
	importing    bool
}

func (r *leadership) publishRules(released engine.Times) {
	rules := ageingRules{retentions: retentions{released.IDRetention, released.PostingsKeptFor()}, idWindow: released.IDsKeptFor().Truncate(time.Second), expiryPaused: released.ExpiryPaused, importing: released.Importing}
	if shown := r.rules.Load(); released.Time != 0 && (shown == nil || *shown != rules) {
		r.rules.Store(new(rules))
	}
}

func (r *leadership) describeRules(status *logapi.Status, c *cluster.Cluster) {
	if rules := r.rules.Load(); rules != nil {
		status.ExpiryPaused, status.Importing = rules.expiryPaused, rules.importing
		r.describeRetentions(status, c, rules.retentions)
	}
}
