// Package maintenance carries out an operator's commands about who votes, who leads
// and when copies are compared, from outside the cluster. The servers decide whether
// each step is safe. This package asks, and asks again across changes of leader,
// until the cluster's own status shows the result.
package maintenance

import (
	"context"
	"fmt"
	"time"

	"holdout/internal/clock"
	"holdout/internal/cluster"
	"holdout/internal/net/adminrpc"
	"holdout/internal/operator/admin"
	"holdout/internal/voting"
	"holdout/internal/voting/quorum"
)

const (
	// timeout outlasts a failover and the probation that follows it.
	timeout = 15 * time.Second
	// hiccup is how long a refusal is put down to a passing lag or an election.
	hiccup    = 3 * time.Second
	pollEvery = 50 * time.Millisecond
)

// keepTrying calls try until it succeeds, and otherwise returns its last complaint.
func keepTrying(ctx context.Context, limit time.Duration, try func(context.Context) error) error {
	deadline := time.Now().Add(limit)
	for {
		attempt, cancel := context.WithTimeout(ctx, timeout)
		err := try(attempt)
		cancel()
		if err == nil || time.Now().After(deadline) {
			return err
		}
		if !clock.Sleep(ctx, pollEvery) {
			return ctx.Err()
		}
	}
}

func tellLeader[Request any](ctx context.Context, client *adminrpc.Client, op adminrpc.Operation[Request, struct{}], request Request) error {
	leader, err := admin.Leader(ctx, client)
	if err == nil {
		_, err = op.Call(ctx, client, leader, request)
	}
	return err
}

func leadersView(ctx context.Context, client *adminrpc.Client) (voting.Status, error) {
	leader, status, err := admin.AskLeader(ctx, client)
	if err == nil && !status.Voting.Leading {
		err = fmt.Errorf("%s has just lost the lead", leader.Place())
	}
	return status.Voting, err
}

func hostOfSite(c *cluster.Cluster, name string) (quorum.Host, error) {
	site, ok := c.Site(name)
	if !ok {
		var sites []string
		for _, site := range c.Sites {
			sites = append(sites, site.Name)
		}
		return 0, fmt.Errorf("there is no site %q; the sites are %v", name, sites)
	}
	return site.Host, nil
}

// askAll gives the status of each process that answers.
func askAll[Status any](ctx context.Context, client *adminrpc.Client, processes []cluster.Process) map[cluster.Process]Status {
	return adminrpc.FromAll(processes, func(p cluster.Process) (status Status, err error) {
		err = admin.AskPatiently(ctx, client, p, &status)
		return status, err
	})
}
