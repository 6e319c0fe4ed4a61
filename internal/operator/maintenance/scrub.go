package maintenance

import (
	"context"
	"fmt"
	"io"
	"time"

	"holdout/internal/api/logapi"
	"holdout/internal/api/scrubapi"
	"holdout/internal/cluster"
	"holdout/internal/net/adminrpc"
	"holdout/internal/operator/admin"
)

// Scrub orders a pass if asked to, and again from each new leader, and waits for its end.
func Scrub(ctx context.Context, client *adminrpc.Client, order bool, progress io.Writer) (scrubapi.Status, error) {
	const pollEvery, reportEvery = 200 * time.Millisecond, 10 * time.Second
	var leader cluster.Process
	var ordered logapi.ScrubOrder
	for reported := time.Now(); ; time.Sleep(pollEvery) {
		var err error
		if leader == "" {
			if leader, err = admin.Leader(ctx, client); err == nil && order {
				ordered, err = orderScrub(ctx, client, leader)
			}
			if err != nil {
				return scrubapi.Status{}, err
			}
		}
		var status logapi.Status
		switch err := admin.Ask(ctx, client, leader, &status); {
		case ctx.Err() != nil:
			return scrubapi.Status{}, fmt.Errorf("%w; the scrub goes on: see `holdout scrub --last`", context.Cause(ctx))
		case err != nil || !status.Voting.Leading || order && status.Voting.Term != ordered.Term:
			fmt.Fprintf(progress, "%s has stopped answering or leading; starting again.\n", leader)
			leader = ""
		case status.Scrub.Last.Number >= ordered.Pass:
			return status.Scrub, nil
		case time.Since(reported) >= reportEvery:
			fmt.Fprintf(progress, "%d of %d partitions\n", status.Scrub.Current.Partitions, cluster.Partitions)
			reported = time.Now()
		}
	}
}

// RefuseIfOutOfService fails unless the stores that a proposed layout trusts with some partitions can serve them now.
func RefuseIfOutOfService(ctx context.Context, client *adminrpc.Client, proposed *cluster.Cluster, partitions cluster.PartitionSet) error {
	stocks := admin.Stocks(ctx, client.For(proposed))
	for name, store := range proposed.AllStores() {
		if lacking := store.Trusted.Intersect(partitions).Without(stocks[name].Partitions); lacking.Len() > 0 {
			return fmt.Errorf("%s cannot serve partitions %v now, so nothing was changed, and `holdout status` says why; "+
				"if it cannot catch up, save its copy with `holdout backup FOLDER --from %s --disputed`", name, lacking, name)
		}
	}
	return nil
}

func orderScrub(ctx context.Context, client *adminrpc.Client, leader cluster.Process) (logapi.ScrubOrder, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return logapi.Scrub.Call(ctx, client, leader, struct{}{})
}
