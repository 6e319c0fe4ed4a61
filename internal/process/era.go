package process

import (
	"context"
	"errors"
	"fmt"
	"holdout/internal/logpos"

	"holdout/internal/cluster"
)

// A server belongs to one era from Open to the end of Run, so nothing in its memory
// (a stream, a WATCH, a route, a promise) can outlive the history that it was about.
// When the layout brings a later era, the process opens its server anew.

// ErrNewEra ends a Run that should be followed by another Open.
var ErrNewEra = errors.New("an operator has forced a recovery")

// ErrOrdered is ErrNewEra at the log that was ordered to found the era. Its next Open has Config.Ordered.
var ErrOrdered = fmt.Errorf("%w, from this log", ErrNewEra)

// UntilNewEra gives a context that ends with ErrNewEra once the layout has another era than this one.
func (c Config) UntilNewEra(ctx context.Context, era uint64) (context.Context, context.CancelFunc) {
	ctx, stop := context.WithCancelCause(ctx)
	go c.Layout.Follow(ctx, func(layout *cluster.Cluster) {
		if layout.Era.Number != era {
			stop(ErrNewEra)
		}
	})
	return ctx, func() { stop(nil) }
}

// CheckEra refuses data of a later era than the layout's, which would otherwise be
// offered to voters that the recovery has shut out.
func (c Config) CheckEra(onDisk logpos.Term) error {
	if era := onDisk.Era(); era > c.Layout.Current().Era.Number {
		return fmt.Errorf("%s holds data of era %d, but its layout is from before that recovery: start it with a new cluster file from `holdout layout`", c.Dir, era)
	}
	return nil
}
