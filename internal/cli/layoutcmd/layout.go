package layoutcmd

import (
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"holdout/internal/cli"
	"holdout/internal/cluster"
	"holdout/internal/cluster/planner"
	"holdout/internal/operator/reshape"
	"holdout/internal/storage/datadir"
)

func LayoutCommand() *cobra.Command {
	var target cli.TargetFlags
	cmd := &cobra.Command{
		Use:   "layout",
		Short: "Print the current layout as a cluster file",
		Long: `Print the current layout as a cluster file, which a new machine needs for its
first start. It has the retentions in force, and the leader's other settings and
[backup]. Each line that differs from the file that was given is named on standard
error. Machines that have run need no new file: they keep the layout in their
folders. This fails if no log answers, since the file that was given may be old.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			client, err := target.Client()
			if err != nil {
				return err
			}
			current, err := reshape.CurrentFile(cmd.Context(), client, cmd.ErrOrStderr())
			if err != nil {
				return err
			}
			text, err := current.Marshal()
			if err == nil {
				closeRedirectedOutput()
				_, err = cmd.OutOrStdout().Write(text)
			}
			return err
		},
	}
	target.Register(cmd)
	cmd.AddCommand(followCommand(), readdressCommand())
	return cmd
}

// closeRedirectedOutput keeps hash_secret from other users when the shell has created the file, with its own umask.
// A file that belongs to somebody else is theirs to protect.
func closeRedirectedOutput() {
	if info, err := os.Stdout.Stat(); err == nil && datadir.OpenToAll(info) {
		_ = os.Stdout.Chmod(0o600)
	}
}

func followCommand() *cobra.Command {
	var target cli.TargetFlags
	cmd := &cobra.Command{
		Use:   "follow",
		Short: "Show the moves and retirements under way, until they are done",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			client, err := target.Client()
			if err != nil {
				return err
			}
			if err := reshape.Follow(cmd.Context(), client, planner.Change{}, cmd.OutOrStdout()); err != nil {
				return err
			}
			_, err = fmt.Fprintln(cmd.OutOrStdout(), "Nothing is left to do.")
			return err
		},
	}
	target.Register(cmd)
	return cmd
}

func readdressCommand() *cobra.Command {
	return changeCommand(&cobra.Command{
		Use:   "readdress PROCESS [" + endpointForm + "[,CLIENT]]",
		Short: "Move a gateway, a witness, a log or a store to other addresses",
		Long: `Move a process to other addresses, as when its machine is replaced. The old one
stops by itself. Start the new one on an empty folder, or on the old one's once
that has stopped: never let two processes run on copies of one folder.`,
		Args: cobra.RangeArgs(1, 2),
	}, func(c *changer, args []string) (planner.Change, error) {
		p, form := cluster.Process(args[0]), endpointForm
		if p.Role() == cluster.RoleGateway {
			form = gatewayForm
		}
		addresses, err := c.addresses(strings.Join(args[1:], ""), form)
		return planner.Change{Readdress: p, Addresses: addresses}, err
	})
}
