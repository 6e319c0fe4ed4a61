package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"holdout/internal/format"
	"holdout/internal/operator/maintenance"
)

func resumeExpiryCommand() *cobra.Command {
	var target targetFlags
	cmd := &cobra.Command{
		Use:   "resume-expiry",
		Short: "Let holds expire again, after a restore or a forced recovery",
		Long: `After a restore or a forced recovery no hold expires, so that clients can send again
each CAPTURE that was acknowledged and then lost. Run this once they have. Every hold
that is past its deadline is then released, and can no longer be captured.
It changes nothing if expiry is not paused.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			client, err := target.client()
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
	target.register(cmd)
	return cmd
}

// explainExpiry tells an operator who has just given up writes what becomes of the holds.
func explainExpiry(out io.Writer, active format.Version) {
	if active < format.Third {
		fmt.Fprintf(out, "In format %d, holds that are past their deadlines expire at once, so a CAPTURE that was lost may get SETTLED when it is sent again.\n", active)
		return
	}
	fmt.Fprintln(out, "NO HOLD EXPIRES until you run `holdout resume-expiry`. First have your clients send again what was lost, above all each CAPTURE.")
}
