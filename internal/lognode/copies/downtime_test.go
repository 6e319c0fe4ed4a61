package copies

import (
	"testing"
	"time"

	"holdout/internal/voting"
)

func TestDowntimeCountsOnlyWhileTheRestOfTheSiteServes(t *testing.T) {
	table, now := newTable(), voting.Time(0)
	stalled := holding(table, "ash/store-0", at(1))
	stalled.Serving = false
	for _, stage := range []struct {
		name  string
		heard reports
		lasts time.Duration
		step  time.Duration
		want  time.Duration
	}{
		{"the whole site is down", nil, time.Hour, time.Second, 0},
		{"its neighbour is back first", reports{"ash/store-1": at(1)}, time.Minute, time.Second, time.Minute},
		{"this log is paused", reports{"ash/store-1": at(1)}, time.Hour, time.Hour, time.Minute + time.Second},
		{"it runs for a moment", reports{"ash/store-0": at(1), "ash/store-1": at(1)}, time.Second, time.Second, time.Minute},
		{"its disk hangs", reports{"ash/store-0": stalled, "ash/store-1": at(1)}, time.Hour, time.Second, 10 * time.Minute},
		{"it is rebuilt", reports{"ash/store-0": copying(1), "ash/store-1": at(1)}, time.Hour, time.Second, 0},
	} {
		for end := now + stage.lasts; now < end; table.Tick(now) {
			now += stage.step
			for name, r := range stage.heard {
				table.Observe(now, name, holding(table, name, r))
			}
		}
		if got := table.Downtime()["ash/store-0"]; got != stage.want {
			t.Fatalf("%s: its downtime is %v, want %v", stage.name, got, stage.want)
		}
	}
}
