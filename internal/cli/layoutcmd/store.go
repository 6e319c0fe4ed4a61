package layoutcmd

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"holdout/internal/cluster"
	"holdout/internal/cluster/planner"
)

func StoreCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "store",
		Short: "Add, drain and replace the stores of a live site",
		Long: `Add, drain and replace the stores of a live site. Partitions move in the
background, and a store gives one up only when its successor has it on disk.

A store's addresses are PEER,ADMIN, such as 10.0.2.5:7100,10.0.2.5:7200. A demo
needs none, and starts and stops the processes by itself.`,
	}
	cmd.AddCommand(storeAddCommand(), storeDrainCommand(), storeReplaceCommand(), storeCopiesCommand(), storeRateCommand())
	return cmd
}

func storeAddCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "add SITE [" + endpointForm + " ...]",
		Short: "Add stores to a site, and move an even share of the partitions to each",
		Args:  cobra.MinimumNArgs(1),
	}
	count := cmd.Flags().Int("count", 1, "how many to add to a demo")
	return changeCommand(cmd, func(c *changer, args []string) (planner.Change, error) {
		endpoints, err := eachOrSpare(args[1:], *count, c.endpoint)
		return planner.Change{Site: args[0], AddStores: endpoints}, err
	})
}

func storeDrainCommand() *cobra.Command {
	return changeCommand(&cobra.Command{
		Use:   "drain STORE ...",
		Short: "Move all partitions off stores of one site, dead or alive, and remove them",
		Args:  cobra.MinimumNArgs(1),
	}, func(_ *changer, args []string) (planner.Change, error) { return drainOf(args...), nil })
}

func drainOf(stores ...string) planner.Change {
	change := planner.Change{Site: cluster.Process(stores[0]).Place()}
	for _, store := range stores {
		change.Drain = append(change.Drain, cluster.Process(store))
	}
	return change
}

func storeReplaceCommand() *cobra.Command {
	return changeCommand(&cobra.Command{
		Use:   "replace STORE [" + endpointForm + "]",
		Short: "Move the partitions of a store, dead or alive, to a new one, and remove it",
		Args:  cobra.RangeArgs(1, 2),
	}, func(c *changer, args []string) (change planner.Change, err error) {
		change = drainOf(args[0])
		change.AddStores, err = eachOrSpare(args[1:], 1, c.endpoint)
		return change, err
	})
}

func storeCopiesCommand() *cobra.Command {
	return changeCommand(&cobra.Command{
		Use:   "copies SITE N",
		Short: "Keep each partition on 1 or 2 of a site's stores",
		Args:  cobra.ExactArgs(2),
	}, func(_ *changer, args []string) (planner.Change, error) {
		copies, err := strconv.Atoi(args[1])
		if err != nil {
			return planner.Change{}, fmt.Errorf("%q is not a number of copies", args[1])
		}
		return planner.Change{Site: args[0], Copies: copies}, nil
	})
}

func storeRateCommand() *cobra.Command {
	return changeCommand(&cobra.Command{
		Use:   "rate SIZE",
		Short: "Limit the bytes a second at which one store takes over partitions, such as 32MiB",
		Args:  cobra.ExactArgs(1),
	}, func(_ *changer, args []string) (change planner.Change, err error) {
		err = change.MoveRate.UnmarshalText([]byte(strings.TrimSuffix(args[0], "/s")))
		return change, err
	})
}
