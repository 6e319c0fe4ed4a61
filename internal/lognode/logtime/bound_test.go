package logtime

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"holdout/internal/lab/known"
	"holdout/internal/wire"
)

var stories = flag.Uint64("stories", 20, "of each kind, in TestAnAdversaryEndsNothingEarlierThanTheBound")

// earlyAtMost, and a round trip, is the bound that the documents give.
const earlyAtMost = 200 * time.Millisecond

// adversary has a minority of clocks, mostly with the leader's among them, change their rate or leap several
// times a second. Now and then nobody is heard. A lifetime loses what the stamp was behind, and what its end is ahead.
type adversary struct {
	trip     time.Duration // the longest
	lopsided bool          // nearly all of it is one way
	churn    bool          // there are elections and restarts too, wrong clocks are set, and the format is raised
}

func (a adversary) attack(t *testing.T, seed uint64) *bench {
	dice := rand.New(rand.NewPCG(seed, 1))
	b := newBench(t, 3+dice.IntN(6))
	b.probes = seed%4 < 2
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
	for _, trip := range []time.Duration{10 * time.Millisecond, 70 * time.Millisecond, 300 * time.Millisecond} {
		for _, a := range []adversary{{trip: trip}, {trip: trip, lopsided: true}, {trip: trip, churn: true}} {
			t.Run(fmt.Sprint(trip, " lopsided=", a.lopsided, " churn=", a.churn), func(t *testing.T) {
				t.Parallel()
				var worst time.Duration
				for seed := range *stories {
					b := a.attack(t, seed)
					if worst = max(worst, b.early); b.early > earlyAtMost+trip {
						t.Errorf("seed %d: a lifetime ends %v early; the log's time was %v ahead, and a stamp %v behind", seed, b.early, b.ahead, b.behind)
					}
					b.expectNoHoldEarly(fmt.Sprint("seed ", seed))
					b.expectNoLockEarly(fmt.Sprint("seed ", seed))
				}
				t.Logf("at most %v early", worst)
			})
		}
	}
}

// After a power cut the places return one by one, and those whose time of day is wrong may be the first.
func TestADisputedOutageIsNotMeasuredByTheFirstToReturn(t *testing.T) {
	for _, by := range []time.Duration{2 * time.Hour, -2 * time.Hour, 0} {
		for _, restReturn := range []bool{true, false} {
			b := newBench(t, 8)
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
				t.Errorf("three clocks ahead by %v: a command waited %v", by, b.longestWait)
			}
		}
	}
}

// endsEarly is the failure of a lifetime that ends early by more than is allowed.
func endsEarly(what string, early, allowed time.Duration) error {
	if early > allowed {
		return fmt.Errorf("%s ends %v early", what, early)
	}
	return nil
}

// The leader's clock stands at the start of a lifetime, and races at its end. All others are right, and answer.
func afterTheLeadersClockWentWrong(t *testing.T) *bench {
	b := newBench(t, 8).run(time.Second).lead(time.Second, 0).run(2 * time.Second)
	b.probes = true
	for _, rate := range []float64{0, 1, 1, 1, 1, 3} {
		b.places[0].rate = rate
		b.run(time.Second)
	}
	return b
}

func TestALeadersClockThatHasJustGoneWrongEndsNoHoldEarly(t *testing.T) {
	afterTheLeadersClockWentWrong(t).expectNoHoldEarly("the leader's clock stood, and then raced")
}

// This is how a key would end by the stamps alone. Only reads go by those.
func TestALeadersClockThatHasJustGoneWrongEndsNoKeyEarly(t *testing.T) {
	b := afterTheLeadersClockWentWrong(t)
	if b.early > earlyAtMost+70*time.Millisecond {
		t.Errorf("a key ends %v early, which is beyond the bound", b.early)
	}
	known.Limit(t, "stale-answers-bear-out-a-slow-clock", "early", endsEarly("a key", b.early, 0))
}

func (b *bench) expectNoLockEarly(what string) {
	b.t.Helper()
	if b.lockLowest == 1000*day {
		b.t.Errorf("%s: no lock was taken", what)
	} else if b.lockEarly > 0 {
		b.t.Errorf("%s: a lock has two holders for %v", what, b.lockEarly)
	}
}

func TestALeadersClockThatHasJustGoneWrongGivesNoLockTwoHolders(t *testing.T) {
	afterTheLeadersClockWentWrong(t).expectNoLockEarly("the leader's clock stood, and then raced")
}

func TestOnRightClocksAProofTakesOneRoundTripToMostPlaces(t *testing.T) {
	b := newBench(t, 8).run(time.Second).lead(time.Second, 0).run(time.Second)
	b.probes = true
	b.run(time.Second).lockWait = 0
	const trip = 2 * 5 * grain // to the fourth nearest of the other seven
	if b.run(time.Second); b.lockWait != trip || time.Duration(b.moment.Time-b.moment.Proven) != 5*grain {
		t.Errorf("a lock waits %v, and the proven time is %v behind", b.lockWait, time.Duration(b.moment.Time-b.moment.Proven))
	}
}

// Three clocks of eight gain a tenth, and the other five are cut off. The leader sees just what it would had those died, and the rest run right.
func afterWrongClocksWereLeftAlone(t *testing.T) *bench {
	b := newBench(t, 8).run(time.Second).lead(time.Second, 0).run(2 * time.Second)
	for i, p := range b.places {
		if p.silent = i >= 3; !p.silent {
			p.rate = 1.1
		}
	}
	return b.run(time.Minute)
}

func TestWrongClocksThatAreLeftAloneEndNoHoldEarly(t *testing.T) {
	afterWrongClocksWereLeftAlone(t).expectNoHoldEarly("three fast clocks are left alone")
}

func TestWrongClocksThatAreLeftAloneEndNoKeyEarly(t *testing.T) {
	b := afterWrongClocksWereLeftAlone(t)
	known.Limit(t, "wrong-clocks-left-alone", "early", endsEarly("a key", b.early, time.Second))
}
