package maintenance

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"holdout/internal/api/gatewayapi"
	"holdout/internal/api/logapi"
	"holdout/internal/cluster"
	"holdout/internal/net/adminrpc"
)

// This file keeps a forced recovery away from a cluster that has a leader.
//
// Invariant: every log and gateway that a recovery counts as running has said itself that it knows of no leader,
// both in the survey and after the operator has agreed. Its silence never stands for that.
//
// The old voters can elect a leader after an interrupted recovery has fenced the gateways. If that leader says itself that it takes no
// write, for this reason or for want of a quorum, the command may suspend the voters. It gives no order until it is run again without a leader.

// leadReports is what logs and gateways say of the lead.
type leadReports struct {
	logs     map[cluster.Process]logapi.Status
	gateways map[cluster.Process]gatewayapi.Status
}

func askWhoLeads(ctx context.Context, client *adminrpc.Client) leadReports {
	logs := make(chan map[cluster.Process]logapi.Status, 1)
	go func() { logs <- askAll[logapi.Status](ctx, client, client.Cluster.Logs()) }()
	gateways := askAll[gatewayapi.Status](ctx, client, client.Cluster.AllGateways())
	return leadReports{<-logs, gateways}
}

// refuseIfLed takes the word of followers and gateways too: a leader may be out of the operator's reach, and not of theirs.
func (said leadReports) refuseIfLed() error {
	if said.fencedLeader() != "" {
		return nil
	}
	var leader, hint string
	for _, status := range said.gateways {
		leader = cmp.Or(leader, status.Leader)
	}
	for _, status := range said.logs {
		if leader = cmp.Or(leader, status.Leader); status.Voting.Leading {
			leader = status.Site
		}
		if status.Voting.Leading && !status.Writable && len(status.Voters) == 1 {
			hint = ". If it refuses writes for good, because its log does not reach back to a store, stop the witnesses, restart that log, and run this again"
		} else if status.Writable && said.gatewaysShun(status) {
			hint = ". It has a quorum, but an unfinished recovery has fenced gateways: give that up with --abandon, or else restart every log and run this again"
		} else if status.Suspended {
			hint = cmp.Or(hint, ". An unfinished recovery still keeps some hosts out of the voting: give that up with --abandon")
		}
	}
	if leader != "" {
		return fmt.Errorf("%s leads, so there is nothing to recover from, and nothing was changed; see `holdout status`%s", leader, hint)
	}
	return nil
}

// fencedLeader returns the log that leads, if an earlier recovery keeps it from writing and nobody knows of another leader.
func (said leadReports) fencedLeader() (fenced cluster.Process) {
	var named []string
	for _, status := range said.gateways {
		named = append(named, status.Leader)
	}
	for log, status := range said.logs {
		if named = append(named, status.Leader); status.Voting.Leading {
			named = append(named, status.Site)
		}
		// Only a log that has restarted heeds a gateway's fence. One that has not sees just that those who do confirm nothing.
		shutOut := strings.Contains(status.Refusal, logapi.MissedRecovery) || status.Voting.Refusal != "" && said.gatewaysShun(status)
		if status.Voting.Leading && !status.Writable && shutOut {
			fenced = log
		}
	}
	if fenced == "" || slices.ContainsFunc(named, func(site string) bool { return site != "" && site != fenced.Place() }) {
		return ""
	}
	return fenced
}

// gatewaysShun reports whether some gateway is fenced for a later era than a log's, and none takes writes.
func (said leadReports) gatewaysShun(log logapi.Status) (fenced bool) {
	for _, gateway := range said.gateways {
		if gateway.Writable {
			return false
		}
		fenced = fenced || log.IsBeforeEra(gateway.Era)
	}
	return fenced
}

// refuseIfLedSince asks again, since a leader may have returned while the operator thought it over. It returns a fenced leader, if there is one.
func (r *Recovery) refuseIfLedSince(ctx context.Context) (fenced cluster.Process, err error) {
	var answered []cluster.Process
	for _, layout := range r.layouts() {
		said := askWhoLeads(ctx, r.client.For(layout))
		if err := cmp.Or(said.refuseIfLed(), ctx.Err()); err != nil {
			return "", err
		}
		fenced = cmp.Or(fenced, said.fencedLeader())
		answered = slices.AppendSeq(slices.AppendSeq(answered, maps.Keys(said.logs)), maps.Keys(said.gateways))
	}
	for _, p := range slices.Concat(slices.Sorted(maps.Keys(r.statuses)), slices.Sorted(maps.Keys(r.gateways))) {
		if !slices.Contains(answered, p) {
			return "", fmt.Errorf("nothing was changed, so run this again: %s no longer says whether it knows of a leader", p)
		}
	}
	return fenced, nil
}

// depose ends the lead of a fenced leader, and always returns an error. The logs have grown since the plan was made, so the operator must see a new one.
func (r *Recovery) depose(ctx context.Context, leader cluster.Process) error {
	if err := r.suspendVoters(ctx); err != nil {
		return err
	}
	if keepTrying(ctx, timeout, func(ctx context.Context) error { return askWhoLeads(ctx, r.client).refuseIfLed() }) != nil {
		return fmt.Errorf("the old voters are suspended, but %s has not stepped down; restart it, and run this again to finish the recovery", leader)
	}
	return fmt.Errorf("%s was still leading, so the old voters have only been suspended; run this again to finish the recovery", leader.Place())
}
