package clock

import (
	"math/rand/v2"
	"sync"
	"time"
)

const (
	// leastStep is the least change that counts as a setting of the wall clock. Two clocks are
	// never read at one instant, and either may be an eighth faster than the other.
	leastStep = 50 * time.Millisecond
	// leastLeap is the least by which the machine's clocks must part from the process's timers to count as having leapt.
	leastLeap = 400 * time.Millisecond
)

// Reading is a clock's time of day, and by how much it has been set. Wall less Set is a stopwatch:
// between two readings of one Run, it gives the time that has passed.
type Reading struct {
	Run  uint64 // never zero
	Wall int64  // in Unix nanoseconds
	Set  time.Duration
	// A leader has said that the log's time is the stopwatch plus Offset. It was Tied then; zero if none has.
	Offset time.Duration
	Tied   int64
}

// LogTime is the log's time by this clock, or zero if it was never tied to that.
func (r Reading) LogTime() int64 {
	if r.Tied == 0 {
		return 0
	}
	return r.Wall - int64(r.Set) + int64(r.Offset)
}

// Stopwatch tells the passing of time from the setting of a clock. It is safe for concurrent use.
//
// It follows the wall clock, whose rate is the one that is kept right, for as long as the monotonic clock
// bears that out. Where both leap and the process's timers do not, it goes by the timers: after a
// suspension of the machine it is then behind, which ends nothing early. Where both stand still
// and the timers do not, it stands too, and so has no vote; but its tie keeps the log's time by the timers.
type Stopwatch struct {
	clock Clock

	mu        sync.Mutex
	last      Reading
	monotonic time.Duration
	timers    time.Time
	stood     time.Duration // for how long since the tie, less what it has made up
}

// NewStopwatch begins a Run.
func NewStopwatch(c Clock) *Stopwatch {
	return &Stopwatch{clock: c, last: Reading{Run: rand.Uint64() | 1, Wall: c.Wall().UnixNano()}, monotonic: c.Monotonic(), timers: time.Now()}
}

// Tie notes a leader's word, unless that is about another Run.
func (s *Stopwatch) Tie(run uint64, offset time.Duration, tied int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if run == s.last.Run {
		s.last.Offset, s.last.Tied, s.stood = offset, tied, 0
	}
}

// Read reads the clock.
func (s *Stopwatch) Read() Reading {
	s.mu.Lock()
	defer s.mu.Unlock()
	wall, monotonic, timers := s.clock.Wall().UnixNano(), s.clock.Monotonic(), time.Now()
	byWall, byMonotonic, byTimers := time.Duration(wall-s.last.Wall), monotonic-s.monotonic, timers.Sub(s.timers)
	passed := byWall
	if stopped := byMonotonic == 0 && byWall > 0; !stopped && (byWall-byMonotonic).Abs() > leastStep+byMonotonic/8 {
		passed = byMonotonic
	}
	if (passed - byTimers).Abs() > leastLeap+byTimers/8 {
		passed = byTimers
	}
	s.last.Wall, s.last.Set = wall, s.last.Set+byWall-passed
	s.monotonic, s.timers = monotonic, timers
	if passed == 0 || passed > byTimers {
		s.stood = max(0, s.stood+byTimers-passed)
	}
	reading := s.last
	reading.Offset += s.stood
	return reading
}
