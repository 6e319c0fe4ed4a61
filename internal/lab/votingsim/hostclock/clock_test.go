package hostclock

import (
	"testing"
	"time"
)

func TestAClockThatIsSetBackStandsStillUntilItHasMadeThatUp(t *testing.T) {
	const s = time.Second
	c := New(0, 100*s)
	c.SetRate(0, 1e6) // twice the true speed
	c.Step(10*s, -8*s)
	for now, want := range map[time.Duration][2]time.Duration{10 * s: {120 * s, 8 * s}, 13 * s: {120 * s, 2 * s}, 15 * s: {122 * s, -2 * s}} {
		if got := [2]time.Duration{c.Read(now), c.Arrears(now)}; got != want {
			t.Errorf("at %v the reading and the arrears are %v, want %v", now, got, want)
		}
	}
}

func TestClockStandsStillInsteadOfGoingBack(t *testing.T) {
	var c Clock
	c.Step(10*time.Second, -time.Second)
	c.SetRate(12*time.Second, 10_000)
	if got := c.Read(112 * time.Second); got != 112*time.Second {
		t.Errorf("after losing a second and gaining 1%% of 100, it reads %v at 112 s", got)
	}
	c.Step(112*time.Second, -time.Second)
	if got := c.Read(112*time.Second + 500*time.Millisecond); got != 112*time.Second {
		t.Errorf("half way through a step back it reads %v", got)
	}
}
