package lognode

import (
	"testing"
	"time"

	"holdout/internal/voting"
)

func TestIdsAgeByTheSlowerClockAndTimersRunByTheFaster(t *testing.T) {
	const length, step = 10 * time.Second, 10 * time.Millisecond
	var clock timers
	var own, passed time.Duration
	for _, rate := range []time.Duration{1, 1000, 0, 3} { // of the own clock, one after another
		before, began := clock, passed
		for elapsed := step; elapsed <= length; elapsed += step {
			if own += rate * step; rate == 1 || elapsed%(5*step) == 0 { // the others' word comes in lumps
				passed = began + elapsed
			}
			clock.advance(own, passed)
		}
		ran := clock.now - before.now
		if aged := ran - (clock.unconfirmed - before.unconfirmed); ran < length || aged > length || rate == 1 && aged != length {
			t.Errorf("at a rate of %d for %v, the timers ran %v and ids aged %v", rate, length, ran, aged)
		}
	}
}

func TestALeaderWhoseClockStandsStillYieldsOnlyToACandidateAndNotForLong(t *testing.T) {
	for name, c := range map[string]struct {
		rate      time.Duration
		candidate bool
		want      int
	}{"it runs": {1, true, 0}, "all clocks have stopped": {0, false, 0}, "a candidate never wins": {0, true, yieldTicks}} {
		var s stillness
		silent := 0
		for tick := range betweenYields {
			if s.tick(c.rate * time.Duration(tick) * voting.TickEvery); c.candidate {
				s.noteCandidate()
			}
			if s.yields() {
				silent++
			}
		}
		if silent != c.want {
			t.Errorf("%s: it is silent for %d ticks, want %d", name, silent, c.want)
		}
	}
}
