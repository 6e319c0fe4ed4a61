// Holdout is a database for money that keeps going down to its last site.
// This one binary is every server, the demo and the operator's tools.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"holdout/internal/cli/admincmd"
	"holdout/internal/cli/backupcmd"
	"holdout/internal/cli/labcmd"
	"holdout/internal/cli/layoutcmd"
	"holdout/internal/cli/ledgercmd"
	"holdout/internal/cli/servecmd"
	"holdout/internal/cli/setupcmd"
	"holdout/internal/format"
	"holdout/internal/sched"
)

func main() {
	sched.TakeShortTurns()
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // a second signal ends the program at once
	if err := rootCommand().ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "holdout:", err)
		os.Exit(1)
	}
}

func rootCommand() *cobra.Command {
	cobra.EnableCommandSorting = false
	root := &cobra.Command{
		Use:           "holdout",
		Short:         "A database for money that keeps going down to its last site",
		Long:          "Holdout is a database for money that keeps going down to its last site.\nTo see it work, run `holdout demo`.",
		Version:       format.Release,
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.SetVersionTemplate(versionText())
	root.SetFlagErrorFunc(func(cmd *cobra.Command, err error) error {
		return fmt.Errorf("%w; see `%s --help`", err, cmd.CommandPath())
	})
	section := func(title string, commands ...*cobra.Command) {
		root.AddGroup(&cobra.Group{ID: title, Title: title + ":"})
		for _, cmd := range commands {
			if cmd.GroupID = title; !cmd.Runnable() {
				demandSubcommand(cmd)
			}
		}
		root.AddCommand(commands...)
	}
	section("Try it", labcmd.DemoCommand(), labcmd.FaultCommand(), labcmd.BenchCommand(), labcmd.DrillCommand(), labcmd.TrialCommand())
	section("Set it up", setupcmd.InitCommand(), servecmd.FormatCommand(), servecmd.ServeCommand(), setupcmd.UserCommand(), setupcmd.CertCommand(), setupcmd.AuthorityCommand())
	section("Look after it", admincmd.StatusCommand(), admincmd.SafeToStopCommand(), admincmd.DrainCommand(), admincmd.UndrainCommand(), admincmd.HandoverCommand(), backupcmd.BackupCommand(), admincmd.ScrubCommand(), admincmd.FinishUpgradeCommand(), versionCommand())
	section("Keep the books", ledgercmd.ExportCommand(), ledgercmd.ReconcileCommand(), ledgercmd.AuditCommand())
	section("Change its layout", layoutcmd.StoreCommand(), layoutcmd.SiteCommand(), layoutcmd.GatewayCommand(), layoutcmd.EntryCommand(), layoutcmd.RegionCommand(), layoutcmd.LayoutCommand())
	section("Bring it back", admincmd.VouchCommand(), admincmd.RecoverCommand(), backupcmd.RestoreCommand(), admincmd.ResumeExpiryCommand())
	root.AddCommand(labcmd.NeighbourCommand())
	return root
}

// demandSubcommand makes a mistyped or missing one an error. Cobra would print the help, and exit 0.
func demandSubcommand(parent *cobra.Command) {
	parent.FParseErrWhitelist.UnknownFlags = true // they are meant for the subcommand
	parent.RunE = func(cmd *cobra.Command, args []string) error {
		if len(args) > 0 {
			return fmt.Errorf("there is no %s command %q; see `%s --help`", cmd.Name(), args[0], cmd.CommandPath())
		}
		return errors.Join(cmd.Help(), fmt.Errorf("`%s` needs one of these commands", cmd.CommandPath()))
	}
}
