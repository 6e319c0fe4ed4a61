package sequencer

import (
	"math"
	"strings"
	"time"
)

// alternatives are the designs that journal/parking.md compares with parking. All are off unless an experiment calls Try.
type alternatives struct {
	deferring bool          // a command that lacks a record goes back to its gateway, and is not parked
	gatherFor time.Duration // fetches leave only this often
	atOnce    bool          // an entry gathers batches only while an earlier one is unreleased
	resident  Resident      // put aside
}

// Try switches to the design that some words name: whole, cold, defer, gather, serial, once, eager or patient.
func (s *Sequencer) Try(words string) {
	has := func(word string) bool { return strings.Contains(words, word) }
	a := &s.alternatives
	if s.resident != nil {
		a.resident = s.resident
	}
	if s.resident = a.resident; has("cold") {
		s.resident = nil
	}
	s.limits = DefaultLimits()
	a.deferring, a.atOnce, a.gatherFor = has("defer"), has("once"), 0
	switch {
	case has("whole"):
		s.limits.ParkedKeys = 0
	case has("eager"):
		s.limits.ParkAfter = 0
	case has("patient"):
		s.limits.ParkAfter = 4 * time.Millisecond
	}
	if has("serial") {
		s.limits.OverlapBytes = math.MaxInt
	}
	if has("gather") {
		a.gatherFor = 4 * time.Millisecond
	}
}
