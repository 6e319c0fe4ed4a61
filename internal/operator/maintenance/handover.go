package maintenance

import (
	"context"
	"fmt"

	"holdout/internal/api/logapi"
	"holdout/internal/cluster"
	"holdout/internal/net/adminrpc"
	"holdout/internal/operator/admin"
	"holdout/internal/voting/quorum"
)

// HandOver moves the lead to a site, or if that is "" to the best placed other
// voter, and has it stay there although another site might be faster.
func HandOver(ctx context.Context, client *adminrpc.Client, site string) (newLeader string, err error) {
	var host quorum.Host
	if site != "" {
		if host, err = hostOfSite(client.Cluster, site); err != nil {
			return "", err
		}
	}
	err = keepTrying(ctx, hiccup, func(ctx context.Context) error {
		leader, err := admin.Leader(ctx, client)
		if err != nil || leader.Place() == site {
			return err
		}
		successor, err := logapi.HandOver.Call(ctx, client, leader, host)
		if err != nil {
			return err
		}
		site, host = client.Cluster.VoterAt(successor).Place(), successor
		// A leader takes no writes while it hands over. So if it is found again, it has given up.
		if leader, err = admin.Leader(ctx, client); err == nil && leader.Place() != site {
			err = fmt.Errorf("%s leads, and not %s; `holdout status` says why", leader.Place(), site)
		}
		return err
	})
	if err != nil {
		return "", err
	}
	return site, keepTrying(ctx, hiccup, func(ctx context.Context) error {
		_, err := logapi.KeepLead.Call(ctx, client, cluster.LogAt(site), true)
		return err
	})
}

// FreeLead lets the lead move to wherever writes are fastest again.
func FreeLead(ctx context.Context, client *adminrpc.Client) error {
	return keepTrying(ctx, hiccup, func(ctx context.Context) error { return tellLeader(ctx, client, logapi.KeepLead, false) })
}
