package voting

import (
	"testing"
	"time"

	"holdout/internal/logpos"
)

func TestLagOutlivesTheTimelinesMemory(t *testing.T) {
	var line timeline
	for i := range 100 {
		line.add(logpos.Index(i+1), 10, time.Duration(i)*time.Second)
	}
	now := 100 * time.Second
	line.forget(now - 10*time.Second)
	for at, want := range map[logpos.Index]time.Duration{100: 0, 99: time.Second, 95: 5 * time.Second, 3: 11 * time.Second} {
		if got := line.age(at, now); got != want {
			t.Errorf("age at %d is %v, want %v", at, got, want)
		}
	}
	if got := line.total() - line.bytesUpTo(95); got != 50 {
		t.Errorf("backlog at 95 is %d bytes, want 50", got)
	}
}

func TestPaceJudgesTheTimeToDrain(t *testing.T) {
	var p pace
	p.restart(0, 0)
	if !p.drains(100, 600, time.Second, 5*time.Second) || p.drains(100, 601, time.Second, 5*time.Second) {
		t.Error("100 bytes a second should drain 500 bytes in 5 s, and no more")
	}
	p.observe(100, time.Second)
	p.observe(100, 2*time.Second)
	if p.drains(100, 101, 2*time.Second, 5*time.Second) {
		t.Error("a follower that has stopped is still credited with its old pace")
	}
}

func TestBackoffDoublesCapsAndForgives(t *testing.T) {
	const base = 5 * time.Second
	var d backoff
	now := time.Duration(0)
	for _, want := range []time.Duration{base, 2 * base, 4 * base, 6 * base, 6 * base} {
		now += 10 * time.Second
		if d.strike(now, base); d.wait(now, base, longestWait) != want {
			t.Fatalf("wait is %v, want %v", d.wait(now, base, longestWait), want)
		}
	}
	now += forgivenAfter*base + 1
	if d.strike(now, base); d.wait(now, base, longestWait) != base {
		t.Fatal("old strikes were not forgiven")
	}
}
