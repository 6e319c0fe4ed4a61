package store

import (
	"errors"
	"sync/atomic"
	"time"
)

var errStalled = errors.New("a read of its disk has not returned")

// stallWatch holds, for each worker, when its present fetch or step began, or zero.
//
// A store whose disk hangs goes on applying from memory and reporting, so to the
// leader it looks the best of copies, while every write waits for it. Only the
// store can tell. It reports that it is not serving, and still answers what it can.
type stallWatch [fetchWorkers + 1]atomic.Int64

func (w *stallWatch) begin(worker int, now time.Duration) { w[worker].Store(int64(max(now, 1))) }

func (w *stallWatch) end(worker int) { w[worker].Store(0) }

func (s *Server) stalled() bool {
	now := s.Clock.Monotonic()
	for worker := range s.working {
		if began := time.Duration(s.working[worker].Load()); began != 0 && now-began > s.Tuning.StallAfter {
			return true
		}
	}
	return false
}
