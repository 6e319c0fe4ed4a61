package maintenance

import (
	"context"
	"fmt"

	"holdout/internal/api/logapi"
	"holdout/internal/net/adminrpc"
	"holdout/internal/operator/admin"
)

// ResumeExpiry lets holds expire again, and returns once no failover can take that back.
func ResumeExpiry(ctx context.Context, client *adminrpc.Client) error {
	return keepTrying(ctx, timeout, func(ctx context.Context) error {
		leader, err := admin.Leader(ctx, client)
		if err != nil {
			return err
		}
		resumed, err := logapi.ResumeExpiry.Call(ctx, client, leader, struct{}{})
		if err == nil && !resumed {
			err = fmt.Errorf("%s has the order, but has not confirmed it: see `holdout status`, and run this again", leader.Place())
		}
		return err
	})
}
