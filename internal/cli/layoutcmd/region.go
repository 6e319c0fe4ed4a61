package layoutcmd

import (
	"errors"

	"github.com/spf13/cobra"

	"holdout/internal/cluster/planner"
)

const regionUsage = "the `name` of its region: the places of one region are expected to fail together"

func RegionCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "region", Short: "Say which places of a live cluster can fail together"}
	cmd.AddCommand(changeCommand(&cobra.Command{
		Use:   "set REGION PLACE...",
		Short: "Put sites and entry points in a region",
		Long: `Put sites and entry points in a region, such as a data center. The cluster then
arranges its votes to survive the loss of all of them at once, and the status counts
whole regions. A region can have two sites. One of these twins votes while other
regions do, and both vote when theirs is the last.`,
		Example: "  holdout region set east ash nyc",
		Args:    cobra.MinimumNArgs(2),
	}, func(_ *changer, args []string) (planner.Change, error) {
		if args[0] == "" {
			return planner.Change{}, errors.New("a region needs a name; to take a place out of its region, use `holdout region clear`")
		}
		return regionChange(args[0], args[1:]), nil
	}), changeCommand(&cobra.Command{
		Use:   "clear PLACE...",
		Short: "Take places out of their regions, so that each is expected to fail by itself",
		Args:  cobra.MinimumNArgs(1),
	}, func(_ *changer, args []string) (planner.Change, error) { return regionChange("", args), nil }))
	return cmd
}

func regionChange(region string, places []string) planner.Change {
	change := planner.Change{Regions: map[string]string{}}
	for _, place := range places {
		change.Regions[place] = region
	}
	return change
}
