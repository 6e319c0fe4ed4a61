package admincmd

import (
	"fmt"

	"github.com/spf13/cobra"

	"holdout/internal/cli"
	"holdout/internal/operator/maintenance"
)

func ResumeExpiryCommand() *cobra.Command {
	var target cli.TargetFlags
	cmd := &cobra.Command{
		Use:   "resume-expiry",
		Short: "Let holds expire again, after a restore, a forced recovery or an import",
		Long: `After a restore or a forced recovery no hold expires and no refusal spends an id, so that
clients can send again, with RESEND, what was acknowledged and then lost. Run this once all of that
has succeeded. Every hold that is past its deadline is then released, and can no longer be captured.
It also ends an import for good, so that applications can pay.
It changes nothing if expiry is not paused.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			client, err := target.Client()
			if err != nil {
				return err
			}
			if err := maintenance.ResumeExpiry(cmd.Context(), client); err != nil {
				return err
			}
			_, err = fmt.Fprintln(cmd.OutOrStdout(), "Holds expire at their deadlines. Any that are overdue are being released now.")
			return err
		},
	}
	target.Register(cmd)
	return cmd
}
