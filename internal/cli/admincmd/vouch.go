package admincmd

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"holdout/internal/cli"
	"holdout/internal/operator/maintenance"
)

func VouchCommand() *cobra.Command {
	var target cli.TargetFlags
	var consent cli.ConsentFlags
	cmd := &cobra.Command{
		Use:   "vouch PLACE...",
		Short: "Give your word that a restarted voter's disk is current",
		Long: `Give your word that the log or witness at each PLACE runs on its newest disk. Use it
when ` + "`holdout status`" + ` names this command: voters have restarted, and those that could
confirm their disks stay away. Your word holds until that process next starts.`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, places []string) error {
			client, err := target.Client()
			if err != nil {
				return err
			}
			doubt, err := maintenance.FindDoubt(cmd.Context(), client, places)
			if err != nil {
				return err
			}
			if err := consent.Confirm(cmd, doubt.Warning(), strings.Join(places, " ")); err != nil {
				return err
			}
			status, err := doubt.Vouch(cmd.Context(), client)
			if err == nil {
				_, err = fmt.Fprintln(cmd.OutOrStdout(), status.Headline())
			}
			return err
		},
	}
	target.Register(cmd)
	consent.Register(cmd)
	return cmd
}
