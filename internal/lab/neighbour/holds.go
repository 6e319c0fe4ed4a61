package neighbour

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"holdout/internal/clock"
	"holdout/internal/lab/load"
)

// WatchHolds is an innocent client. Until ctx ends it makes holds of one second, about
// ten a second, and gives the longest time past its deadline at which one was still held.
func WatchHolds(ctx context.Context, g load.Gateway) time.Duration {
	var watchers sync.WaitGroup
	latest := make([]time.Duration, 10)
	for i := range latest {
		watchers.Go(func() {
			clock.Sleep(ctx, time.Duration(i)*time.Second/time.Duration(len(latest)))
			c, err := dial(ctx, g)
			if err != nil {
				return
			}
			defer c.close()
			for ctx.Err() == nil {
				latest[i] = max(latest[i], c.timeHold(ctx))
			}
		})
	}
	watchers.Wait()
	return slices.Max(latest)
}

// timeHold errs on the late side: it counts from before the hold was made, to a read's answer.
func (c *connection) timeHold(ctx context.Context) (late time.Duration) {
	name := fmt.Sprint("watched:", rand.Uint64())
	deadline := time.Now().Add(time.Second)
	_, err := c.do(Script{}.Add("OPEN", name, "1").Add("OPEN", "watcher", "0").Add("HOLD", name, name, "watcher", "1", "EX", "1"))
	for err == nil && clock.Sleep(ctx, max(time.Until(deadline), 20*time.Millisecond)) {
		var held string
		if held, err = c.do(Script{}.Add("BALANCE", name)); held != ":1" {
			break
		}
		late = time.Since(deadline)
	}
	return late
}
