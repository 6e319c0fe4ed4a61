package layoutcmd

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"holdout/internal/cluster"
	"holdout/internal/cluster/planner"
)

func SiteCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "site", Short: "Add a site to a live cluster, or retire one for good"}
	cmd.AddCommand(siteAddCommand(), retireCommand("site", func(c *cluster.Cluster, name string) bool { return c.Has(cluster.LogAt(name)) }))
	return cmd
}

func EntryCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "entry", Short: "Add an entry point to a live cluster, or retire one for good"}
	cmd.AddCommand(entryAddCommand(), retireCommand("entry point", func(c *cluster.Cluster, name string) bool { return c.Has(cluster.WitnessAt(name)) }))
	return cmd
}

const proxyUsage = "the HTTP proxy through which it reaches other places, if any"

func siteAddCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "add NAME [--log " + endpointForm + " --store " + endpointForm + " ...]",
		Short: "Add a site, which copies the data from the others and then votes",
		Long: `Add a site, which copies the data from the others and then votes. If its region has
a site already, it becomes that site's twin, and stands by while other regions vote.`,
		Args: cobra.ExactArgs(1),
	}
	flags := cmd.Flags()
	log := flags.String("log", "", "the addresses of its log; a demo needs none")
	stores := flags.StringArray("store", nil, "the addresses of a store, once for each")
	count := flags.Int("count", 2, "how many stores, in a demo")
	copies := flags.Int("copies", 1, "how many of its stores hold each partition")
	region := flags.String("region", "", regionUsage)
	proxy := flags.String("proxy", "", proxyUsage)
	return changeCommand(cmd, func(c *changer, args []string) (planner.Change, error) {
		site := &cluster.Site{Name: args[0], Region: *region, Copies: *copies, Proxy: c.proxy(*proxy)}
		endpoints, err := eachOrSpare(*stores, *count, c.endpoint)
		for _, endpoint := range endpoints {
			site.Stores = append(site.Stores, cluster.Store{Endpoint: endpoint})
		}
		if err == nil {
			site.Log, err = c.endpoint(*log)
		}
		return planner.Change{AddSite: site}, err
	})
}

func entryAddCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "add NAME [--gateway " + gatewayForm + " ... --witness " + endpointForm + "]",
		Short: "Add an entry point, with its gateways and its witness",
		Args:  cobra.ExactArgs(1),
	}
	flags := cmd.Flags()
	given := flags.StringArray("gateway", nil, "the addresses of a gateway, once for each; a demo needs none")
	count := flags.Int("count", 1, "how many gateways, in a demo")
	witness := flags.String("witness", "", "the addresses of its witness")
	// This puts a tie-breaker in a further region without the cost of a gateway. It is off because an entry point is normally there for
	// clients. Turn it on for a place that has none. See journal/regions.md.
	witnessOnly := flags.Bool("witness-only", false, "give it no gateway, so that it only breaks ties")
	region := flags.String("region", "", regionUsage)
	proxy := flags.String("proxy", "", proxyUsage)
	cmd.MarkFlagsMutuallyExclusive("witness-only", "gateway")
	cmd.MarkFlagsMutuallyExclusive("witness-only", "count")
	return changeCommand(cmd, func(c *changer, args []string) (planner.Change, error) {
		if *witnessOnly {
			*count = 0
		} else if len(*given) == 0 && *count < 1 {
			return planner.Change{}, fmt.Errorf("entry point %s would have no gateway: it needs at least one, or --witness-only", args[0])
		}
		gateways, gatewayErr := eachOrSpare(*given, *count, c.gateway)
		witnessAt, witnessErr := c.endpoint(*witness)
		if err := errors.Join(gatewayErr, witnessErr); err != nil {
			return planner.Change{}, err
		}
		return planner.Change{AddEntry: &cluster.Entry{
			Name: args[0], Region: *region, Proxy: c.proxy(*proxy), Gateways: gateways, Witness: witnessAt,
		}}, nil
	})
}

func retireCommand(kind string, isKind func(*cluster.Cluster, string) bool) *cobra.Command {
	return changeCommand(&cobra.Command{
		Use:   "retire NAME",
		Short: "Vote out the " + kind + ", dead or alive, and remove it; it can never rejoin",
		Args:  cobra.ExactArgs(1),
	}, func(c *changer, args []string) (planner.Change, error) {
		if !isKind(c.client.Cluster, args[0]) {
			return planner.Change{}, fmt.Errorf("there is no %s %q; `holdout status` lists them", kind, args[0])
		}
		return planner.Change{Retire: args[0]}, nil
	})
}
