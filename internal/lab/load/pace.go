package load

import (
	"math"
	"sync/atomic"
)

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
