package admin

import (
	"context"
	"fmt"
	"time"

	"holdout/internal/api/logapi"
	"holdout/internal/clock"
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
	// Each log is asked again at its own pace, so one that hangs delays no other.
	logs := client.Cluster.Logs()
	claims := make(chan cluster.Process, len(logs))
	for _, log := range logs {
		go func() {
			for !claimsLead(patience, client, log) {
				if !clock.Sleep(patience, askAgainAfter) {
					return
				}
			}
			claims <- log
		}()
	}
	select {
	case leader := <-claims:
		return leader, nil
	case <-patience.Done():
	}
	if ctx.Err() != nil {
		return "", ctx.Err()
	}
	return "", fmt.Errorf("this needs a leader, and %s", Collect(ctx, client).whyNoLeader())
}

func (s Status) whyNoLeader() string {
	if s.Sites[s.Leader].logHidden {
		return s.Leader + ", which leads, does not answer this machine"
	}
	return "the cluster is " + s.Headline()
}

// AskLeader finds the leader, and gives the status that it has a moment later.
func AskLeader(ctx context.Context, client *adminrpc.Client) (leader cluster.Process, status logapi.Status, err error) {
	if leader, err = Leader(ctx, client); err == nil {
		err = AskPatiently(ctx, client, leader, &status)
	}
	return leader, status, err
}

func claimsLead(ctx context.Context, client *adminrpc.Client, log cluster.Process) bool {
	var status logapi.Status
	return AskPatiently(ctx, client, log, &status) == nil && status.Voting.Leading && status.Voting.Refusal == ""
}
