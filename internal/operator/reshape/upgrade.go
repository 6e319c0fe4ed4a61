package reshape

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"holdout/internal/clock"
	"holdout/internal/cluster"
	"holdout/internal/cluster/planner"
	"holdout/internal/format"
	"holdout/internal/net/adminrpc"
	"holdout/internal/operator/admin"
)

// RaiseFormat makes a format the active one. It looks at the processes once more,
// since the operator may have taken a while to agree, and takes their list from the leader.
func RaiseFormat(ctx context.Context, client *adminrpc.Client, to format.Version, ignored []string) error {
	leader, err := admin.Leader(ctx, client)
	if err == nil {
		client, err = WithLayoutOf(ctx, client, leader)
	}
	if err != nil {
		return fmt.Errorf("nothing was changed: %w", err)
	}
	software := admin.CollectPatiently(ctx, client).Software
	if next, err := software.Next(ignored); err != nil {
		return fmt.Errorf("nothing was changed: %w", err)
	} else if next != to {
		return fmt.Errorf("nothing was changed: the processes now speak format %d, not %d", next, to)
	}
	raise := planner.Change{Format: to, Checked: client.Cluster.Processes()}
	if _, err := Make(ctx, client, raise); err != nil {
		return err
	}
	gateways := slices.DeleteFunc(slices.Collect(maps.Keys(software.Processes)), func(p cluster.Process) bool { return p.Role() != cluster.RoleGateway })
	awaitFormat(ctx, client, gateways, to)
	return nil
}

// gatewayTimeout is far more than a gateway needs to hear of a raise, unless it is cut off and so serves nothing.
const gatewayTimeout = 3 * time.Second

// awaitFormat waits until gateways have heard of a format, since they refuse its commands until then.
func awaitFormat(ctx context.Context, client *adminrpc.Client, gateways []cluster.Process, v format.Version) {
	ctx, cancel := context.WithTimeout(ctx, gatewayTimeout)
	defer cancel()
	knows := func(gateway cluster.Process) bool {
		var status struct{ Running admin.Running }
		return client.Get(ctx, gateway, "/status", &status) == nil && status.Running.Format >= v
	}
	for _, gateway := range gateways {
		for !knows(gateway) && clock.Sleep(ctx, askEvery) {
		}
	}
}
