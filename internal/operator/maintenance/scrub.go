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

// Scrub orders a pass if asked to, and waits for its end. It orders again only from a new leader that has not taken that pass up.
func Scrub(ctx context.Context, client *adminrpc.Client, order bool, progress io.Writer) (scrubapi.Status, error) {
	const pollEvery, reportEvery = 200 * time.Millisecond, 10 * time.Second
	var leader cluster.Process
	var ordered logapi.ScrubOrder
	var pass scrubapi.Pass // that was ordered, once it has been seen under way
	for reported := time.Now(); ; time.Sleep(pollEvery) {
		var err error
		if leader == "" {
			if leader, err = admin.Leader(ctx, client); err == nil && order {
				ordered, err = resumeOrOrderScrub(ctx, client, leader, pass)
			}
			if err != nil {
				return scrubapi.Status{}, err
			}
		}
		var status logapi.Status
		switch err := admin.AskPatiently(ctx, client, leader, &status); {
		case ctx.Err() != nil:
			return scrubapi.Status{}, fmt.Errorf("%w; the scrub goes on: see `holdout scrub --last`", context.Cause(ctx))
		case err != nil || !status.Voting.Leading || order && status.Voting.Term != ordered.Term:
			fmt.Fprintf(progress, "%s has stopped answering or leading; turning to the next leader.\n", leader)
			leader = ""
			continue
		case status.Scrub.Last.Number >= ordered.Pass:
			return status.Scrub, nil
		case time.Since(reported) >= reportEvery:
			fmt.Fprintf(progress, "%d of %d partitions\n", status.Scrub.Current.Partitions, cluster.Partitions)
			reported = time.Now()
		}
		if status.Scrub.Current.Number == ordered.Pass {
			pass = status.Scrub.Current
		}
	}
}

// RefuseIfOutOfService fails unless the stores that a proposed layout trusts with some partitions can serve them now.
func RefuseIfOutOfService(ctx context.Context, client *adminrpc.Client, proposed *cluster.Cluster, partitions cluster.PartitionSet) error {
	stocks := admin.Stocks(ctx, client.For(proposed))
	for name, store := range proposed.AllStores() {
		if lacking := store.Trusted.Intersect(partitions).Without(stocks[name].Partitions); lacking.Len() > 0 {
			return fmt.Errorf("%s cannot serve partitions %v now, so nothing was changed, and `holdout status` says why; "+
				"if it cannot catch up, save its copy with `holdout backup FOLDER --plain --from %s --disputed`", name, lacking, name)
		}
	}
	return nil
}

// resumeOrOrderScrub knows a pass by the time at which it began, since a leader that has not heard of it may use its number again.
func resumeOrOrderScrub(ctx context.Context, client *adminrpc.Client, leader cluster.Process, pass scrubapi.Pass) (logapi.ScrubOrder, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var status logapi.Status
	if pass.Number != 0 && admin.AskPatiently(ctx, client, leader, &status) == nil {
		if status.Scrub.Current.Began.Equal(pass.Began) || status.Scrub.Last.Began.Equal(pass.Began) {
			return logapi.ScrubOrder{Term: status.Voting.Term, Pass: pass.Number}, nil
		}
	}
	return logapi.Scrub.Call(ctx, client, leader, struct{}{})
}
