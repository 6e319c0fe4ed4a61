package admission

import (
	"testing"
	"time"
)

// beside runs a flood that yields, with a delay of other commands that is not its doing.
func (l *link) beside(length, delay time.Duration, flood *source) {
	flood.yieldsTo = &delay
	l.run(length, flood)
}

func TestAWindowThatYieldsKeepsAShortQueueAndStillFillsTheCluster(t *testing.T) {
	l, flood := &link{capacity: 200, floor: 40 * time.Millisecond}, newSource(Large, 1000)
	if l.beside(20*time.Second, 0, flood); l.worst > l.floor+3*Large.Target {
		t.Errorf("a command took %v", l.worst)
	}
	if l.beside(time.Second, 0, flood); flood.answered < 950*l.capacity {
		t.Errorf("%d a second are answered", flood.answered)
	}
}

func TestAWindowThatYieldsShrinksForOthersDelayButNotToNothing(t *testing.T) {
	l, flood := &link{capacity: 200, floor: 40 * time.Millisecond}, newSource(Large, 1000)
	l.beside(20*time.Second, 0, flood)
	if l.beside(2*time.Second, 2*Large.Target, flood); flood.Limit() != Large.Least {
		t.Errorf("the window is %d", flood.Limit())
	}
	if pace := flood.Pace(10 * Large.Least); pace != 10*(l.floor+Large.Target/2) {
		t.Errorf("ten windows are to take %v", pace)
	}
}

// One shard is enough, at the round trip of the furthest entry point. A posting costs 64 bytes, and readers must be able to catch up.
func TestTheFeedCanBeFollowedAtThePeakHoweverOthersAreDelayed(t *testing.T) {
	const peakBytes = 150_000 * 64 * 3 / 2
	l, fetches := &link{capacity: 10_000, floor: 68 * time.Millisecond}, newSource(Feed, 1000)
	l.beside(5*time.Second, time.Second, fetches)
	if l.beside(10*time.Second, time.Second, fetches); fetches.answered*commandBytes < 10*peakBytes {
		t.Errorf("%d bytes a second are fetched", fetches.answered*commandBytes/10)
	}
}
