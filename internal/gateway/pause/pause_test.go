package pause

import (
	"testing"
	"time"

	"holdout/internal/engine"
)

func TestTheLogsTimeShowsEachFreezeOnce(t *testing.T) {
	const began, hour = engine.Time(1 << 60), engine.Time(time.Hour)
	d := Detector{WakingTicks: wakingTicks, Limit: time.Minute, logsTime: began}
	for i, step := range []struct {
		logs engine.Time
		own  time.Duration
		want uint32
	}{
		{began + hour, 0, 1}, // before its first stream
		{began + hour, 0, 1}, // another shard's
		{began, 0, 1},        // an answer that was held up
		{began + 2*hour, time.Hour, 1},
		{began + 3*hour, time.Hour, 2},
	} {
		if d.Compare(step.logs, step.own, false); d.pauses != step.want {
			t.Errorf("%d freezes after step %d, want %d", d.pauses, i, step.want)
		}
	}
}

func TestAGapInTheLeadersTimeIsOneFreeze(t *testing.T) {
	const began, minute = engine.Time(1 << 60), engine.Time(time.Minute)
	d := Detector{WakingTicks: wakingTicks, Limit: 2 * time.Minute, shut: true, dated: make(chan struct{})}
	for i, step := range []struct {
		note func(engine.Time, time.Duration)
		logs engine.Time
		own  time.Duration
		want uint32
	}{
		{d.Hear, began, 0, 0},
		{d.Hear, began + 3*minute, 3 * time.Minute, 0}, // a shorter outage
		{d.Hear, began + 4*minute, 3 * time.Minute, 0}, // a clock that stands, in a gateway that runs
		{d.Hear, began, 3 * time.Minute, 0},            // a deposed leader
		{d.Hear, began + 8*minute, 7 * time.Minute, 1}, // as well a fast clock, and then a pause
		{d.Hear, began + 20*minute, 7 * time.Minute, 2},
		{func(logs engine.Time, own time.Duration) { d.Compare(logs, own, true) }, began + 21*minute, 7 * time.Minute, 2},
	} {
		if step.note(step.logs, step.own); d.pauses != step.want {
			t.Errorf("%d freezes after step %d, want %d", d.pauses, i, step.want)
		}
	}
}

// Its time of day was ahead by as much as it then missed, before it had heard any leader. All that it sees is as in a healthy start.
func TestAGatewayThatStartsAheadAndIsFrozenAtOnce(t *testing.T) {
	const began, retention = engine.Time(1 << 60), time.Hour
	d := Detector{WakingTicks: wakingTicks, Limit: retention / 2, logsTime: began + engine.Time(retention)}
	d.Hear(began+engine.Time(retention), 0)
	d.Compare(began+engine.Time(retention), 0, false)
	if d.pauses == 0 {
		t.Error("the freeze went unnoticed")
	}
}

func TestOnlyAKeptTimeCloseToTheFirstHeardSparesTheRefusal(t *testing.T) {
	const first, limit = engine.Time(1 << 60), time.Hour
	for age, want := range map[time.Duration]uint32{0: 0, limit: 0, limit + 1: 1, -time.Second: 0, -2 * limit: 1} {
		d := Detector{WakingTicks: wakingTicks, Limit: limit, logsTime: first, Kept: first - engine.Time(age)}
		if d.Hear(first, 0); d.pauses != want {
			t.Errorf("%d freezes with a kept time that is %v old, want %d", d.pauses, age, want)
		}
	}
}

func TestWakingFromAStartLastsOnlyWhileInputIsFound(t *testing.T) {
	for finding, want := range map[int]int{0: quietTicks, 30: 29 + quietTicks, 1000: wakingTicks} {
		d, ticks := Detector{WakingTicks: wakingTicks, Limit: time.Hour}, 0
		for d.Hear(1, 0); d.Refusing(); ticks++ {
			if ticks < finding {
				d.Found()
			}
			d.Tick(0)
		}
		if ticks != want {
			t.Errorf("with input found for %d ticks, it refused for %d, want %d", finding, ticks, want)
		}
	}
}
