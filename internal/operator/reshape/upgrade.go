package reshape

import (
	"context"
	"fmt"

	"holdout/internal/cluster/planner"
	"holdout/internal/format"
	"holdout/internal/net/adminrpc"
	"holdout/internal/operator/admin"
)

// RaiseFormat makes a format the active one. It looks at the processes once more,
// since the operator may have taken a while to agree.
func RaiseFormat(ctx context.Context, client *adminrpc.Client, to format.Version, ignored []string) error {
	if next, err := admin.Collect(ctx, client).Software.Next(ignored); err != nil {
		return fmt.Errorf("nothing was changed: %w", err)
	} else if next != to {
		return fmt.Errorf("nothing was changed: the processes now speak format %d, not %d", next, to)
	}
	_, err := Make(ctx, client, planner.Change{Format: to})
	return err
}
