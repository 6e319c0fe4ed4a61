package transport

import (
	"testing"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/lab/simtest"
)

func TestDialsBackOffButNeverStop(t *testing.T) {
	for _, c := range []struct {
		outage  time.Duration
		hanging bool
		want    time.Duration
	}{
		{0, false, 125 * time.Millisecond},
		{time.Second, true, 500 * time.Millisecond},
		{time.Hour, false, 500 * time.Millisecond},
		{time.Hour, true, 2 * time.Second},
	} {
		if got := defaultTiming.redialAfter(c.outage, c.hanging); got != c.want {
			t.Errorf("after %v (hanging: %v) the wait is %v, want %v", c.outage, c.hanging, got, c.want)
		}
	}
}

func TestAPeerThatCallsAfterAnOutageIsDialledAtOnce(t *testing.T) {
	for outage := 3 * time.Second; outage < 4*time.Second; outage += 190 * time.Millisecond {
		t.Run(outage.String(), simtest.Subtest(func(t *testing.T) {
			env := simtest.NewEnv(t)
			c := cluster.Loopback([]string{"ash"}, nil, 1, env.FirstPort)
			log := openWithConfig(t, env.Config(c, "ash/log"), defaultTiming)
			log.Serve(log.keep)
			log.KeepOpen(cluster.RoleStore, Control)
			time.Sleep(outage)

			store := openWithConfig(t, env.Config(c, "ash/store-0"), defaultTiming)
			store.Serve(store.keep)
			started := time.Now()
			awaitDelivery(t, store, log, "report")
			awaitDelivery(t, log, store, "entries")
			if waited := time.Since(started); waited > defaultTiming.redial+20*time.Millisecond {
				t.Errorf("the store was reached after %v", waited)
			}
		}))
	}
}
