package neighbour

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"holdout/internal/clock"
	"holdout/internal/lab/load"
)

// Pay is an innocent client. Until ctx ends it makes one payment after another, and gives the time that the slowest took.
// A payment that is refused is sent again, and its time runs on. The last one is waited for, so that a stall is not cut short.
func Pay(ctx context.Context, g load.Gateway) (slowest time.Duration, err error) {
	const pause, patience = 5 * time.Millisecond, time.Minute
	c, err := dial(context.WithoutCancel(ctx), g)
	if err != nil {
		return 0, err
	}
	defer c.close()
	if _, err := c.do(command("OPEN", "payer", "0", "UNLIMITED").Add("OPEN", "payee", "0")); err != nil {
		return 0, err
	}
	for clock.Sleep(ctx, pause) {
		began, pay := time.Now(), command("TRANSFER", fmt.Sprint("paid:", rand.Uint64()), "payer", "payee", "1")
		c.SetDeadline(began.Add(patience))
		for {
			line, err := c.do(pay)
			if err == nil {
				break
			} else if !strings.HasPrefix(line, "-UNAVAILABLE") && !strings.HasPrefix(line, "-UNKNOWN") {
				return time.Since(began), fmt.Errorf("a payment: %w", err)
			}
			time.Sleep(pause)
		}
		slowest = max(slowest, time.Since(began))
	}
	return slowest, nil
}
