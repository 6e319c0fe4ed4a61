package lognode

import (
	"sync"
	"sync/atomic"

	"holdout/internal/clock"
	"holdout/internal/cluster"
	"holdout/internal/lognode/copies"
	"holdout/internal/voting"
	"holdout/internal/wire"
)

// stores shares a copies.Table among goroutines.
type stores struct {
	clock  clock.Clock
	routes atomic.Pointer[copies.Routes] // as of the last tick; reads use it without the lock

	mu    sync.Mutex
	table *copies.Table
}

func newStores(c *cluster.Cluster, home string, clk clock.Clock) *stores {
	s := &stores{clock: clk, table: copies.NewTable(c, home)}
	s.refresh(0)
	return s
}

func (s *stores) observe(from cluster.Process, r wire.Report) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.table.Observe(s.clock.Monotonic(), from, r)
}

// refresh publishes new routes, and describes the own site's copy.
func (s *stores) refresh(base voting.Index) voting.Copy {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := s.clock.Monotonic()
	s.routes.Store(s.table.Routes(now, s.routes.Load()))
	return s.table.Own(now, base)
}

func (s *stores) last(name cluster.Process) (r wire.Report, inTouch bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.table.Last(s.clock.Monotonic(), name)
}

func (s *stores) furthest() wire.Report {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.table.Furthest()
}

func (s *stores) trim(wanted, forced voting.Index) copies.Trim {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.table.Trim(s.clock.Monotonic(), wanted, forced)
}
