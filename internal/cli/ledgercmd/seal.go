package ledgercmd

import (
	"fmt"

	"github.com/spf13/cobra"

	"holdout/internal/operator/seal"
)

func SealCommand() *cobra.Command {
	var flags ledgerFlags
	var after, check string
	cmd := &cobra.Command{
		Use:   "seal",
		Short: "Print a hash of the postings, or check one that was printed earlier",
		Long: `Print a seal, CURSOR:HASH, of the postings up to the newest. Keep it away from the cluster.
With --check, the command fails if any posting up to that seal has changed or is missing.
A user with the role read-only is enough.`,
		Example: "  holdout seal > january.seal\n  holdout seal --after \"$(cat january.seal)\" > february.seal\n" +
			"  holdout seal --after \"$(cat january.seal)\" --check \"$(cat february.seal)\" --repository s3://backups/kestrel --identity backup.key",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			o := seal.Options{Progress: flags.progress(cmd)}
			if cmd.Flags().Changed("after") {
				if o.After, err = seal.Parse(after, true); err != nil {
					return fmt.Errorf("--after: %w", err)
				}
			}
			if cmd.Flags().Changed("check") {
				o.Check = new(seal.Seal)
				if *o.Check, err = seal.Parse(check, false); err != nil {
					return fmt.Errorf("--check: %w", err)
				}
			}
			sealed, err := sealFrom(cmd, &flags, o)
			if err == nil {
				_, err = fmt.Fprintln(cmd.OutOrStdout(), sealed)
			}
			return err
		},
	}
	flags.register(cmd)
	flags.registerRepository(cmd)
	flags.registerUnproven(cmd)
	cmd.Flags().StringVar(&after, "after", "", "go on from this `seal`, or begin a new chain after a bare cursor (default: begin with posting 1)")
	cmd.Flags().StringVar(&check, "check", "", "stop at this `seal`, and fail if it differs")
	return cmd
}

func sealFrom(cmd *cobra.Command, flags *ledgerFlags, o seal.Options) (seal.Seal, error) {
	if r, err := flags.openRepository(cmd); err != nil {
		return seal.Seal{}, err
	} else if r != nil {
		o.Unproven = flags.archive.Unproven
		return seal.OfRepository(cmd.Context(), r, o)
	}
	client, _, err := flags.connect()
	if err != nil {
		return seal.Seal{}, err
	}
	defer client.Close()
	return seal.OfCluster(cmd.Context(), client, o)
}
