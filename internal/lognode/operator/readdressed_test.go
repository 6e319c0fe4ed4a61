package operator

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/cluster/planner"
)

func TestAProcessCountsAsJustMovedUntilItsStopWouldBeNoticed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const moved = cluster.Process("chi/store-0")
		live := cluster.NewLive(cluster.Loopback([]string{"ash", "chi"}, []string{"nyc"}, 1, 7000))
		var r readdressed
		if got := r.lately(live); len(got) > 0 {
			t.Fatalf("in the first layout, %v have moved", got)
		}
		next, _, err := planner.Change{Readdress: moved, Addresses: []string{"127.0.0.2:1", "127.0.0.2:2"}}.Apply(live.Current())
		if err == nil {
			err = live.Adopt(next)
		}
		if err != nil {
			t.Fatal(err)
		}
		for _, wait := range []time.Duration{0, stopNoticedWithin - 1} {
			time.Sleep(wait)
			if got := r.lately(live); !slices.Equal(got, []cluster.Process{moved}) {
				t.Errorf("after %v, %v have just moved", wait, got)
			}
		}
		time.Sleep(time.Nanosecond)
		if got := r.lately(live); len(got) > 0 {
			t.Errorf("%v still count as just moved", got)
		}
	})
}
