package db

import (
	"time"

	"holdout/internal/clock"
)

const (
	// workBetweenRests is how long work in the background goes on before it rests.
	workBetweenRests = time.Millisecond
	// stepsPerLook spares most steps a look at the clock.
	stepsPerLook = 32
)

// Pacer paces long work by the time that it takes, which covers the disk as well as the
// processor. That its rests come often matters more than their length: while every
// processor has a goroutine that never waits, Go looks at the network only each 10 ms.
type Pacer struct {
	clock       clock.Clock
	restPerWork int // zero: it never rests
	steps       int
	rested      time.Duration
}

// NewPacer returns a Pacer that rests for restPerWork times as long as it has worked.
func NewPacer(c clock.Clock, restPerWork int) *Pacer {
	return &Pacer{clock: c, restPerWork: restPerWork, rested: c.Monotonic()}
}

// Step is pause, for a loop whose steps are tiny. It reports whether it has looked at the clock.
func (s *Pacer) Step() bool {
	if s.steps++; s.steps%stepsPerLook != 0 {
		return false
	}
	s.pause()
	return true
}

// pause rests, if it is time to.
func (s *Pacer) pause() {
	if worked := s.clock.Monotonic() - s.rested; worked >= workBetweenRests {
		time.Sleep(min(time.Duration(s.restPerWork)*worked, 2*maxRest))
		s.rested = s.clock.Monotonic()
	}
}
