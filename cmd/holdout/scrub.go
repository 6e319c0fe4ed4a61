package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"holdout/internal/admin"
	"holdout/internal/cluster"
	"holdout/internal/lognode"
	"holdout/internal/lognode/scrub"
	"holdout/internal/operation"
)

func scrubCommand() *cobra.Command {
	var target targetFlags
	var last, asJSON bool
	cmd := &cobra.Command{
		Use:   "scrub",
		Short: "Compare all copies of all partitions now, and repair those that are wrong",
		Long: `Compare all copies of all partitions now, and have a copy replaced if most others
contradict it. The leader does the same by itself, more slowly. This exits 1 if copies
disagree with no majority: then nothing is repaired, and an operator must decide.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			client, err := target.client()
			if err != nil {
				return err
			}
			status, err := awaitScrub(cmd.Context(), client, !last, cmd.ErrOrStderr())
			if err != nil {
				return err
			}
			if asJSON {
				err = json.NewEncoder(cmd.OutOrStdout()).Encode(status)
			} else {
				_, err = fmt.Fprint(cmd.OutOrStdout(), status)
			}
			if status.Disputed > 0 {
				return fmt.Errorf("the copies of %d partitions disagree with no majority; nothing was repaired: see docs/maintenance.md", status.Disputed)
			}
			return err
		},
	}
	target.register(cmd)
	cmd.Flags().BoolVar(&last, "last", false, "start none; show what the leader has found so far")
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return cmd
}

// awaitScrub orders a pass if asked to, and again from each new leader, and waits for its end.
func awaitScrub(ctx context.Context, client *operation.Client, order bool, progress io.Writer) (scrub.Status, error) {
	const pollEvery, reportEvery = 200 * time.Millisecond, 10 * time.Second
	var leader cluster.Process
	var ordered lognode.ScrubOrder
	for reported := time.Now(); ; time.Sleep(pollEvery) {
		var err error
		if leader == "" {
			if leader, err = admin.Leader(ctx, client); err == nil && order {
				ordered, err = lognode.Scrub.Call(ctx, client, leader, struct{}{})
			}
			if err != nil {
				return scrub.Status{}, err
			}
		}
		var status lognode.Status
		switch err := admin.Ask(ctx, client, leader, &status); {
		case ctx.Err() != nil:
			return scrub.Status{}, fmt.Errorf("%w; the scrub goes on: see `holdout scrub --last`", context.Cause(ctx))
		case err == nil && status.Scrub.Last.Number >= ordered.Pass:
			return status.Scrub, nil
		case err != nil || !status.Voting.Leading || status.Voting.Term != ordered.Term:
			fmt.Fprintf(progress, "%s has stopped answering or leading; starting again.\n", leader)
			leader = ""
		case time.Since(reported) >= reportEvery:
			fmt.Fprintf(progress, "%d of %d partitions\n", status.Scrub.Current.Partitions, cluster.Partitions)
			reported = time.Now()
		}
	}
}
