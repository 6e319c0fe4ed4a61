package transfer

import (
	"math"
	"runtime"
)

// A copy may share cores and disks with the leader, a voter's log or a gateway, at either end, and no store can tell what
// those need. So every source goes by the result. Whenever some gateway's writes are late, it falls back to a fraction
// of a core, and then takes more again gradually. Its receivers do only as much work as it sends them.
//
// journal/copies-give-way.md has the alternatives and the measurements.

const (
	// leastCores keeps a copy going, at some tens of MB a second, beside an overload that it has not caused.
	leastCores = 0.5
	// coresPerSecond is slow enough that writes are a few tenths of a second behind when the source next hears of it.
	coresPerSecond = 0.5
)

// GiveWay tells the sender that writes are late just now.
func (s *Sender) GiveWay() {
	now := s.Clock.Monotonic()
	s.lateAt.Store(&now)
	s.turns.excuse(now)
}

// IsGivingWay reports whether copies have less than a core.
func (s *Sender) IsGivingWay() bool { return s.cores() < 1 }

// cores is how many all jobs together may use.
func (s *Sender) cores() float64 {
	lateAt := s.lateAt.Load()
	if lateAt == nil {
		return math.Inf(1)
	}
	return leastCores + coresPerSecond*(s.Clock.Monotonic()-*lateAt).Seconds()
}

// restPerWork keeps the jobs within those cores. A gentle job also rests at least half of
// the time, and leaves half of the cores alone.
func (s *Sender) restPerWork(gentle bool) (rest int) {
	jobs := len(s.sending)
	if gentle {
		rest = max(1, jobs/max(1, min(runtime.NumCPU(), runtime.GOMAXPROCS(0))/2)-1)
	}
	return max(rest, int(math.Round(float64(jobs)/s.cores()))-1)
}
