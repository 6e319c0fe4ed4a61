// Holdout is a database for money that keeps going down to its last site.
// This one binary is every server, the demo and the operator's tools.
package main

import (
	"context"
	"fmt"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"holdout/internal/cli"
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
	cli.Exit(rootCommand().ExecuteContext(ctx))
}

func rootCommand() *cobra.Command {
	root := cli.NewRoot("holdout")
	root.Short = "A database for money that keeps going down to its last site"
	root.Long = "Holdout is a database for money that keeps going down to its last site.\nTo see it work, run `holdout demo`."
	root.Version = format.Release
	root.SetVersionTemplate(versionText())
	section := func(title string, commands ...*cobra.Command) {
		root.AddGroup(&cobra.Group{ID: title, Title: title + ":"})
		for _, cmd := range commands {
			cmd.GroupID = title
			if !cmd.Runnable() {
				cli.DemandSubcommand(cmd)
			}
		}
		root.AddCommand(commands...)
	}
	section("Try it", labcmd.DemoCommand(), labcmd.FaultCommand(), labcmd.BenchCommand())
	section("Set it up", setupcmd.InitCommand(), servecmd.FormatCommand(), servecmd.ServeCommand(), setupcmd.UserCommand(), setupcmd.CertCommand(), setupcmd.AuthorityCommand())
	section("Look after it", admincmd.StatusCommand(), admincmd.SafeToStopCommand(), admincmd.DrainCommand(), admincmd.UndrainCommand(), admincmd.HandoverCommand(), backupcmd.BackupCommand(), admincmd.ScrubCommand(), admincmd.FinishUpgradeCommand(), versionCommand())
	section("Keep the books", ledgercmd.ExportCommand(), ledgercmd.ReconcileCommand(), ledgercmd.AuditCommand(), ledgercmd.SealCommand(), ledgercmd.ImportCommand())
	section("Change its layout", layoutcmd.StoreCommand(), layoutcmd.SiteCommand(), layoutcmd.GatewayCommand(), layoutcmd.EntryCommand(), layoutcmd.RegionCommand(), layoutcmd.LayoutCommand())
	section("Bring it back", admincmd.VouchCommand(), admincmd.RecoverCommand(), backupcmd.RestoreCommand(), admincmd.ResumeExpiryCommand())
	cli.RecordInTrail(root, "demo", "fault", "bench", "serve", "cert status", "authority switch", "authority drop", "status", "safe-to-stop", "seal", "layout", "layout follow")
	root.AddCommand(movedToTheLab("drill"), movedToTheLab("trial"))
	return root
}

// movedToTheLab tells whoever follows the manual of release 1.3.0 where a command has gone.
func movedToTheLab(name string) *cobra.Command {
	return &cobra.Command{
		Use:                name,
		Hidden:             true,
		DisableFlagParsing: true,
		RunE: func(*cobra.Command, []string) error {
			return fmt.Errorf("this command is now `holdout-lab %s`; that binary is in the release archive, or build it with `go build ./cmd/holdout-lab`", name)
		},
	}
}
