package lognode

import (
	"context"
	"fmt"
	"time"
)

const trimEvery = 250 * time.Millisecond

func (s *Server) runTrim(ctx context.Context) error {
	return every(ctx, trimEvery, func() error {
		s.trim()
		if err := s.log.Err(); err != nil {
			return diskError("use", err)
		}
		return nil
	})
}

// trim keeps the log within its size. If that would take what the last copy of
// a partition needs, the log grows to twice its size, and then refuses writes.
func (s *Server) trim() {
	size, trimmable := s.layout.Current().Settings.LogBytes, s.voter.trimmable()
	wanted, forced := min(s.log.TrimPoint(size), trimmable), min(s.log.TrimPoint(2*size), trimmable)
	decision := s.stores.trim(wanted, forced)
	s.unwanted.Store(uint64(wanted))
	s.voter.between(func() { s.log.Trim(decision.UpTo) })
	refusal := ""
	if decision.HeldFor != "" && forced > max(decision.UpTo, s.log.Base().Index) {
		refusal = fmt.Sprintf("the log is full: %s needs its oldest entries, and no other copy in touch has them; "+
			"bring back that store or another site, or allow a larger log", decision.HeldFor)
	}
	if old := s.logFull.Swap(&refusal); *old != refusal && refusal != "" {
		s.events.add("log full", refusal)
	}
}
