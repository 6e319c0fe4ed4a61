package neighbour

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"holdout/internal/clock"
	"holdout/internal/lab/load"
)

// Visits is what a visitor saw.
type Visits struct {
	Worst time.Duration
	At    string // the step that took so long
	Err   error  // the first
}

func (v Visits) String() string {
	if v.Err != nil {
		return fmt.Sprintf("%.2f s (%s), and %v", v.Worst.Seconds(), v.At, v.Err)
	}
	return fmt.Sprintf("%.2f s (%s)", v.Worst.Seconds(), v.At)
}

// Visit is an innocent client on a host of its own. The ordinary load keeps its connections and sends only small
// commands, which seldom wait at a gate. So until ctx ends, this one connects again and again, and needs a little of each.
func Visit(ctx context.Context, g load.Gateway) (v Visits) {
	const ownHost = 60_000
	type step struct {
		name   string
		script Script
	}
	steps := []step{{"a pipeline", repeated(5, "INCR", "visits")}}
	for _, size := range []int{1000, 50_000, 100_000} {
		key := fmt.Sprint("visitor", size)
		steps = append(steps, step{fmt.Sprintf("SET of %d bytes", size), command("SET", key, noise(size))},
			step{fmt.Sprintf("GET of %d bytes", size), command("GET", key)})
	}
	timed := func(name string, do func() error) bool {
		began := time.Now()
		err := do()
		if wait := time.Since(began); wait > v.Worst {
			v.Worst, v.At = wait, name
		}
		if err != nil && !over(ctx) {
			v.Err = cmp.Or(v.Err, fmt.Errorf("%s failed: %w", name, err))
		}
		return err == nil
	}
	for clock.Sleep(ctx, 100*time.Millisecond) {
		var c *connection
		if !timed("connecting", func() (err error) { c, err = dial(ctx, g.From(ownHost)); return err }) {
			continue
		}
		for _, s := range steps {
			if !timed(s.name, func() error { _, err := c.do(s.script); return err }) {
				break
			}
		}
		c.close()
	}
	return v
}

// over allows for a dial, which sees the deadline before the context does.
func over(ctx context.Context) bool {
	deadline, ok := ctx.Deadline()
	return ctx.Err() != nil || ok && !time.Now().Before(deadline)
}
