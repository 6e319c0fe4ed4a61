package servecmd

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"holdout/internal/cli"
	"holdout/internal/cluster"
	"holdout/internal/lognode"
	"holdout/internal/net/adminrpc"
	"holdout/internal/operator/admin"
	"holdout/internal/process"
	"holdout/internal/witness"
)

func FormatCommand() *cobra.Command {
	var flags cli.ProcessFlags
	var keysDir cli.KeysFlag
	cmd := &cobra.Command{
		Use:   "format PROCESS --cluster FILE --dir DIR",
		Short: "Prepare the folder of a log or a witness for a new cluster",
		Long: `Prepare the folder of a log or a witness for a new cluster. Run it once for each
of them, before any process of the cluster first starts.

Never format a disk that replaces a lost one: it would claim the lost disk's vote
without its memory. Just serve on the empty folder. The command asks the other
processes, for up to 3 s, and refuses if they show that the cluster is not new.
It cannot tell if none of them answers.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			p, err := flags.ProcessFrom(cluster.LoadNew, args[0]) // the other processes learn the format from their first peer
			if err != nil {
				return err
			}
			if folder, secure := keysDir.Find(flags.ClusterFile); secure {
				if p.Keys, err = openKeys(folder, p); err != nil { // a founder may be formatted before it has its keys
					p.Logger.Warn("asking the other processes without keys", "error", err)
				}
			}
			return formatFolder(cmd.Context(), p)
		},
	}
	flags.Register(cmd)
	keysDir.Register(cmd)
	return cmd
}

// formatFolder touches the folder only once nothing has shown that the process has voted before.
func formatFolder(ctx context.Context, p process.Config) error {
	if p.Layout.Current().Version > 0 {
		return fmt.Errorf("this cluster has run already, and only founders are formatted; just serve %s on an empty folder", p.Self)
	}
	var prepare func(process.Config) error
	switch p.Self.Role() {
	case cluster.RoleLog:
		prepare = lognode.Format
	case cluster.RoleWitness:
		prepare = witness.Format
	default:
		return fmt.Errorf("%s needs no formatting; only logs and witnesses do", p.Self)
	}
	client := adminrpc.ClientOf(p)
	if err := cli.AwaitNames(ctx, client); err != nil {
		return err
	}
	if err := admin.CheckFounder(ctx, client, p.Self); err != nil {
		return err
	}
	return prepare(p)
}
