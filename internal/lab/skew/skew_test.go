package skew

import (
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"holdout/internal/clock"
)

func create(t *testing.T) (*Knob, func() clock.Clock) {
	path := filepath.Join(t.TempDir(), "clock")
	knob, err := Create(path)
	if err != nil {
		t.Fatal(err)
	}
	return knob, func() clock.Clock {
		c, err := Follow(path)
		if err != nil {
			t.Fatal(err)
		}
		return c
	}
}

func hoursAhead(c clock.Clock) time.Duration {
	return time.Until(c.Wall()).Round(time.Hour) / time.Hour
}

func TestStepsAddUpAndMoveBothClocks(t *testing.T) {
	knob, follow := create(t)
	c := follow()
	before := c.Monotonic()
	knob.Step(time.Hour)
	knob.Step(2 * time.Hour)
	if moved := (c.Monotonic() - before).Round(time.Hour); moved != 3*time.Hour || hoursAhead(c) != 3 {
		t.Errorf("monotonic moved %v and wall %d hours; want 3 hours each", moved, hoursAhead(c))
	}
}

func TestMonotonicStandsStillUntilAStepBackIsMadeUp(t *testing.T) {
	knob, follow := create(t)
	c := follow()
	before := c.Monotonic()
	knob.Step(-time.Hour)
	if now := c.Monotonic(); now != before || hoursAhead(c) != -1 {
		t.Errorf("monotonic went from %v to %v, and wall is %d hours ahead", before, now, hoursAhead(c))
	}
	knob.Step(3 * time.Hour)
	if moved := (c.Monotonic() - before).Round(time.Hour); moved != 2*time.Hour {
		t.Errorf("monotonic moved %v in all; want 2 hours", moved)
	}
}

func TestALaterStartHasTheStepsAndARunningClock(t *testing.T) {
	knob, follow := create(t)
	const decade = 10 * 365 * 24 // hours; longer than any uptime
	knob.Step(-decade * time.Hour)
	c := follow()
	first := c.Monotonic()
	time.Sleep(time.Millisecond)
	if second := c.Monotonic(); first <= 0 || second <= first || hoursAhead(c) != -decade {
		t.Errorf("monotonic read %v then %v, and wall is %d hours ahead", first, second, hoursAhead(c))
	}
}

func TestRateAppliesFromWhenItIsSet(t *testing.T) {
	const rate, nap = 10, 20 * time.Millisecond
	knob, follow := create(t)
	c := follow()
	began, before := time.Now(), c.Monotonic()
	knob.SetRate(rate)
	time.Sleep(nap)
	knob.SetRate(1)
	if moved, most := c.Monotonic()-before, rate*time.Since(began); moved < rate*nap || moved > most {
		t.Errorf("moved %v; want from %v to %v", moved, rate*nap, most)
	}
}

func TestReadersNeverGoBack(t *testing.T) {
	knob, follow := create(t)
	c := follow()
	var readers sync.WaitGroup
	for range 3 {
		readers.Go(func() {
			var last time.Duration
			for range 20_000 {
				now := c.Monotonic()
				if now < last {
					t.Errorf("went from %v back to %v", last, now)
					return
				}
				last = now
			}
		})
	}
	for i := range 20_000 {
		knob.Step(time.Duration(i%3-1) * time.Second)
	}
	readers.Wait()
}

func TestFollowRefusesAnotherFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "empty")
	os.WriteFile(path, nil, 0o644)
	if _, err := Follow(path); err == nil {
		t.Error("an empty file was taken for a clock")
	}
}
