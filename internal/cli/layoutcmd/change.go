package layoutcmd

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"holdout/internal/cli"
	"holdout/internal/cluster"
	"holdout/internal/cluster/planner"
	"holdout/internal/lab/demo"
	"holdout/internal/net/adminrpc"
	"holdout/internal/operator/admin"
	"holdout/internal/operator/reshape"
)

// changer is what a command that changes the layout works with.
type changer struct {
	cli.ConsentFlags
	cmd    *cobra.Command
	client *adminrpc.Client
	spare  *demo.Spare // nil unless it is a demo
}

// changeCommand completes a command. It has the leader make the change that the
// arguments stand for, and follows it to its end.
func changeCommand(cmd *cobra.Command, changeOf func(c *changer, args []string) (planner.Change, error)) *cobra.Command {
	var target cli.TargetFlags
	var noWait bool
	c := &changer{cmd: cmd}
	target.Register(cmd)
	c.Register(cmd)
	// This returns before any data has moved, which can take hours. It is off because a script would take the change for finished. Turn
	// it on if you watch with `holdout layout follow` instead. See journal/layout.md.
	cmd.Flags().BoolVar(&noWait, "no-wait", false, "return once the change is in the layout, and leave the rest to the cluster")
	cmd.RunE = func(_ *cobra.Command, args []string) (err error) {
		if c.client, err = target.Client(); err != nil {
			return err
		}
		if target.ClusterFile == "" {
			c.spare = demo.SpareIn(c.client.Cluster)
		}
		change, err := changeOf(c, args)
		if err != nil {
			return err
		}
		if err := c.order(change); err != nil || noWait {
			return err
		}
		if err := reshape.Follow(cmd.Context(), c.client, change, cmd.OutOrStdout()); err != nil {
			return err
		}
		_, err = fmt.Fprintln(cmd.OutOrStdout(), "Done.")
		return err
	}
	return cmd
}

func (c *changer) order(change planner.Change) error {
	before := c.client.Cluster
	_, what, err := change.Apply(before)
	if err != nil {
		return err
	}
	if err := c.confirmLoss(change); err != nil {
		return err
	}
	if c.client, err = reshape.Make(c.cmd.Context(), c.client, change); err != nil {
		return err
	}
	fmt.Fprintf(c.cmd.OutOrStdout(), "Layout %d: %s.\n", c.client.Cluster.Version, what)
	if c.spare == nil {
		explainStarts(c.cmd.OutOrStdout(), before, c.client.Cluster)
	}
	return nil
}

// confirmLoss asks before a change that leaves less redundancy, or cannot be undone.
func (c *changer) confirmLoss(change planner.Change) error {
	if place := change.Retire; place != "" {
		warning := admin.CollectPatiently(c.cmd.Context(), c.client).Without(place)
		return c.Confirm(c.cmd, strings.TrimSpace(warning+"\n"+place+" can never rejoin, and its data and its name can never be used again."), place)
	}
	if store, ok := c.client.Cluster.Store(change.Readdress); ok { // the leader refuses one that runs, but a dead machine's disk must be able to move
		if contested := store.MayBeRight(c.client.Cluster.Disputed); contested.Len() > 0 {
			return c.Confirm(c.cmd, fmt.Sprintf("The copies of partitions %v differ, and %s may have the only right one. "+
				"Stop it first, and start it at the new address on its old folder, never on an empty one.", contested, change.Readdress), "yes")
		}
	}
	if site, ok := c.client.Cluster.Site(change.Site); ok && change.Copies != 0 && change.Copies < site.Copies {
		return c.Confirm(c.cmd, fmt.Sprintf("With one copy, %s has a hole whenever one of its stores is down; as the last site it would then refuse writes.", site.Name), "yes")
	}
	return nil
}

// explainStarts tells the operator of a real cluster what the demo does by itself.
func explainStarts(out io.Writer, before, after *cluster.Cluster) {
	starts := slices.DeleteFunc(after.Processes(), func(p cluster.Process) bool { return slices.Equal(before.Addresses(p), after.Addresses(p)) })
	if len(starts) == 0 {
		return
	}
	fmt.Fprintln(out, "Get a cluster file from `holdout layout` and, if there are keys, a certificate for each new process from `holdout cert issue`.")
	fmt.Fprintln(out, "Take them to the machines, format nothing, and run:")
	for _, p := range starts {
		fmt.Fprintf(out, "  holdout serve %s --cluster FILE --dir DIR    # on %s\n", p, after.Endpoint(p).Peer)
	}
}

// The forms of a process's addresses on the command line.
const (
	endpointForm = "PEER,ADMIN"
	gatewayForm  = "PEER,ADMIN,CLIENT"
)

// addresses splits what the operator gave. If that is nothing, a demo has ports to spare.
func (c *changer) addresses(given, form string) ([]string, error) {
	count := strings.Count(form, ",") + 1
	if given == "" && c.spare != nil {
		return c.spare.Take(count)
	}
	if addresses := strings.Split(given, ","); len(addresses) == count {
		return addresses, nil
	}
	return nil, fmt.Errorf("give the addresses as %s, each of them host:port, and not %q; see `%s --help`", form, given, c.cmd.CommandPath())
}

func (c *changer) endpoint(given string) (cluster.Endpoint, error) {
	addresses, err := c.addresses(given, endpointForm)
	if err != nil {
		return cluster.Endpoint{}, err
	}
	return cluster.Endpoint{Peer: addresses[0], Admin: addresses[1]}, nil
}

func (c *changer) gateway(given string) (cluster.Gateway, error) {
	addresses, err := c.addresses(given, gatewayForm)
	if err != nil {
		return cluster.Gateway{}, err
	}
	return cluster.Gateway{Endpoint: cluster.Endpoint{Peer: addresses[0], Admin: addresses[1]}, Client: addresses[2]}, nil
}

// eachOrSpare reads the addresses of the processes that were given, or else takes spare ones for count of them.
func eachOrSpare[T any](given []string, count int, read func(string) (T, error)) ([]T, error) {
	if len(given) == 0 {
		given = make([]string, min(max(count, 0), cluster.Partitions))
	}
	all := make([]T, len(given))
	for i, text := range given {
		var err error
		if all[i], err = read(text); err != nil {
			return nil, err
		}
	}
	return all, nil
}

// proxy is the one that was given, or a demo's link simulator.
func (c *changer) proxy(given string) string {
	if c.spare != nil {
		return c.spare.Proxy()
	}
	return given
}
