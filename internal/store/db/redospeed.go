package db

import (
	"math"
	"sync"
	"time"

	"holdout/internal/wire"
)

const (
	// redoTarget is the work that may wait for the redo log. The rest of wire.MaxUnlogged is for the round under way, and for error.
	redoTarget = wire.CrashLossBound / 2
	// slowRound is the time between two segments. A round that is shorter shows only that the disk could have taken more.
	slowRound = 250 * time.Millisecond
	// leastRedoRate keeps a light load clear of slow syncs, which fewer bytes would not shorten.
	leastRedoRate = 256 << 10
)

// redoSpeed estimates how many bytes a second the redo log can take. It works in rounds, each of which writes the segments
// that are due, and syncs them. A round takes the disk's latency, and a time for its bytes. Only the latter is a reason to slow the writes.
type redoSpeed struct {
	mu         sync.Mutex
	rate       float64       // zero until a round has been slow
	latency    time.Duration // at most: the length of the last round
	began      time.Duration
	roundBytes int64 // zero between rounds
}

// add counts bytes that the disk is about to be given.
func (s *redoSpeed) add(now time.Duration, bytes int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.roundBytes == 0 {
		s.began = now
	}
	s.roundBytes += bytes
}

func (s *redoSpeed) unsynced() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.roundBytes
}

// synced ends a round, and leaves to the next what was added during its sync.
//
// After a short round the rate rises only step by step. A capped disk may take a small write at once,
// and the writes that have queued at the gateways would then give it seconds of work in an instant.
func (s *redoSpeed) synced(now time.Duration, bytes int64) {
	const decay, leastGrowth, mostGrowth, unlimited = 0.85, 1.05, 2, 1 << 40
	s.mu.Lock()
	defer s.mu.Unlock()
	took := max(now-s.began, 1)
	if carried := float64(bytes) / took.Seconds(); took >= slowRound {
		kept := min(decay*s.rate, s.ceiling(now))
		if s.latency < slowRound { // the first of a row: what short rounds have shown says nothing of it
			kept = 0
		}
		s.rate = max(carried, kept, leastRedoRate)
	} else {
		s.rate = min(max(carried, leastGrowth*s.rate), mostGrowth*s.rate, unlimited)
	}
	s.latency, s.began, s.roundBytes = min(took, redoTarget/2), now, s.roundBytes-bytes
}

// ceiling is the highest rate that agrees with how long the round under way has taken so far.
func (s *redoSpeed) ceiling(now time.Duration) float64 {
	forBytes := now - s.began - s.latency
	if s.roundBytes == 0 || forBytes < slowRound {
		return math.Inf(1)
	}
	return max(float64(s.roundBytes)/forBytes.Seconds(), leastRedoRate)
}

// allows gives the disk's own rate when the work that waits is at redoTarget, and otherwise steers towards that.
func (s *redoSpeed) allows(now time.Duration, unloggedBytes int64) float64 {
	const mostFactor = 2
	s.mu.Lock()
	defer s.mu.Unlock()
	rate := s.ceiling(now)
	if s.rate > 0 {
		rate = min(rate, s.rate)
	}
	return rate * min(redoTarget.Seconds()*rate/float64(unloggedBytes), mostFactor)
}
