package load

import (
	"math"
	"sync/atomic"
	"time"
)

// Demand says how the rates change during a run, and where the load is offered.
type Demand struct {
	Burst Burst `json:"burst,omitzero"`
	Shift Shift `json:"shift,omitzero"`
	// Day, unless zero, is the period with which the load moves round the entry
	// points: each has from half to one and a half times its even share.
	Day  time.Duration `json:"day_ns,omitempty"`
	Pace *Pace         `json:"-"` // may be nil
}

// Burst multiplies the rates for a while.
type Burst struct {
	At     time.Duration `json:"at_ns"` // after the warm-up
	For    time.Duration `json:"for_ns"`
	Factor float64       `json:"factor"`
}

// Shift moves the whole load to one entry point, at once and for the rest of the run.
type Shift struct {
	At time.Duration `json:"at_ns"` // after the warm-up
	To string        `json:"to"`
}

const daySwing = 0.5

// entryFactor multiplies an entry point's even share of the load. The factors' mean is always 1.
func (r *run) entryFactor(entry int, at time.Duration) float64 {
	entries := float64(len(r.entries))
	switch shifted := r.Shift.To != "" && at >= r.Warmup+r.Shift.At; {
	case shifted && r.entries[entry] == r.Shift.To:
		return entries
	case shifted:
		return 0
	case r.Day == 0 || entries == 1:
		return 1
	}
	return 1 + daySwing*math.Sin(2*math.Pi*(at.Seconds()/r.Day.Seconds()+float64(entry)/entries))
}

// rateFactor multiplies the rates of an entry point's sources.
func (r *run) rateFactor(entry int, at time.Duration) float64 {
	factor := r.Pace.get() * r.entryFactor(entry, at)
	if into := at - r.Warmup - r.Burst.At; 0 <= into && into < r.Burst.For {
		factor *= r.Burst.Factor
	}
	return factor
}

// Pace multiplies the rates of a run that is under way. The zero value is a factor of 1.
//
// A factor holds for the requests made from then on, overdue ones too. So when it
// falls, the surplus that the clients never got to send is given up, not owed.
type Pace struct{ factor atomic.Uint64 }

// Set takes a factor above zero.
func (p *Pace) Set(factor float64) { p.factor.Store(math.Float64bits(factor)) }

func (p *Pace) get() float64 {
	if p == nil || p.factor.Load() == 0 {
		return 1
	}
	return math.Float64frombits(p.factor.Load())
}
