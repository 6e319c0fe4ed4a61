package admincmd

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"holdout/internal/cli"
	"holdout/internal/operator/maintenance"
)

func HandoverCommand() *cobra.Command {
	var target cli.TargetFlags
	var auto bool
	cmd := &cobra.Command{
		Use:   "handover [SITE]",
		Short: "Move the lead to another site",
		Long: `Move the lead to SITE, or to the best placed of the other voters, with no error for
any client. The lead then stays there although another site might be faster, until the
next election or --auto. It still moves if that site fails, or loses links or stores.`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			client, err := target.Client()
			if err != nil {
				return err
			}
			if auto && len(args) > 0 {
				return errors.New("give a site or --auto, not both")
			}
			if auto {
				if err = maintenance.FreeLead(cmd.Context(), client); err == nil {
					_, err = fmt.Fprintln(cmd.OutOrStdout(), "The lead moves to wherever writes are fastest again.")
				}
				return err
			}
			leader, err := maintenance.HandOver(cmd.Context(), client, strings.Join(args, ""))
			if err == nil {
				_, err = fmt.Fprintf(cmd.OutOrStdout(), "%s leads. The lead will not move for speed until the next election, or `holdout handover --auto`.\n", leader)
			}
			return err
		},
	}
	target.Register(cmd)
	// This ends an earlier choice of leader; what that gains depends on the links. It is off because the command otherwise makes such a
	// choice. Turn it on when the planned work is over. See journal/planned-work.md.
	cmd.Flags().BoolVar(&auto, "auto", false, "let the cluster choose the fastest leader again")
	return cmd
}
