package admincmd

import (
	"fmt"

	"github.com/spf13/cobra"

	"holdout/internal/cli"
	"holdout/internal/operator/maintenance"
)

func DrainCommand() *cobra.Command {
	var target cli.TargetFlags
	var consent cli.ConsentFlags
	cmd := &cobra.Command{
		Use:   "drain SITE",
		Short: "Take a site out of the voting set, so that it can be stopped",
		Long: `Take a site out of the voting set, with no error for any client. If it leads, it
hands over first. It keeps following the log while it runs, and stays out, through
any restart, until ` + "`holdout undrain`" + `.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			client, err := target.Client()
			if err != nil {
				return err
			}
			if _, isEntry := client.Cluster.Entry(args[0]); isEntry {
				return fmt.Errorf("%s is an entry point, which needs no drain: ask `holdout safe-to-stop`, and stop its processes", args[0])
			}
			if err := consent.ConfirmWithout(cmd, client, args[0]); err != nil {
				return err
			}
			if err := maintenance.Drain(cmd.Context(), client, args[0]); err != nil {
				return err
			}
			_, err = fmt.Fprintf(cmd.OutOrStdout(), "%s is drained, and can be stopped. `holdout undrain %[1]s` lets it vote again.\n", args[0])
			return err
		},
	}
	target.Register(cmd)
	consent.Register(cmd)
	return cmd
}

func UndrainCommand() *cobra.Command {
	var target cli.TargetFlags
	cmd := &cobra.Command{
		Use:   "undrain SITE",
		Short: "Let a drained site vote again",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			client, err := target.Client()
			if err != nil {
				return err
			}
			if err := maintenance.Undrain(cmd.Context(), client, args[0]); err != nil {
				return err
			}
			next := "vote"
			if twin := client.Cluster.TwinOf(args[0]); twin != "" {
				next = "stand by for " + twin + ", or vote,"
			}
			_, err = fmt.Fprintf(cmd.OutOrStdout(), "%s is not drained any more, and will %s once it has caught up and been healthy for 5 s.\n", args[0], next)
			return err
		},
	}
	target.Register(cmd)
	return cmd
}
