// Holdout is a database for money that keeps going down to its last site.
// This one binary is every server, the demo and the operator's tools.
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"holdout/internal/punctual"
)

func main() {
	punctual.TakeShortTurns()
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
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.SetFlagErrorFunc(func(cmd *cobra.Command, err error) error {
		return fmt.Errorf("%w; see `%s --help`", err, cmd.CommandPath())
	})
	root.AddCommand(demoCommand(), statusCommand(), faultCommand(), benchCommand(), drillCommand(), trialCommand(), initCommand(), formatCommand(), serveCommand())
	root.AddCommand(userCommand(), certCommand(), authorityCommand())
	root.AddCommand(drainCommand(), undrainCommand(), handoverCommand(), vouchCommand(), recoverCommand())
	root.AddCommand(safeToStopCommand(), backupCommand(), restoreCommand(), scrubCommand(), versionCommand())
	root.AddCommand(storeCommand(), siteCommand(), entryCommand(), layoutCommand())
	return root
}

func printJSON(out io.Writer, value any) error {
	encoder := json.NewEncoder(out)
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}
