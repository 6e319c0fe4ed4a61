package machine

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"holdout/internal/clock"
)

func TestWhatCountsAsStarvation(t *testing.T) {
	const ms = time.Millisecond
	never := func(time.Duration) time.Duration { return 0 }
	quota := func(running, period time.Duration) func(time.Duration) time.Duration {
		return func(at time.Duration) time.Duration {
			if at%period < running {
				return 0
			}
			return period - at%period
		}
	}
	for name, c := range map[string]struct {
		heldFor       func(at time.Duration) time.Duration // a timer that is due then
		cores, stolen float64                              // that the machine wants, and that it does not get
		least, most   uint8
	}{
		"a sound machine":                 {never, 4, 0, 0, 0},
		"busy goroutines":                 {func(time.Duration) time.Duration { return ownDelay }, 4, 0, 0, 0},
		"a quota of a tenth":              {quota(10*ms, 100*ms), 4, 0, 55, 90},
		"a quota of nine tenths":          {quota(90*ms, 100*ms), 4, 0, 0, 0},
		"one long pause":                  {quota(2*time.Second, 4*time.Second), 4, 0, 0, 0},
		"a host that takes three of four": {never, 4, 3, 74, 75},
		"the same on an idle machine":     {never, 0.04, 0.03, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var s Starvation
				began := time.Now()
				go s.run(t.Context(), func(ctx context.Context, d time.Duration) bool {
					return clock.Sleep(ctx, d+c.heldFor(time.Since(began)+d))
				}, func() cpuTimes {
					passed := float64(time.Since(began))
					return cpuTimes{time.Duration(c.cores * passed), time.Duration(c.stolen * passed)}
				})
				for time.Sleep(time.Second); time.Since(began) < 5*time.Second; time.Sleep(100 * ms) {
					if got := s.Stolen(); got > s.Percent() || c.stolen == 0 && got != 0 || c.stolen != 0 && got < c.least {
						t.Fatalf("after %v, %d%% of its time counts as stolen", time.Since(began), got)
					}
					if got := s.Percent(); got < c.least || got > c.most {
						t.Fatalf("after %v it is %d%%, and not from %d to %d", time.Since(began), got, c.least, c.most)
					}
				}
			})
		})
	}
}
