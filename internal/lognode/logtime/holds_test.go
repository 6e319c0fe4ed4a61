package logtime

import (
	"fmt"
	"testing"
	"time"
)

func (b *bench) expectNoHoldEarly(what string) {
	b.t.Helper()
	if b.holdEarly > 0 {
		b.t.Errorf("%s: a hold ends %v early", what, b.holdEarly)
	}
}

func (b *bench) expectHoldLag(want, within time.Duration, what string) {
	b.t.Helper()
	if got := b.moment.HoldLag; (got-want).Abs() > within || len(b.commands) > int(time.Second/grain) {
		b.t.Errorf("%s: holds are delayed by %v, want %v, and %d commands wait", what, got, want, len(b.commands))
	}
}

// eightPlaces has led for a while, on right clocks.
func eightPlaces(t *testing.T) *bench {
	return newBench(t, 8).run(time.Second).lead(time.Second, 0).run(2 * time.Second)
}

// keepInTouch silences all but the first places.
func (b *bench) keepInTouch(places int) *bench {
	for i, p := range b.places {
		p.silent = i >= places
	}
	return b
}

func TestThreeFastClocksEndNoHoldEarlyHoweverFewAreInTouch(t *testing.T) {
	for inTouch := 2; inTouch <= 8; inTouch++ {
		for first := range 2 { // so the leader's clock is fast, or right
			b := eightPlaces(t).keepInTouch(inTouch)
			for _, p := range b.places[first:][:3] {
				p.rate = 1.1
			}
			b.run(time.Minute).failOver(time.Minute, false, func() {}).run(10 * time.Second)
			b.keepInTouch(8).run(10 * time.Second)
			b.expectNoHoldEarly(fmt.Sprint(inTouch, " in touch, and the fast ones begin at ", first))
		}
	}
}

func TestRightClocksDelayNoHoldWhileHalfThePlacesAreInTouch(t *testing.T) {
	b := eightPlaces(t)
	for inTouch := 8; inTouch >= 4; inTouch-- {
		b.keepInTouch(inTouch).run(20*time.Second).failOver(20*time.Second, inTouch%2 == 0, func() {}).run(2 * time.Second)
		if b.expectHoldLag(0, 0, fmt.Sprint(inTouch, " in touch")); b.moment.HoldMargin > 300*time.Millisecond || b.moment.HoldsSlowed {
			t.Errorf("with %d in touch, the time is %+v", inTouch, b.moment)
		}
	}
}

func TestOneWrongClockOfEightDelaysNoHold(t *testing.T) {
	for name, fault := range faults {
		for wrong := range 2 {
			b := eightPlaces(t)
			fault(b.places[wrong])
			b.run(10*time.Second).failOver(5*time.Second, false, func() {}).run(2 * time.Second)
			b.expectHoldLag(0, 0, fmt.Sprint("clock ", wrong, " ", name))
		}
	}
}

func TestHoldsAreSlowedOnlyWhileMostPlacesAreAway(t *testing.T) {
	b := eightPlaces(t).keepInTouch(3).run(55 * time.Second)
	slowed := b.moment.HoldsSlowed
	b.keepInTouch(8).run(time.Minute).expectHoldLag(5*time.Second, tolerance, "three were alone for 55 s")
	if b.expectTrue(tolerance, "keys go by the log's time"); !slowed || b.moment.HoldsSlowed {
		t.Errorf("holds are said to be slowed: %v while most were away, and %v afterwards", slowed, b.moment.HoldsSlowed)
	}
}

// Three clocks of eight are ahead after a power cut, and only some of the right ones return.
func TestAfterAPowerCutHoldsGoByTheSlowestBelievableClock(t *testing.T) {
	for _, ahead := range []time.Duration{350 * time.Millisecond, 5 * time.Second, 2 * time.Hour} {
		for _, c := range []struct{ inTouch, firstWrong int }{{3, 1}, {4, 0}, {4, 1}, {5, 0}, {5, 2}} {
			b := eightPlaces(t)
			b.failOver(time.Minute, true, func() {
				for _, p := range b.keepInTouch(c.inTouch).places {
					p.restart()
				}
				for _, p := range b.places[c.firstWrong:][:3] {
					p.leap(ahead)
				}
			}).run(5 * time.Second)
			what := fmt.Sprintf("%+v, ahead by %v", c, ahead)
			if b.keepInTouch(8).run(5 * time.Second).expectNoHoldEarly(what); c.inTouch >= 4 {
				b.expectHoldLag(ahead, time.Duration(mostLost), what)
			}
		}
	}
}

func TestAClockThatIsBehindTheLogDelaysNoHoldAfterAPowerCut(t *testing.T) {
	b := eightPlaces(t)
	b.failOver(time.Minute, true, func() {
		for _, p := range b.keepInTouch(4).places {
			p.restart()
		}
		b.places[1].leap(-day)
	}).run(5*time.Second).expectHoldLag(0, 0, "one clock of four is a day behind")
}
