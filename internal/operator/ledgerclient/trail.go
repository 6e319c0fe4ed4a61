package ledgerclient

import (
	"context"
	"errors"

	"github.com/redis/go-redis/v9"

	"holdout/internal/trail"
	"holdout/internal/trail/action"
)

// BeginAction returns once a gateway has the context's action in its trail, if there is one. The outcome follows by itself.
// It does nothing for a cluster that keeps no trail yet.
func (c *Client) BeginAction(ctx context.Context) error {
	a := action.Of(ctx)
	report, ok := a.Report()
	if !ok {
		return nil
	}
	if err := c.report(ctx, report); redis.HasErrorPrefix(err, "the trail needs format 10") || redis.HasErrorPrefix(err, "unknown subcommand") {
		return nil
	} else if err != nil {
		return err
	}
	a.Acts("gateways", c.teller())
	return nil
}

func (c *Client) report(ctx context.Context, report trail.Report) error {
	_, err := c.ask(ctx, []any{"CLIENT", "REPORT", report.String()})
	return err
}

// teller gives each report a connection of its own, since reports come from another goroutine, and the last after c is closed.
func (c *Client) teller() action.Tell {
	last := c.Clone()
	last.FindGateways = nil
	last.Close()
	return func(ctx context.Context, report trail.Report) error {
		last = last.Clone()
		defer last.Close()
		err := last.report(ctx, report)
		if errors.Is(err, context.DeadlineExceeded) { // that gateway may hang
			last.current = (last.current + 1) % len(last.gateways)
		}
		return err
	}
}
