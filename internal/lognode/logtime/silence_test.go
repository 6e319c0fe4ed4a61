package logtime

import (
	"testing"
	"time"
)

// Nobody is heard for a while. The far places' last answers hide most of that, and their next ones come long after those of the near.
func TestAPlaceThatAnswersLateIsNotAbsent(t *testing.T) {
	for _, trip := range []time.Duration{900 * time.Millisecond, 2 * time.Second, 3500 * time.Millisecond, 20 * time.Second} {
		for _, silence := range []time.Duration{0, 1200 * time.Millisecond, 3 * time.Second} {
			b := newBench(t, 8).run(time.Second).lead(time.Second, 0).run(time.Second)
			for _, p := range b.places[3:] {
				p.out, p.back = trip/2, trip/2
			}
			b.run(time.Second + 2*trip)
			for _, p := range b.places {
				p.silent = true
			}
			b.run(silence)
			for i, p := range b.places {
				if p.silent = false; i < 3 {
					p.rate = 10
				}
			}
			if b.run(2 * trip); b.holdEarly > 0 {
				t.Errorf("trips of %v, a silence of %v: a hold ends %v early", trip, silence, b.holdEarly)
			}
			for _, p := range b.places[3:] {
				p.silent = true
			}
			for _, p := range b.places {
				p.rate = 1
			}
			if b.run(trip + 5500*time.Millisecond); len(b.commands) > int(tolerance/grain) {
				t.Errorf("trips of %v: the far places have died, and %d commands still wait for them", trip, len(b.commands))
			}
		}
	}
}

// This story ended a lifetime 16 minutes early while a silence was told only by when the answers arrived.
func TestLateAnswersHideNoSilence(t *testing.T) {
	if b := (adversary{trip: 900 * time.Millisecond}).attack(t, 63); b.holdEarly > 0 {
		t.Errorf("a hold ends %v early", b.holdEarly)
	}
}

// Two clocks race, and the log hears nobody as it takes the lead. The far one is the last to drop out of touch.
func TestTheLastToFallSilentAreNotMost(t *testing.T) {
	for vacancy := time.Duration(0); vacancy < 1500*time.Millisecond; vacancy += TickEvery {
		b := newBench(t, 8)
		b.places[1].out, b.places[1].back = 150*time.Millisecond, 150*time.Millisecond
		b.run(time.Second).lead(time.Second, 0).run(time.Second)
		b.places[0].rate, b.places[1].rate = 1000, 1000
		b.run(time.Second).failOver(vacancy, false, func() {
			for _, p := range b.places {
				p.silent = true
			}
			b.places[0].rate, b.places[1].rate = 3, 3
		})
		if b.run(2 * time.Second); b.holdEarly > 0 {
			t.Errorf("after a vacancy of %v, a hold ends %v early", vacancy, b.holdEarly)
		}
	}
}

// The leader's clock runs right again, but lacks what it lost. Just as it is corrected, all but a bare majority race.
func TestTheOwnClockIsNotSetByThoseThatAreAhead(t *testing.T) {
	for phase := range 2 * TickEvery / grain {
		b := newBench(t, 3).run(time.Second).lead(time.Second, 0).run(time.Second + phase*grain)
		b.places[0].leap(-time.Second)
		b.places[1].rate = 1000
		if b.run(2 * time.Second); b.ahead > tolerance {
			t.Errorf("phase %d: the present was %v ahead", phase, b.ahead)
		}
	}
}
