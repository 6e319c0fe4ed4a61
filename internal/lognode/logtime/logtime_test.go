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
			clocks.Observe(now, now, fmt.Sprint(place), wall(place))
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
	clocks.Observe(0, 0, "falls silent", noon)
	for elapsed := time.Duration(0); elapsed <= length; elapsed += tick {
		if elapsed%(4*tick) == 0 {
			clocks.Observe(rate*elapsed, rate*elapsed, "is right", noon+engine.Time(elapsed))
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

// If the log lagged while a link was slow, a deadline set meanwhile would come early once the link recovered.
func TestASlowLinkDoesNotHoldTheLogBack(t *testing.T) {
	for _, c := range []struct{ out, back time.Duration }{{400 * time.Millisecond, 400 * time.Millisecond}, {0, 2 * time.Second}, {2 * time.Second, 0}, {0, time.Minute}} {
		var clocks Clocks
		pace := Resume(0, noon, noon, noon)
		for now := tick; now <= 10*time.Second; now += tick {
			own := noon + engine.Time(now)
			clocks.Observe(now-c.back-c.out, now, "far", own-engine.Time(c.back))
			if lag := time.Duration(own - pace.Advance(now, clocks.Agreed(now, own))); lag != 0 {
				t.Fatalf("with %v out and %v back, the log is %v behind clocks that are right", c.out, c.back, lag)
			}
		}
	}
}

func TestCommandsWaitUntilALagIsExplained(t *testing.T) {
	for name, c := range map[string]struct{ passed, want time.Duration }{"an outage": {day, day}, "a clock that is ahead": {0, 0}} {
		var clocks Clocks
		own := noon + engine.Time(day)
		pace := Resume(0, noon, own, clocks.Agreed(0, own))
		if !MayLag(pace.Advance(0, 0), own, 0) {
			t.Errorf("%s: commands may run before anybody has told the time", name)
		}
		clocks.Observe(0, 0, "other", noon+engine.Time(c.passed))
		agreed := clocks.Agreed(0, own)
		if log := pace.Advance(0, agreed); MayLag(log, own, agreed) || time.Duration(log-noon) != c.want {
			t.Errorf("%s: the log's time moved %v, and commands wait: %v", name, time.Duration(log-noon), MayLag(log, own, agreed))
		}
	}
}

// The log's time is no check on a leader that races from behind, since the earlier of two clocks sets it.
func TestOnlyTimeThatPassesAtMostPlacesIsConfirmed(t *testing.T) {
	const length = 10 * time.Second
	for name, c := range map[string]struct {
		rates []time.Duration // the leader's first
		want  time.Duration
	}{
		"all are right":            {[]time.Duration{1, 1, 1}, length},
		"the leader of two races":  {[]time.Duration{3, 1}, length},
		"half of them race":        {[]time.Duration{3, 3, 1, 1}, length},
		"one of three has stopped": {[]time.Duration{1, 1, 0}, length},
		"nobody else is in touch":  {[]time.Duration{1}, 0},
	} {
		var clocks Clocks
		var got time.Duration
		for elapsed := time.Duration(0); elapsed < length; elapsed += tick {
			now := elapsed * c.rates[0]
			for place := 1; place < len(c.rates) && elapsed%AskEvery == 0; place++ {
				clocks.Observe(now, now, fmt.Sprint(place), noon+engine.Time(elapsed*c.rates[place]))
			}
			got += clocks.Confirm(now, tick*c.rates[0])
		}
		if got > c.want || got < c.want-mostCredit {
			t.Errorf("%s: %v is confirmed, want %v", name, got, c.want)
		}
	}
}
