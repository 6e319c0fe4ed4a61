package admincmd

import (
	"encoding/json"
	"fmt"

	"github.com/spf13/cobra"

	"holdout/internal/cli"
	"holdout/internal/cluster/planner"
	"holdout/internal/net/adminrpc"
	"holdout/internal/operator/maintenance"
	"holdout/internal/operator/reshape"
)

func ScrubCommand() *cobra.Command {
	var target cli.TargetFlags
	var consent cli.ConsentFlags
	var last, asJSON bool
	var trusted string
	cmd := &cobra.Command{
		Use:   "scrub",
		Short: "Compare all copies of all partitions now, and repair those that are wrong",
		Long: `Compare all copies of all partitions now, and have a copy replaced if most others
contradict it. The leader does the same by itself, more slowly. This exits 1 if copies
disagree with no majority: the partition is then refused, until more sites return or an
operator chooses a copy with --trust.`,
		Example: `  holdout scrub --last
  holdout scrub --trust chi`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			client, err := target.Client()
			if err != nil {
				return err
			}
			if trusted != "" {
				return trustCopy(cmd, client, &consent, trusted)
			}
			status, err := maintenance.Scrub(cmd.Context(), client, !last, cmd.ErrOrStderr())
			if err != nil {
				return err
			}
			if asJSON {
				err = json.NewEncoder(cmd.OutOrStdout()).Encode(status)
			} else {
				_, err = fmt.Fprint(cmd.OutOrStdout(), status)
			}
			if status.Disputed > 0 {
				return fmt.Errorf("the copies of %d partitions disagree with no majority; bring back more sites, or choose a copy with `holdout scrub --trust SITE`: see docs/maintenance.md", status.Disputed)
			}
			return err
		},
	}
	target.Register(cmd)
	// This answers at once, and spares the stores a pass over all their data. It is off because the findings may be hours old. Turn it
	// on for monitoring. See journal/scrub.md.
	cmd.Flags().BoolVar(&last, "last", false, "start none; show what the leader has found so far")
	// JSON gives programs fields that keep their names. It is off because text is easier for a person to read. Turn it on in scripts.
	// See journal/scrub.md.
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	cmd.Flags().StringVar(&trusted, "trust", "", "start none; settle the disputed partitions in favor of this `site` or store")
	consent.Register(cmd)
	cmd.MarkFlagsMutuallyExclusive("trust", "last")
	cmd.MarkFlagsMutuallyExclusive("trust", "json")
	return cmd
}

// trustCopy settles only the partitions that the operator was shown, and none that is found meanwhile.
func trustCopy(cmd *cobra.Command, client *adminrpc.Client, consent *cli.ConsentFlags, trusted string) error {
	layout, err := reshape.Current(cmd.Context(), client)
	if err != nil {
		return err
	}
	change := planner.Change{Trust: trusted, TrustFor: layout.Disputed}
	after, _, err := change.Apply(layout)
	if err != nil {
		return err
	}
	change.TrustFor = layout.Disputed.Without(after.Disputed)
	if err := maintenance.RefuseIfOutOfService(cmd.Context(), client, after, change.TrustFor); err != nil {
		return err
	}
	warning := fmt.Sprintf("Partitions %v will be served from %s, and every copy that differs from its own will be DISCARDED.\n"+
		"To keep the other copies, first run `holdout backup FOLDER --plain --from STORE --disputed` for each.", change.TrustFor, trusted)
	if err := consent.Confirm(cmd, warning, "trust "+trusted); err != nil {
		return err
	}
	if _, err := reshape.Make(cmd.Context(), client, change); err != nil {
		return err
	}
	_, err = fmt.Fprintf(cmd.OutOrStdout(), "Partitions %v are served again. `holdout scrub --last` shows the repair of the other copies.\n", change.TrustFor)
	return err
}
