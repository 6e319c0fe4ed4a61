package admincmd

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"holdout/internal/cli"
	"holdout/internal/cluster"
	"holdout/internal/net/adminrpc"
	"holdout/internal/operator/admin"
	"holdout/internal/operator/maintenance"
	"holdout/internal/operator/safestop"
)

func SafeToStopCommand() *cobra.Command {
	var target cli.TargetFlags
	var wait time.Duration
	var ignored []string
	var upgrading, lastSite bool
	cmd := &cobra.Command{
		Use:   "safe-to-stop PROCESS|REGION",
		Short: "Say whether a process can be stopped now without harm",
		Long: `Exit 0 if a process can be stopped now without harm, and otherwise say why not.
That is so once every other process is back in its place, and the cluster can go on
without this one. Ask before each step of a rolling restart. It reserves nothing:
restart one process at a time.

Given a region, it says whether all of that region's processes can be stopped at once.`,
		Example: "  holdout safe-to-stop chi/log --wait 5m && ssh chi systemctl restart holdout@log",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			client, err := target.Client()
			if err != nil {
				return err
			}
			p := cluster.Process(args[0])
			if err := safestop.CheckNames(client.Cluster, p, ignored); err != nil {
				return err
			}
			if err := awaitSafeToStop(cmd, client, p, ignored, wait); err != nil {
				return err
			}
			if upgrading { // all others are back by now, so the scrub has their copies. It may take long, and so the question is asked again
				if err := maintenance.AwaitConversionTurn(cmd.Context(), client, p.Place(), lastSite, cmd.OutOrStdout()); errors.Is(err, maintenance.ErrLastUnconvertedSite) {
					return fmt.Errorf("do not upgrade %s yet: %w. When you trust the new release, go on with --last-site", p.Place(), err)
				} else if err != nil {
					return fmt.Errorf("do not upgrade %s now: %w", p.Place(), err)
				}
				if err := awaitSafeToStop(cmd, client, p, ignored, wait); err != nil {
					return err
				}
			}
			fmt.Fprintf(cmd.OutOrStdout(), "%s may be stopped now.\n", p)
			if p.Role() == cluster.RoleLog {
				if left := admin.Collect(cmd.Context(), client).Without(p.Place()); left != "" {
					fmt.Fprintln(cmd.OutOrStdout(), left)
				}
			}
			return nil
		},
	}
	target.Register(cmd)
	cmd.Flags().DurationVar(&wait, "wait", 0, "wait up to this long for it to become safe")
	cmd.Flags().StringSliceVar(&ignored, "ignore", nil, "regions, places or processes that are known to be down, and need not be waited for")
	// This keeps one mistake in a conversion from reaching every site. It is off because a plain restart converts nothing, and a scrub
	// can take hours. deploy/roll turns it on before each site. See journal/accounts-leave-pebble.md.
	cmd.Flags().BoolVar(&upgrading, "upgrading", false, "its site is about to be upgraded: from release 1.3.0, each site after the first awaits a scrub, and the last is refused")
	cmd.Flags().BoolVar(&lastSite, "last-site", false, "with --upgrading, allow the last site that runs release 1.3.0; only a backup is then a way back")
	return cmd
}

func awaitSafeToStop(cmd *cobra.Command, client *adminrpc.Client, p cluster.Process, ignored []string, wait time.Duration) (err error) {
	if wait == 0 {
		err = safestop.Check(cmd.Context(), client, p, ignored)
	} else {
		ctx, cancel := context.WithTimeoutCause(cmd.Context(), wait, fmt.Errorf("waited %v", wait))
		defer cancel()
		err = safestop.Await(ctx, client, p, ignored, func(why error) {
			fmt.Fprintln(cmd.OutOrStdout(), "Waiting:", strings.ReplaceAll(why.Error(), "\n", "; "))
		})
	}
	if err != nil {
		return fmt.Errorf("do not stop %s now:\n  %s\nSee `holdout status`. Name with --ignore whatever is known to stay away", p, strings.ReplaceAll(err.Error(), "\n", "\n  "))
	}
	return nil
}
