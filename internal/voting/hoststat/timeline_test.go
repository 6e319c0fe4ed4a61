package hoststat

import (
	"testing"
	"time"

	"holdout/internal/logpos"
)

func TestLagOutlivesTheTimelinesMemory(t *testing.T) {
	var line Timeline
	for i := range 100 {
		line.Add(logpos.Index(i+1), 10, time.Duration(i)*time.Second)
	}
	now := 100 * time.Second
	line.Forget(now - 10*time.Second)
	for at, want := range map[logpos.Index]time.Duration{100: 0, 99: time.Second, 95: 5 * time.Second, 3: 11 * time.Second} {
		if got := line.Age(at, now); got != want {
			t.Errorf("age at %d is %v, want %v", at, got, want)
		}
	}
	if got := line.Total() - line.BytesUpTo(95); got != 50 {
		t.Errorf("backlog at 95 is %d bytes, want 50", got)
	}
}

func TestPaceJudgesTheTimeToDrain(t *testing.T) {
	var p Pace
	p.Restart(0, 0)
	if !p.Drains(100, 600, time.Second, 5*time.Second) || p.Drains(100, 601, time.Second, 5*time.Second) {
		t.Error("100 bytes a second should drain 500 bytes in 5 s, and no more")
	}
	p.Observe(100, time.Second)
	p.Observe(100, 2*time.Second)
	if p.Drains(100, 101, 2*time.Second, 5*time.Second) {
		t.Error("a follower that has stopped is still credited with its old pace")
	}
}

func TestBackoffDoublesCapsAndForgives(t *testing.T) {
	const base = 5 * time.Second
	var d Backoff
	now := time.Duration(0)
	for _, want := range []time.Duration{base, 2 * base, 4 * base, 6 * base, 6 * base} {
		now += 10 * time.Second
		if d.Strike(now, base); d.Wait(now, base, LongestWait) != want {
			t.Fatalf("wait is %v, want %v", d.Wait(now, base, LongestWait), want)
		}
	}
	now += forgivenAfter*base + 1
	if d.Strike(now, base); d.Wait(now, base, LongestWait) != base {
		t.Fatal("old strikes were not forgiven")
	}
}
