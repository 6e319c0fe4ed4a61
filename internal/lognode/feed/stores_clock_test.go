package feed

import (
	"testing"
	"testing/synctest"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/wire"
)

type racingClock struct {
	began time.Time
	rate  time.Duration
}

func (c racingClock) Monotonic() time.Duration { return c.rate * time.Since(c.began) }

func (c racingClock) Wall() time.Time { return c.began.Add(c.Monotonic()) }

// Downtime outlasts the fault, and at rebuild_after a store's partitions are taken from it.
func TestALogWhoseClockRacesCountsDowntimeOnlyForDeadStores(t *testing.T) {
	for _, rate := range []time.Duration{1, 10, 100, 1000} {
		synctest.Test(t, func(t *testing.T) {
			const length, step, dead = 10 * time.Second, 5 * time.Millisecond, cluster.Process("chi/store-3")
			c := cluster.Loopback([]string{"ash", "chi"}, []string{"nyc"}, 4, 20000)
			s := NewStores(cluster.NewLive(c), "ash", racingClock{time.Now(), rate})
			for n := range int(length / step) {
				time.Sleep(step)
				for i, name := range append(c.Stores("ash"), c.Stores("chi")...) {
					if n%10 == i && name != dead {
						s.Observe(name, wire.Report{Serving: true, Serves: c.PartitionsOf(name)})
					}
				}
				s.Refresh(0, 0, 0)
			}
			for name, downtime := range s.Downtime() {
				if name != dead && downtime > 200*time.Millisecond || downtime > 2*length+time.Second {
					t.Errorf("at rate %d, %s has been down for %v in %v", rate, name, downtime, length)
				}
			}
			if downtime := s.Downtime()[dead]; downtime < length-time.Second || s.routes.Load().Uncovered.Len() > 0 {
				t.Errorf("at rate %d, the dead store has been down for %v, and %d partitions have no copy", rate, downtime, s.routes.Load().Uncovered.Len())
			}
		})
	}
}
