package layoutcmd

import (
	"github.com/spf13/cobra"

	"holdout/internal/cluster"
	"holdout/internal/cluster/planner"
)

func GatewayCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "gateway",
		Short: "Add gateways to a live entry point, or remove them",
		Long: `Add gateways to a live entry point, or remove them. Its witness is not touched.

A gateway's addresses are PEER,ADMIN,CLIENT, such as
10.0.6.3:7100,10.0.6.3:7101,10.0.6.3:6379. A demo needs none, and starts and
stops the processes by itself.`,
	}
	cmd.AddCommand(gatewayAddCommand(), gatewayRemoveCommand())
	return cmd
}

func gatewayAddCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "add ENTRY [" + gatewayForm + " ...]",
		Short: "Add gateways to an entry point",
		Args:  cobra.MinimumNArgs(1),
	}
	count := cmd.Flags().Int("count", 1, "how many to add to a demo")
	return changeCommand(cmd, func(c *changer, args []string) (planner.Change, error) {
		gateways, err := eachOrSpare(args[1:], *count, c.gateway)
		return planner.Change{Entry: args[0], AddGateways: gateways}, err
	})
}

func gatewayRemoveCommand() *cobra.Command {
	return changeCommand(&cobra.Command{
		Use:   "remove GATEWAY ...",
		Short: "Remove gateways of one entry point, dead or alive",
		Long: `Remove gateways of one entry point, dead or alive. One that runs answers the
commands that it has read, closes its connections, and exits. Its name is never
used again. An entry point keeps at least one gateway.`,
		Args: cobra.MinimumNArgs(1),
	}, func(_ *changer, args []string) (planner.Change, error) {
		change := planner.Change{Entry: cluster.Process(args[0]).Place()}
		for _, gateway := range args {
			change.RemoveGateways = append(change.RemoveGateways, cluster.Process(gateway))
		}
		return change, nil
	})
}
