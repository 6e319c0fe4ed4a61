package admin

import (
	"context"
	"fmt"
	"time"

	"holdout/internal/api/logapi"
	"holdout/internal/cluster"
	"holdout/internal/net/adminrpc"
)

const (
	// leaderPatience outlasts an election, so that a command rides out a failover.
	leaderPatience = 5 * time.Second
	askAgainAfter  = 50 * time.Millisecond
)

// Leader finds the log that leads, as a quorum has just confirmed. It may lose the lead at any
// moment, so the operation that it is then given must check for itself.
func Leader(ctx context.Context, client *adminrpc.Client) (cluster.Process, error) {
	patience, cancel := context.WithTimeout(ctx, leaderPatience)
	defer cancel()
	for {
		if leader := firstToClaimLead(patience, client); leader != "" {
			return leader, nil
		}
		select {
		case <-time.After(askAgainAfter):
		case <-patience.Done():
			if ctx.Err() != nil {
				return "", ctx.Err()
			}
			return "", fmt.Errorf("this needs a leader, and the cluster is %s", Collect(ctx, client).Headline())
		}
	}
}

// AskLeader finds the leader, and gives the status that it has a moment later.
func AskLeader(ctx context.Context, client *adminrpc.Client) (leader cluster.Process, status logapi.Status, err error) {
	if leader, err = Leader(ctx, client); err == nil {
		err = Ask(ctx, client, leader, &status)
	}
	return leader, status, err
}

// firstToClaimLead does not wait for logs that hang, once the leader has answered.
func firstToClaimLead(ctx context.Context, client *adminrpc.Client) cluster.Process {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	logs := client.Cluster.Logs()
	claims := make(chan cluster.Process, len(logs))
	for _, log := range logs {
		go func() {
			var status logapi.Status
			if Ask(ctx, client, log, &status) == nil && status.Voting.Leading && status.Voting.Refusal == "" {
				claims <- log
			} else {
				claims <- ""
			}
		}()
	}
	for range logs {
		if leader := <-claims; leader != "" {
			return leader
		}
	}
	return ""
}
