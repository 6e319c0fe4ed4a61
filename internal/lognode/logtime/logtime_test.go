package logtime

import (
	"fmt"
	"testing"
	"time"

	"holdout/internal/engine"
)

const (
	noon = engine.Time(1_800_000_000 * time.Second)
	day  = 24 * time.Hour
	tick = 25 * time.Millisecond
)

// gained runs a leader for 10 s from a log that is ahead of the true time by
// lead, and returns how far the log's time moved. After a second the clocks, the
// leader's first, are stepped by the given errors; its monotonic clock with it.
func gained(lead time.Duration, errors ...time.Duration) time.Duration {
	var clocks Clocks
	start := noon + engine.Time(lead)
	pace, logTime := Resume(0, start, noon, noon), start
	for elapsed := tick; elapsed <= 10*time.Second; elapsed += tick {
		wrongBy := func(place int) time.Duration {
			if elapsed < time.Second {
				return 0
			}
			return errors[place]
		}
		wall := func(place int) engine.Time { return noon + engine.Time(elapsed+wrongBy(place)) }
		now := elapsed + max(0, wrongBy(0))
		logTime = pace.Advance(now, clocks.Agreed(now, wall(0)))
		for place := 1; place < len(errors); place++ {
			clocks.Observe(now, fmt.Sprint(place), wall(place))
		}
	}
	return time.Duration(logTime - start)
}

func TestTheLogKeepsTrueTime(t *testing.T) {
	for name, c := range map[string]struct {
		lead   time.Duration
		errors []time.Duration
		want   time.Duration
	}{
		"all clocks are right":               {0, []time.Duration{0, 0, 0}, 10 * time.Second},
		"the leader's jumps a day ahead":     {0, []time.Duration{day, 0, 0}, 10 * time.Second},
		"the leader's falls a day behind":    {0, []time.Duration{-day, 0, 0}, 10 * time.Second},
		"half of them jump ahead":            {0, []time.Duration{day, day, 0, 0}, 10 * time.Second},
		"the only one jumps ahead":           {0, []time.Duration{day}, 10 * time.Second},
		"all fall behind":                    {0, []time.Duration{-day, -day, -day}, 10 * time.Second},
		"the log was left an hour ahead":     {time.Hour, []time.Duration{0, 0, 0}, 10 * time.Second},
		"the cluster was off for an hour":    {-time.Hour, []time.Duration{0, 0, 0}, time.Hour + 10*time.Second},
		"most jump ahead, and are believed":  {0, []time.Duration{0, day, day}, day + 10*time.Second},
		"a small lead is worked off at once": {worthWaiting, []time.Duration{0, 0, 0}, 10*time.Second - worthWaiting},
	} {
		if got := gained(c.lead, c.errors...); (got - c.want).Abs() > longestStride {
			t.Errorf("%s: the log's time moved %v, want %v", name, got, c.want)
		}
	}
}

// A place that falls silent is extrapolated by the leader's own clock, which is enough to put the log ahead.
func TestAFastLeaderDoesNotRunAwayWithTheLog(t *testing.T) {
	const rate, length = 4, time.Minute
	var clocks Clocks
	pace, logTime := Resume(0, noon, noon, noon), noon
	clocks.Observe(0, "falls silent", noon)
	for elapsed := time.Duration(0); elapsed <= length; elapsed += tick {
		if elapsed%(4*tick) == 0 {
			clocks.Observe(rate*elapsed, "is right", noon+engine.Time(elapsed))
		}
		logTime = pace.Advance(rate*elapsed, clocks.Agreed(rate*elapsed, noon+engine.Time(rate*elapsed)))
	}
	if got := time.Duration(logTime - noon); (got - length).Abs() > heardWithin {
		t.Errorf("the log's time moved %v in %v", got, length)
	}
}

func TestALoneLeaderBelievesOnlyAPlausibleVacancy(t *testing.T) {
	for vacancy, want := range map[time.Duration]time.Duration{2 * time.Second: 2 * time.Second, day: 0, -day: 0} {
		pace := Resume(0, noon, noon+engine.Time(vacancy), 0)
		if got := time.Duration(pace.Advance(0, 0) - noon); got != want {
			t.Errorf("with its clock %v past the log's, time moved %v, want %v", vacancy, got, want)
		}
	}
}
