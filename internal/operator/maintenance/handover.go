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

// mostHandovers bounds how often one command has the lead handed over, since writes pause each time.
const mostHandovers = 3

// HandOver moves the lead to a site, or if that is "" to the best placed other
// voter, and has it stay there although another site might be faster.
//
// If it is refused at the outset, nothing has changed, and that is the answer. Once a leader has
// agreed, a stall may still cost the successor the lead and its vote, so it gets time to regain both.
func HandOver(ctx context.Context, client *adminrpc.Client, site string) (newLeader string, err error) {
	h := handover{client: client, site: site}
	if site != "" {
		if h.host, err = hostOfSite(client.Cluster, site); err != nil {
			return "", err
		}
	}
	if err = keepTrying(ctx, hiccup, h.try); err != nil && h.begun > 0 {
		err = keepTrying(ctx, timeout, h.try)
	}
	if err != nil {
		return "", err
	}
	return h.site, nil
}

// handover is the progress of one HandOver. Its site and host are zero until the operator or a leader has chosen them.
type handover struct {
	client *adminrpc.Client
	site   string
	host   quorum.Host
	begun  int // how often a leader has agreed
}

// try starts from whichever site leads now, because an election may come between any two of its steps.
func (h *handover) try(ctx context.Context) error {
	leader, err := admin.Leader(ctx, h.client)
	if err == nil && leader.Place() != h.site && h.begun < mostHandovers {
		leader, err = h.moveFrom(ctx, leader)
	}
	if err != nil {
		return err
	}
	if leader.Place() != h.site {
		return fmt.Errorf("%s leads, and not %s; `holdout status` says why", leader.Place(), h.site)
	}
	_, err = logapi.KeepLead.Call(ctx, h.client, leader, true)
	return err
}

// moveFrom asks a leader to hand over, and says who leads afterwards.
func (h *handover) moveFrom(ctx context.Context, leader cluster.Process) (cluster.Process, error) {
	successor, err := logapi.HandOver.Call(ctx, h.client, leader, h.host)
	if err != nil {
		return "", err
	}
	h.site, h.host = h.client.Cluster.VoterAt(successor).Place(), successor
	h.begun++
	// A leader takes no writes while it hands over. So if it is found again, it has given up.
	return admin.Leader(ctx, h.client)
}

// FreeLead lets the lead move to wherever writes are fastest again.
func FreeLead(ctx context.Context, client *adminrpc.Client) error {
	return keepTrying(ctx, hiccup, func(ctx context.Context) error { return tellLeader(ctx, client, logapi.KeepLead, false) })
}
