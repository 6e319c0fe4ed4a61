package logtime

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"holdout/internal/format"
	"holdout/internal/lab/known"
	"holdout/internal/wire"
)

var stories = flag.Uint64("stories", 20, "of each kind, in TestAnAdversaryEndsNothingEarlierThanTheBound")

// adversary has a minority of clocks, mostly with the leader's among them, change their rate or leap several
// times a second. Now and then nobody is heard. A lifetime loses what the stamp was behind, and what its end is ahead.
type adversary struct {
	trip     time.Duration // the longest
	lopsided bool          // nearly all of it is one way
	churn    bool          // there are elections and restarts too, wrong clocks are set, and the format is raised
}

func (a adversary) attack(t *testing.T, seed uint64) *bench {
	dice := rand.New(rand.NewPCG(seed, 1))
	b := newBench(t, formats[seed%2], 3+dice.IntN(6))
	b.hurry = []time.Duration{0, 0, 3 * grain, 7 * grain}[seed/4%4]
	upTo := func(most time.Duration) time.Duration { return time.Duration(1+dice.IntN(int(most/grain))) * grain }
	for _, p := range b.places {
		if p.out = a.trip / 2; seed%3 == 0 {
			p.out = upTo(a.trip / 2)
		}
		if p.back = p.out; a.lopsided {
			p.out = []time.Duration{grain, a.trip - grain}[seed/2%2]
			p.back = a.trip - p.out
		}
	}
	var wrong []*place
	for _, i := range dice.Perm(len(b.places) - 1)[:(len(b.places)-1)/2] {
		wrong = append(wrong, b.places[1+i])
	}
	if seed%5 != 0 {
		wrong[0] = b.places[0]
	}
	b.run(time.Second+2*a.trip).lead(time.Second, 0).run(time.Second + 2*a.trip)
	for step := range uint64(60) {
		rate, leap := []float64{0, 0.1, 0.5, 0.9, 1, 1, 1, 1.1, 1.5, 3, 10, 1000}[dice.IntN(12)], dice.IntN(8) == 0
		for _, p := range wrong {
			if spared := dice.IntN(4) == 0; !spared && leap {
				p.leap(upTo(400 * time.Millisecond))
			} else if !spared {
				p.rate = rate
			}
		}
		silent := dice.IntN(4) == 0
		for _, p := range b.places {
			p.silent = silent
		}
		if a.churn {
			switch p := b.places[1+dice.IntN(len(b.places)-1)]; dice.IntN(12) {
			case 0, 1:
				if b.pace.known {
					b.failOver(upTo(2*time.Second), dice.IntN(2) == 0, func() {})
				}
			case 2:
				p.reading = wire.Reading{Run: 1000 * (step + 1), Wall: p.reading.Wall}
			case 3:
				wrong[dice.IntN(len(wrong))].set(upTo(time.Minute) - 30*time.Second)
			case 4:
				if step > 30 {
					b.active = format.Second
				}
			}
		}
		if b.run(upTo([]time.Duration{100 * time.Millisecond, 400 * time.Millisecond, 1500 * time.Millisecond}[dice.IntN(3)])); dice.IntN(4) == 0 {
			for _, p := range b.places {
				p.rate, p.silent = 1, false
			}
			b.run(2 * time.Second) // so that the own clock is trusted again
		}
	}
	return b
}

func TestAnAdversaryEndsNothingEarlierThanTheBound(t *testing.T) {
	for _, trip := range []time.Duration{10 * time.Millisecond, 70 * time.Millisecond, 300 * time.Millisecond, 900 * time.Millisecond} {
		for _, a := range []adversary{{trip: trip}, {trip: trip, lopsided: true}, {trip: trip, churn: true}} {
			t.Run(fmt.Sprint(trip, " lopsided=", a.lopsided, " churn=", a.churn), func(t *testing.T) {
				t.Parallel()
				var worst time.Duration
				for seed := range *stories {
					b := a.attack(t, seed)
					if worst = max(worst, b.early); b.early > 0 {
						t.Errorf("seed %d: a lifetime ends %v early; the present was %v ahead, and %v behind", seed, b.early, b.ahead, b.behind)
					}
				}
				t.Logf("at most %v early", worst)
			})
		}
	}
}

// After a power cut the places return one by one, and those whose time of day is wrong may be the first.
func TestADisputedOutageIsNotMeasuredByTheFirstToReturn(t *testing.T) {
	for _, active := range formats {
		for _, by := range []time.Duration{2 * time.Hour, -2 * time.Hour, 0} {
			for _, restReturn := range []bool{true, false} {
				b := newBench(t, active, 8)
				for i, p := range b.places {
					if p.silent = i >= 5; i < 3 {
						p.leap(by)
					}
				}
				b.run(2*time.Second).lead(time.Minute, 0).run(1500 * time.Millisecond)
				for _, p := range b.places[5:] {
					p.silent = !restReturn
				}
				if b.run(3 * time.Second); restReturn {
					b.expectTrue(tolerance, fmt.Sprint("three clocks are ahead by ", by))
				}
				if b.longestWait == 0 && by != 0 || b.longestWait > 2200*time.Millisecond || by == 0 && b.longestWait > tolerance {
					t.Errorf("format %d, three clocks ahead by %v: a command waited %v", active, by, b.longestWait)
				}
			}
		}
	}
}

// Before the raise the log's time follows the time of day, which rises with each step by which the latecomers are set back.
func TestNoLifetimeBeginsWhileLatecomersAreSetBack(t *testing.T) {
	for _, by := range []time.Duration{-2 * time.Hour, -time.Second} {
		for after := time.Duration(0); after < 1800*time.Millisecond; after += 13 * grain {
			b := newBench(t, format.First, 8)
			for i, p := range b.places {
				if p.silent = i >= 5; i < 3 {
					p.leap(by)
				}
			}
			b.run(2*time.Second).lead(time.Minute, 0).run(after)
			for _, p := range b.places {
				p.silent = false
			}
			b.run(3*time.Second).expectTrue(tolerance, fmt.Sprint("three are ahead by ", by, ", and the rest return after ", after))
			if b.longestWait > after+time.Second {
				t.Errorf("the rest return after %v, and a command waited %v", after, b.longestWait)
			}
		}
	}
}

// The leader's clock stands at the start of a lifetime, and races at its end. All others are right, and answer.
func TestALeadersClockThatHasJustGoneWrongEndsNothingEarly(t *testing.T) {
	b := newBench(t, format.Second, 8).run(time.Second).lead(time.Second, 0).run(2 * time.Second)
	for _, rate := range []float64{0, 1, 1, 1, 1, 3} {
		b.places[0].rate = rate
		b.run(time.Second)
	}
	if b.early > 0 || len(b.timed) > int(tolerance/grain) {
		t.Errorf("a lifetime ends %v early, and %d commands wait", b.early, len(b.timed))
	}
}

// Nobody is heard for a while. The far places' last answers hide most of that, and their next ones come long after those of the near.
func TestAPlaceThatAnswersLateIsNotAbsent(t *testing.T) {
	for _, active := range formats {
		for _, trip := range []time.Duration{900 * time.Millisecond, 2 * time.Second, 3500 * time.Millisecond, 20 * time.Second} {
			for _, silence := range []time.Duration{0, 1200 * time.Millisecond, 3 * time.Second} {
				b := newBench(t, active, 8).run(time.Second).lead(time.Second, 0).run(time.Second)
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
				if b.run(2 * trip); b.early > 0 {
					t.Errorf("format %d, trips of %v, a silence of %v: a lifetime ends %v early", active, trip, silence, b.early)
				}
				for _, p := range b.places[3:] {
					p.silent = true
				}
				for _, p := range b.places {
					p.rate = 1
				}
				if b.run(trip + 5500*time.Millisecond); len(b.timed) > int(tolerance/grain) {
					t.Errorf("format %d, trips of %v: the far places have died, and %d commands still wait for them", active, trip, len(b.timed))
				}
			}
		}
	}
}

// Two clocks race, and the log hears nobody as it takes the lead. The far one is the last to drop out of touch.
func TestTheLastToFallSilentAreNotMost(t *testing.T) {
	for vacancy := time.Duration(0); vacancy < 1500*time.Millisecond; vacancy += TickEvery {
		b := newBench(t, format.Second, 8)
		b.places[1].out, b.places[1].back = 150*time.Millisecond, 150*time.Millisecond
		b.run(time.Second).lead(time.Second, 0).run(time.Second)
		b.places[0].rate, b.places[1].rate = 1000, 1000
		b.run(time.Second).failOver(vacancy, false, func() {
			for _, p := range b.places {
				p.silent = true
			}
			b.places[0].rate, b.places[1].rate = 3, 3
		})
		if b.run(2 * time.Second); b.early > 0 {
			t.Errorf("after a vacancy of %v, a lifetime ends %v early", vacancy, b.early)
		}
	}
}

// The leader's clock runs right again, but lacks what it lost. Just as it is corrected, all but a bare majority race.
func TestTheOwnClockIsNotSetByThoseThatAreAhead(t *testing.T) {
	for _, active := range formats {
		for phase := range 2 * TickEvery / grain {
			b := newBench(t, active, 3).run(time.Second).lead(time.Second, 0).run(time.Second + phase*grain)
			b.places[0].leap(-time.Second)
			b.places[1].rate = 1000
			if b.run(2 * time.Second); b.ahead > tolerance {
				t.Errorf("format %d, phase %d: the present was %v ahead", active, phase, b.ahead)
			}
		}
	}
}

// clocksDiffer sets all clocks wrongly, and then has a minority run wrong. Those choose which
// of the others is the median, at the start of a lifetime and at its end. way is the longest way back.
func clocksDiffer(t *testing.T, seed uint64) (early, way time.Duration) {
	dice := rand.New(rand.NewPCG(seed, 7))
	b := newBench(t, format.Second, 3+dice.IntN(6))
	b.hurry = grain
	for _, p := range b.places {
		p.out = time.Duration(1+dice.IntN(30)) * grain
		p.back, way = p.out, max(way, p.out)
		p.leap(time.Duration(dice.IntN(1000)-500) * time.Millisecond)
	}
	b.run(3*time.Second).lead(5*time.Second, 0).run(2 * time.Second)
	wrong := dice.Perm(len(b.places))[:(len(b.places)-1)/2]
	for range 16 {
		rate := []float64{0, 0.5, 1, 3, 10}[dice.IntN(5)]
		for _, i := range wrong {
			b.places[i].rate = rate
		}
		b.run(time.Duration(1+dice.IntN(100)) * grain)
	}
	return b.early, way
}

// No lifetime should end early at all. While that is a known bug, it must not grow past the way back.
func TestClocksThatDifferEndNothingEarly(t *testing.T) {
	seeds := []uint64{44, 86, 91} // the worst of the first 150
	for seed := range *stories {
		seeds = append(seeds, seed)
	}
	var seen error
	for _, seed := range seeds {
		if early, way := clocksDiffer(t, seed); early > way {
			t.Errorf("seed %d: a lifetime ends %v early, and the way back takes %v", seed, early, way)
		} else if early > 0 {
			seen = errors.Join(seen, fmt.Errorf("seed %d: a lifetime ends %v early", seed, early))
		}
	}
	known.Bug(t, "clocks-that-differ", "early", seen)
}

// A far clock is ahead by less than its way back, and is away as a lifetime begins. It returns by a fast link, and two others race.
func TestAClockThatWasAwayEndsNothingEarly(t *testing.T) {
	b := newBench(t, format.Second, 5)
	for _, p := range b.places {
		p.out, p.back = grain, grain
	}
	far := b.places[2]
	b.hurry, far.out, far.back = grain, 30*grain, 30*grain
	far.leap(120 * time.Millisecond)
	b.run(2*time.Second).lead(time.Second, 0).run(2 * time.Second)
	far.silent = true
	b.run(2 * time.Second)
	far.silent, far.out, far.back = false, grain, grain
	b.places[3].rate, b.places[4].rate = 3, 3
	var seen error
	if b.run(2 * time.Second); b.early > 0 {
		seen = fmt.Errorf("a lifetime ends %v early", b.early)
	}
	known.Bug(t, "clocks-that-differ", "early", seen)
}

// One clock after another gains less than a round trip. Each then runs right again for seconds.
func TestClocksThatAreWrongInTurnEndNothingEarly(t *testing.T) {
	b := newBench(t, format.Second, 3)
	for _, p := range b.places {
		p.out, p.back = 7*grain, 7*grain
	}
	b.hurry = grain
	b.run(time.Second).lead(time.Second, 0).run(time.Second)
	for turn := range 24 {
		b.places[turn%len(b.places)].leap(40 * time.Millisecond)
		b.run(time.Second)
	}
	var seen error
	if b.early > 0 {
		seen = fmt.Errorf("a lifetime ends %v early", b.early)
	}
	known.Bug(t, "wrong-clocks-left-alone", "early", seen)
}

// This story ended a lifetime 16 minutes early while a silence was told only by when the answers arrived.
func TestLateAnswersHideNoSilence(t *testing.T) {
	if b := (adversary{trip: 900 * time.Millisecond}).attack(t, 63); b.early > 0 {
		t.Errorf("a lifetime ends %v early", b.early)
	}
}

func TestASlowOrSilentPlaceIsNotHurried(t *testing.T) {
	b := newBench(t, format.Second, 4).run(time.Second).lead(time.Second, 0).run(time.Second)
	b.places[2].back, b.places[3].silent = 300*time.Millisecond, true
	if _, peers := b.run(500 * time.Millisecond).clocks.Hurry(); len(peers) != 1 || peers[0] != b.places[1].name {
		t.Errorf("these are asked between the ticks: %v", peers)
	}
}

func TestACommandWithADeadlineWaitsOneRoundTrip(t *testing.T) {
	for _, active := range formats {
		for _, places := range []int{2, 4, 8} {
			b := newBench(t, active, places)
			for _, p := range b.places {
				p.out, p.back = 2*grain, 2*grain
			}
			b.hurry = grain
			b.run(time.Second).lead(time.Second, 0).run(time.Second)
			b.longestWait, b.longestTimedWait = 0, 0
			if b.run(time.Second).expectTrue(0, "all are right"); b.longestTimedWait > 4*grain || b.longestWait > 0 {
				t.Errorf("format %d, %d places: it waited %v, and one without a deadline %v", active, places, b.longestTimedWait, b.longestWait)
			}
		}
	}
}

// Three clocks of eight gain a tenth, and the other five are cut off. The leader sees just what it would had those died, and the rest run right.
func TestWrongClocksThatAreLeftAloneEndNothingEarly(t *testing.T) {
	b := newBench(t, format.Second, 8).run(time.Second).lead(time.Second, 0).run(2 * time.Second)
	for i, p := range b.places {
		if p.silent = i >= 3; !p.silent {
			p.rate = 1.1
		}
	}
	var seen error
	if b.run(time.Minute); b.early > time.Second {
		seen = fmt.Errorf("a lifetime ends %v early", b.early)
	}
	known.Bug(t, "wrong-clocks-left-alone", "early", seen)
}
