package bandwidth

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"holdout/internal/voting"
	"holdout/internal/voting/linkstat"
)

// A follower sends no entries, so a new leader's connections may begin with small windows. As in TCP's slow start, this
// one carries ten segments in its first round trip, and more in each of the next, until it reaches the link's real capacity.
// No limit may show meanwhile for so long that a leader would act on it.
func TestASlowStartIsNotTakenForAThinLink(t *testing.T) {
	for _, windowGrowth := range []float64{2, 1.5, 1.25} {
		if err := slowStart(t, windowGrowth); err != nil {
			t.Error(err)
		}
	}
}

// The meter does show limits here. A site tells the others of one only if it is steady and under the minimum.
func TestAWindowThatOpensVerySlowlyIsNotTakenForAThinLink(t *testing.T) {
	const capacity, firstWindow, patience = 125_000_000, 10 * 1460, 700 * time.Millisecond
	thinBelow := voting.DefaultTiming().ThinBelow()
	for roundTrip, growths := range map[time.Duration][]float64{
		70 * time.Millisecond:  {2, 1.5, 1.25, 1.1, 1.05, 1.02},
		130 * time.Millisecond: {2, 1.5, 1.25, 1.1, 1.05},
		200 * time.Millisecond: {2, 1.5, 1.25, 1.1, 1.05},
		300 * time.Millisecond: {2, 1.5, 1.25, 1.1, 1.05},
	} {
		for _, growth := range growths {
			for _, log := range []int{2_000_000, 34_000_000} {
				b := newBench(t, 0)
				b.need, b.delay = min(log, voting.DefaultMinLinkRate), roundTrip/2
				b.run(2 * trialEvery)
				b.offered = log
				var limit linkstat.Limit
				var toldFor time.Duration
				now, rate := time.Duration(0), firstWindow/roundTrip.Seconds()
				for openFor := now; openFor < 2*lapse; now, rate = now+roundTrip, rate*growth {
					if b.capacity = int(min(rate, capacity)); b.capacity == capacity {
						openFor += roundTrip
					}
					b.run(roundTrip)
					if limit.Note(b.out, now); b.out != 0 && b.out < thinBelow && limit.Steady(false, roundTrip, now) {
						toldFor += roundTrip
					}
				}
				if toldFor >= patience {
					t.Errorf("with a round trip of %v, a growth of %v and a log of %s, the link counts as thin for %v", roundTrip, growth, Text(uint64(log)), toldFor)
				}
			}
		}
	}
}

// slowStart says how the meter was misled, if it was.
func slowStart(t *testing.T, windowGrowth float64) error {
	const (
		burstLog    = 34_000_000 // bytes a second, at 300,000 writes
		capacity    = 125_000_000
		firstWindow = 10 * 1460
		roundTrip   = 70 * time.Millisecond
		patience    = 700 * time.Millisecond // of a leader, before an urgent handover
	)
	b := newBench(t, 0)
	b.need, b.delay = burstLog, roundTrip/2
	if b.run(2 * trialEvery); b.limited || !b.proven {
		t.Fatal("the idle link does not look sound")
	}
	b.offered = burstLog
	var failedFor, staleFor time.Duration
	for rate := firstWindow / roundTrip.Seconds(); rate < capacity; rate *= windowGrowth {
		b.capacity = int(rate)
		if b.run(roundTrip); b.out != 0 && b.out < burstLog/2 {
			failedFor += roundTrip
		}
	}
	b.capacity = capacity
	var stale uint64
	for range 2 * lapse / Every {
		if b.run(Every); b.out != 0 && b.out < capacity*3/4 {
			staleFor, stale = staleFor+Every, b.out
		}
	}
	if b.out != 0 {
		t.Errorf("a limit of %s was never lifted", Text(b.out))
	}
	if failedFor+staleFor >= patience {
		return fmt.Errorf("with a growth of %v, a link of %s read under half of the log for %v, and once its window was open it still read %s for %v",
			windowGrowth, Text(capacity), failedFor, Text(stale), staleFor)
	}
	return nil
}

// Or else the lowest reading of a slow start would stand for seconds.
func TestAKnownLimitFollowsARisingRate(t *testing.T) {
	b := newBench(t, load)
	b.capacity = load / 10
	b.run(2 * time.Second)
	b.expectLimit("while it is thin")
	// The reading is the mean over 0.8 s, and its report takes between one and two ticks to show.
	const span = 8
	rates := slices.Repeat([]int{b.capacity}, span+1)
	mean := func(ticksAgo int) (sum uint64) {
		for _, rate := range rates[len(rates)-span-ticksAgo:][:span] {
			sum += uint64(rate)
		}
		return sum / span
	}
	for tick := range 17 {
		if tick < 7 {
			b.capacity += b.capacity / 2
		}
		rates = append(rates, b.capacity)
		if b.run(Every); b.out < mean(2)*99/100 || b.out > mean(1) {
			t.Errorf("at tick %d, a link of %s reads %s, want %s to %s", tick, Text(uint64(b.capacity)), Text(b.out), Text(mean(2)), Text(mean(1)))
		}
	}
}
