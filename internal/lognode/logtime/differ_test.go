package logtime

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"
)

// All clocks are set wrongly, and then a minority run wrong. Those choose which
// of the others is the median, at the start of a lifetime and at its end.
func afterClocksDiffered(t *testing.T, seed uint64, mostWrong int) *bench {
	dice := rand.New(rand.NewPCG(seed, 7))
	b := newBench(t, 3+dice.IntN(6))
	b.probes = seed%4 != 3
	for _, p := range b.places {
		p.out = time.Duration(1+dice.IntN(30)) * grain
		p.back = p.out
		p.leap(time.Duration(dice.IntN(1000)-500) * time.Millisecond)
	}
	b.run(3*time.Second).lead(5*time.Second, 0).run(2 * time.Second)
	wrong := dice.Perm(len(b.places))[:min((len(b.places)-1)/2, mostWrong)]
	for range 16 {
		rate := []float64{0, 0.5, 1, 3, 10}[dice.IntN(5)]
		for _, i := range wrong {
			b.places[i].rate = rate
		}
		b.run(time.Duration(1+dice.IntN(100)) * grain)
	}
	return b
}

// seedsWith adds those that once failed to the usual ones.
func seedsWith(seeds ...uint64) []uint64 {
	for seed := range *stories {
		seeds = append(seeds, seed)
	}
	return seeds
}

func TestOneWrongClockAmongClocksThatDifferGivesNoLockTwoHolders(t *testing.T) {
	for _, seed := range seedsWith(44, 64, 117, 134, 137) {
		afterClocksDiffered(t, seed, 1).expectNoLockEarly(fmt.Sprint("seed ", seed))
	}
}

func TestTwoWrongClocksOfFiveThatDifferEndNoHoldEarly(t *testing.T) {
	for _, seed := range []uint64{961, 981, 1661, 3326, 3729, 12910} {
		afterClocksDiffered(t, seed, math.MaxInt).expectNoHoldEarly(fmt.Sprint("seed ", seed))
	}
}

func TestLinksThatBecomeShortAfterClocksRanWrongEndNoHoldEarly(t *testing.T) {
	for _, seed := range seedsWith(66, 232, 279, 13547) {
		b := afterClocksDiffered(t, seed, math.MaxInt)
		for _, p := range b.places {
			p.rate, p.out, p.back = 1, grain, grain
		}
		b.run(1500 * time.Millisecond).expectNoHoldEarly(fmt.Sprint("seed ", seed))
	}
}

func TestClocksThatDifferEndNoHoldEarly(t *testing.T) {
	var worst, lock time.Duration
	for _, seed := range seedsWith(44, 86, 91) {
		b := afterClocksDiffered(t, seed, math.MaxInt)
		b.expectNoHoldEarly(fmt.Sprint("seed ", seed))
		worst, lock = max(worst, b.early), max(lock, b.lockEarly)
	}
	t.Logf("a key ends at most %v early, and a lock %v", worst, lock)
}

// A far clock is ahead by less than its way back, and is away as a lifetime begins. It returns by a fast link, and two others race.
func TestAClockThatWasAwayEndsNoHoldEarly(t *testing.T) {
	b := newBench(t, 5)
	for _, p := range b.places {
		p.out, p.back = grain, grain
	}
	far := b.places[2]
	far.out, far.back = 30*grain, 30*grain
	far.leap(120 * time.Millisecond)
	b.run(2*time.Second).lead(time.Second, 0).run(2 * time.Second)
	far.silent = true
	b.run(2 * time.Second)
	far.silent, far.out, far.back = false, grain, grain
	b.places[3].rate, b.places[4].rate = 3, 3
	b.run(2 * time.Second).expectNoHoldEarly("the far clock has returned")
}

// Half of the wall clocks come to show a little more, which is too little to change the skew. One that drops out then moves their median.
func TestAFailoverTakesNothingFromALifetime(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		b := newBench(t, 8)
		for _, p := range b.places {
			p.out, p.back = grain, grain
		}
		b.probes = true
		b.run(time.Second).lead(time.Second, 0).run(time.Second)
		for _, p := range b.places[4:] {
			p.set(42 * time.Millisecond)
		}
		b.run(time.Second).failOver(2*time.Second, restarts, func() { b.places[1].silent = true }).run(3 * time.Second)
		b.expectNoLockEarly(fmt.Sprint("the leader restarts: ", restarts))
		if b.expectTrue(time.Duration(closeEnough), "after the failover"); b.ahead > 0 {
			t.Errorf("the log's time is %v ahead", b.ahead)
		}
	}
}
