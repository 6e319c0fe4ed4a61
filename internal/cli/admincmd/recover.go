package admincmd

import (
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"holdout/internal/cli"
	"holdout/internal/lab/demo"
	"holdout/internal/operator/maintenance"
)

func RecoverCommand() *cobra.Command {
	var target cli.TargetFlags
	var choice maintenance.Choice
	var dryRun, abandon bool
	cmd := &cobra.Command{
		Use:   "recover",
		Short: "Go on from one surviving site, when the voters are gone for good",
		Long: `Force the cluster to go on from one surviving site, when the voters are gone for good.
THIS CAN LOSE ACKNOWLEDGED WRITES. It first shows each survivor's position, what would be
lost and whether the old voters can be fenced, and then asks. There is no --yes.

Start every process that is left before you run it. The old voters can come back
afterwards, but only to be refilled: what they hold is moved aside.

If the old voters cannot be fenced, they could take writes beside the recovered cluster.
The command then refuses, until --destroyed names each place that could bring them back.

If a site's log is empty, old or damaged and its stores are whole, it goes on from the stores.

If it is interrupted, the gateways may be left shunning the old voters. Run it again
to finish, or with --abandon to go back, which it allows only if no log has the order.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			client, err := target.Client()
			if err != nil {
				return err
			}
			if abandon {
				freed, err := maintenance.AbandonRecovery(cmd.Context(), client)
				for _, gateway := range freed {
					fmt.Fprintf(cmd.OutOrStdout(), "%s is back with the old voters.\n", gateway)
				}
				if err == nil {
					_, err = fmt.Fprintln(cmd.OutOrStdout(), "The recovery is abandoned. The logs and witnesses that waited for it go back to the old voters; see `holdout status`.")
				}
				return err
			}
			recovery, err := maintenance.PlanRecovery(cmd.Context(), client, choice)
			if err != nil {
				return err
			}
			if _, err := fmt.Fprintln(cmd.OutOrStdout(), recovery.Warning()); err != nil {
				return err
			}
			if len(choice.Destroyed) == 0 && demo.Runs(client.Cluster) {
				choice.Destroyed = fencedByDemo(cmd.OutOrStdout(), recovery)
			}
			refusal := recovery.RefuseIfUnfenced(choice.Destroyed)
			if dryRun && errors.Is(refusal, maintenance.ErrUnfenced) {
				_, err := fmt.Fprintf(cmd.OutOrStdout(), "\nBefore you go on: %v.\n", refusal)
				return err
			}
			if refusal != nil || dryRun {
				return refusal
			}
			if err := cli.AskToType(cmd, recovery.Phrase()); err != nil {
				return err
			}
			report, err := recovery.Force(cmd.Context())
			if report != "" {
				fmt.Fprintf(cmd.OutOrStdout(), "\n%s\n", report)
			}
			if err == nil {
				cli.ExplainExpiry(cmd.OutOrStdout(), recovery.Format())
				fmt.Fprintln(cmd.OutOrStdout(), "If clocks were corrected during the outage, the time above may be too late by that much, so begin earlier.")
			}
			return err
		},
	}
	target.Register(cmd)
	cmd.Flags().StringVar(&choice.Site, "from", "", "the site to go on from (default: the one that is furthest along)")
	cmd.Flags().StringSliceVar(&choice.Destroyed, "destroyed", nil, "the `places` that will never run again on their old disks, if the old voters cannot be fenced")
	// This gains nothing, and is never worth turning on. It once allowed half-applied writes. See journal/bug-torn-recovery.md.
	cmd.Flags().Bool("accept-torn", false, "")
	_ = cmd.Flags().MarkDeprecated("accept-torn", "and does nothing: a recovery never leaves a write half applied")
	// A dry run shows the loss and the places to name, and changes nothing. It is off because the command asks before it acts anyway.
	// Turn it on to compare the choices of --from. See journal/forced-recovery.md.
	cmd.Flags().BoolVar(&dryRun, "dry-run", false, "only show what would happen")
	// This returns the gateways to the old voters, and so loses no write. It is off because it undoes the command. Turn it on if the
	// voters come back after an interrupted recovery. See journal/forced-recovery.md.
	cmd.Flags().BoolVar(&abandon, "abandon", false, "give up a recovery that was interrupted before it began")
	cmd.MarkFlagsMutuallyExclusive("abandon", "dry-run")
	cmd.MarkFlagsMutuallyExclusive("abandon", "from")
	cmd.MarkFlagsMutuallyExclusive("abandon", "destroyed")
	return cmd
}

// fencedByDemo names the stopped voters of a demo, and says so. The demo starts a process only with the newest
// cluster file, which fences it. Nothing does that for a real cluster. See journal/bug-recovery-without-a-fence.md.
func fencedByDemo(out io.Writer, recovery *maintenance.Recovery) []string {
	stopped := recovery.StoppedButUnfenced()
	if len(stopped) > 0 {
		fmt.Fprintf(out, "\nThe demo restarts a stopped place only with the newest cluster file, which shuts out the old era.\n"+
			"In a real cluster you would have to add `--destroyed %s`.\n", strings.Join(stopped, ","))
	}
	return stopped
}
