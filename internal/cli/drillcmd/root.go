// Package drillcmd has the commands of holdout-lab, which break a cluster and judge it: drills and trials.
package drillcmd

import (
	"github.com/spf13/cobra"

	"holdout/internal/cli"
	"holdout/internal/format"
)

// Root is the holdout-lab command.
func Root() *cobra.Command {
	root := cli.NewRoot("holdout-lab")
	root.Short = "Break a Holdout cluster under load, and check every promise"
	root.Version = format.ThisBuild().String()
	root.AddCommand(drillCommand(), cli.DemandSubcommand(trialCommand()), neighbourCommand())
	return root
}
