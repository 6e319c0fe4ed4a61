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
	// leaderTimeout outlasts an election, so that a command rides out a failover.
	leaderTimeout = 5 * time.Second
	askAgainAfter = 50 * time.Millisecond
)

// Leader finds the log that leads, as a quorum has just confirmed. It may lose the lead at any
// moment, so the operation that it is then given must check for itself. A leader in a format below format.Oldest is refused.
func Leader(ctx context.Context, client *adminrpc.Client) (cluster.Process, error) {
	timeout, cancel := context.WithTimeout(ctx, leaderTimeout)
	defer cancel()
	// Each log is asked again at its own pace, so one that hangs delays no other.
	logs := client.Cluster.Logs()
	claims := make(chan claim, len(logs))
	for _, log := range logs {
		go func() {
			for {
				if c, leads := claimOf(timeout, client, log); leads {
					claims <- c
					return
				}
				if !clock.Sleep(timeout, askAgainAfter) {
					return
				}
			}
		}()
	}
	select {
	case c := <-claims:
		return c.log, c.running.check(c.log)
	case <-timeout.Done():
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

// A claim is a log's word that it leads.
type claim struct {
	log     cluster.Process
	running Running
}

func claimOf(ctx context.Context, client *adminrpc.Client, log cluster.Process) (c claim, leads bool) {
	var status struct {
		logapi.Status
		Running Running `json:"running"`
	}
	err := AskPatiently(ctx, client, log, &status)
	return claim{log, status.Running}, err == nil && status.Voting.Leading && status.Voting.Refusal == ""
}
