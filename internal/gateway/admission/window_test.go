package admission

import (
	"testing"
	"time"
)

const tickEvery = 10 * time.Millisecond

func TestAnOutageDoesNotShrinkTheWindow(t *testing.T) {
	const floor, perTick = 60 * time.Millisecond, 500 // 50,000 a second
	w, now := Window{target: ReadDelayTarget}, time.Duration(0)
	run := func(length time.Duration, answered, underWay int) {
		for end := now + length; now < end; now += tickEvery {
			if answered > 0 {
				w.Observe(answered, floor, now)
			}
			w.Tick(underWay, 128, false, now)
		}
	}
	for _, steady := range []time.Duration{3000, 3060, 3120, 3180} { // the outage begins anywhere in a period
		run(steady*time.Millisecond, perTick, 6*perTick)
		before := w.Limit()
		run(time.Second, 0, before)
		if after := w.Limit(); after < before {
			t.Errorf("the backlog of an outage meets a window of %d, where it was %d before", after, before)
		}
	}
	if run(3*time.Second, 0, 0); w.Limit() != leastCeiling {
		t.Errorf("an idle path keeps a window of %d", w.Limit())
	}
}

func TestTheWindowOpensAgainWhenTheWayHasOnlyBecomeLonger(t *testing.T) {
	const wanted, least = 5000, 128
	w, now := Window{target: ReadDelayTarget}, time.Duration(0)
	for _, latency := range []time.Duration{20 * time.Millisecond, 200 * time.Millisecond} {
		for end := now + 10*time.Second; now < end; now += tickEvery {
			underWay := min(wanted, w.Limit())
			w.Observe(underWay*int(tickEvery)/int(latency), latency, now)
			w.Tick(underWay, least, false, now)
		}
		if w.Limit() < wanted {
			t.Errorf("with a latency of %v whatever the load, the window is %d", latency, w.Limit())
		}
	}
}

func TestReadsMakeWayForWritesInAQueueThatTheyShare(t *testing.T) {
	const perSecond, floor, least, writesWanted = 100_000, 20 * time.Millisecond, 128, 80_000
	reads, writes := Window{target: ReadDelayTarget, floor: floor}, Window{target: WriteDelayTarget, floor: floor}
	latency, writeRate := floor, 0.0
	for now := time.Duration(0); now < 20*time.Second; now += tickEvery {
		reading, writing := reads.Limit(), min(int(writesWanted*latency.Seconds()), writes.Limit())
		latency += (max(floor, time.Duration(reading+writing)*time.Second/perSecond) - latency) / 4
		for w, underWay := range map[*Window]int{&reads: reading, &writes: writing} {
			w.Observe(underWay*int(tickEvery)/int(latency), latency, now)
			w.Tick(underWay, least, w == &writes, now)
		}
		writeRate = float64(writing) / latency.Seconds()
	}
	if writeRate < 0.99*writesWanted || latency > floor+WriteDelayTarget {
		t.Errorf("beside a flood of reads, %.0f writes a second get through, in %v", writeRate, latency)
	}
}
