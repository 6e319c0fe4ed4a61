package logtime

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"holdout/internal/wire"
)

func (p *place) restart() { p.reading = wire.Reading{Run: p.reading.Run + 100, Wall: p.reading.Wall} }

// A deadline that was given as a time of day reads back exactly only if the skew has not moved at all.
func TestTheSkewRestsWhileMostClocksAreRight(t *testing.T) {
	for seed := range uint64(24) {
		dice := rand.New(rand.NewPCG(seed, 1))
		upTo := func(most time.Duration) time.Duration { return time.Duration(1+dice.IntN(int(most/grain))) * grain }
		b := newBench(t, 3+dice.IntN(6))
		for _, p := range b.places {
			p.out = upTo(150 * time.Millisecond)
			p.back = p.out
			p.leap(upTo(20 * time.Millisecond)) // no two right clocks are quite alike
		}
		silence := func(silent bool) {
			for _, p := range b.places {
				p.silent = silent
			}
		}
		first, wrong := b.run(time.Second).lead(time.Second, 0).run(2*time.Second).moment.Skew, b.places[dice.IntN(2)]
		for step := range uint64(30) {
			switch seed % 3 {
			case 1:
				wrong.set(upTo(time.Minute) - 30*time.Second)
			case 2:
				wrong.rate = []float64{0, 0.3, 0.9, 1, 1.1, 3, 30}[dice.IntN(7)]
			}
			switch p := b.places[1+dice.IntN(len(b.places)-1)]; dice.IntN(5) {
			case 0:
				if b.pace.known {
					b.failOver(upTo(2*time.Second), dice.IntN(2) == 0, func() {})
				}
			case 1:
				p.reading = wire.Reading{Run: 1000 * (step + 1), Wall: p.reading.Wall}
			case 2:
				b.paused = true
				b.run(upTo(2 * time.Second)).paused = false
			case 3:
				silence(true)
				b.run(upTo(2 * time.Second))
				silence(false)
			}
			if b.run(upTo(2 * time.Second)); b.moment.Skew != first {
				t.Fatalf("seed %d, step %d: the skew has moved by %v", seed, step, time.Duration(b.moment.Skew-first))
			}
		}
	}
}

// The last leader led on with a few places, so the others' ties are old. Their clocks still ran through the vacancy.
func TestClocksThatWereCutOffFromTheLastLeaderStillBoundTheVacancy(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		for _, by := range []time.Duration{0, time.Hour} {
			b := newBench(t, 8).lead(time.Second, 0).run(2 * time.Second)
			for _, p := range b.places[3:] {
				p.silent = true
			}
			b.run(5*time.Second).failOver(5*time.Second, restarts, func() {
				for _, p := range b.places {
					p.set(by)
					p.silent = false
				}
			}).run(3*time.Second).expectTrue(tolerance, fmt.Sprint("all were set by ", by, ", and the leader restarts: ", restarts))
			b.expectTimeOfDay(by, "after the election")
		}
	}
}

// The log may have lost time since a tie, so an old one never lengthens a vacancy.
func TestAnOldTieEndsNothingEarly(t *testing.T) {
	b := newBench(t, 8).lead(time.Second, 0).run(2 * time.Second)
	b.failOver(5*time.Second, false, func() {
		b.run(time.Second)
		for _, p := range b.places {
			p.reading.Tied, p.reading.Offset = p.reading.Tied-int64(time.Minute), p.reading.Offset+time.Hour
		}
	}).run(3*time.Second).expectTrue(tolerance, "the old ties are an hour ahead")
}

// Places are cut off for long, a minority of clocks go wrong, and an outage restarts any number. None of it may be lost or gained.
func TestOldTiesOfAWrongMinorityHideNoOutage(t *testing.T) {
	for seed := range *stories {
		dice := rand.New(rand.NewPCG(seed, 9))
		b := newBench(t, 5+dice.IntN(4)).lead(time.Second, 0).run(2 * time.Second)
		cut := b.places[2+dice.IntN(len(b.places)-2):]
		for _, p := range cut {
			p.silent = true
		}
		b.run(2 * time.Second)
		wrong := cut[:dice.IntN(1+min(len(cut), (len(b.places)-1)/2))]
		for _, p := range wrong {
			p.rate = []float64{0, 0.1, 0.9, 3}[dice.IntN(4)]
		}
		b.run(10*time.Second).failOver(time.Minute, dice.IntN(2) == 0, func() {
			for _, p := range wrong {
				if p.rate = 1; dice.IntN(2) == 0 {
					p.set(time.Duration(b.trueTime()) - time.Duration(p.reading.Wall))
				}
			}
			restarting := dice.IntN(5)
			for _, p := range b.places[1:] {
				if p.silent = false; dice.IntN(4) < restarting {
					p.restart()
				}
			}
		}).run(4*time.Second).expectTrue(tolerance, fmt.Sprint("seed ", seed))
	}
}

// setBackAfterACut has the leader go on with two places of seven. In the vacancy that follows, all clocks are set back.
func setBackAfterACut(t *testing.T, meanwhile func(*bench)) *bench {
	b := newBench(t, 8).lead(time.Second, 0).run(2 * time.Second)
	for _, p := range b.places[3:] {
		p.silent = true
	}
	return b.run(5*time.Second).failOver(5*time.Second, true, func() {
		for _, p := range b.places {
			p.set(-time.Hour)
			p.silent = false
		}
		meanwhile(b)
	})
}

// A short leadership could not count its vacancy. Ties from before it still look fresh, and agree with the old ones.
// They must not bring that time back, or what began in between would end early.
func TestAVacancyThatWasLostIsNotCountedLater(t *testing.T) {
	b := setBackAfterACut(t, func(b *bench) {
		for i, p := range b.places {
			p.silent = i != 3
		}
	}).run(2 * time.Second)
	if b.lowest > -4*time.Second {
		t.Fatalf("no lifetime began after a lost vacancy: the lowest stamp was %v off", b.lowest)
	}
	b.failOver(time.Second, true, func() {
		b.run(2 * TickEvery).places[3].restart()
		for _, p := range b.places {
			p.silent = false
		}
	})
	if b.run(3 * time.Second); b.holdEarly > 0 {
		t.Errorf("a hold ends %v early", b.holdEarly)
	}
}

// One clock was slow while it was cut off, and has been set right. A short leadership hears only that one.
// If it hid the vacancy, the next would count it by the others' ties, and end early what began in between.
func TestOldTiesOfHalfTheClocksHideNoVacancy(t *testing.T) {
	b := newBench(t, 8).lead(time.Second, 0).run(2 * time.Second)
	slow := b.places[7]
	slow.silent = true
	b.run(2 * time.Second)
	slow.rate = 0.1
	b.run(10 * time.Second)
	slow.rate = 1
	slow.set(9 * time.Second)
	for _, alone := range []bool{true, false} {
		b.failOver(5*time.Second, false, func() {
			for _, p := range b.places {
				p.silent = alone && p != slow
			}
		}).run(1500*time.Millisecond).expectTrue(tolerance, fmt.Sprint("it hears only that clock: ", alone))
	}
}
