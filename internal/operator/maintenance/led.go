package maintenance

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"holdout/internal/api/gatewayapi"
	"holdout/internal/api/logapi"
	"holdout/internal/cluster"
	"holdout/internal/net/adminrpc"
)

// This file keeps a forced recovery away from a cluster that has a leader.
//
// Invariant: every log and gateway that a recovery counts as running has said itself that it knows of no leader,
// both in the survey and after the operator has agreed. Its silence never stands for that.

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
		}
	}
	if leader != "" {
		return fmt.Errorf("%s leads, so there is nothing to recover from, and nothing was changed; see `holdout status`%s", leader, hint)
	}
	return nil
}

// refuseIfLedSince asks again, since a leader may have returned while the operator thought it over.
func (r *Recovery) refuseIfLedSince(ctx context.Context) error {
	var answered []cluster.Process
	for _, layout := range r.layouts() {
		said := askWhoLeads(ctx, r.client.For(layout))
		if err := cmp.Or(said.refuseIfLed(), ctx.Err()); err != nil {
			return err
		}
		answered = slices.AppendSeq(slices.AppendSeq(answered, maps.Keys(said.logs)), maps.Keys(said.gateways))
	}
	for _, p := range slices.Concat(slices.Sorted(maps.Keys(r.statuses)), slices.Sorted(maps.Keys(r.gateways))) {
		if !slices.Contains(answered, p) {
			return fmt.Errorf("nothing was changed, so run this again: %s no longer says whether it knows of a leader", p)
		}
	}
	return nil
}
