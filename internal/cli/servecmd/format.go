package servecmd

import (
	"fmt"

	"github.com/spf13/cobra"

	"holdout/internal/cli"
	"holdout/internal/cluster"
	"holdout/internal/lognode"
	"holdout/internal/process"
	"holdout/internal/witness"
)

func FormatCommand() *cobra.Command {
	var flags cli.ProcessFlags
	cmd := &cobra.Command{
		Use:   "format PROCESS --cluster FILE --dir DIR",
		Short: "Prepare the folder of a log or a witness for a new cluster",
		Long: `Prepare the folder of a log or a witness for a new cluster. Run it once for each
of them, before any process of the cluster first starts.

Never format a disk that replaces a lost one: it would claim the lost disk's vote
without its memory. Just serve on the empty folder.`,
		Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			p, err := flags.ProcessFrom(cluster.LoadNew, args[0]) // the other processes learn the format from their first peer
			if err != nil {
				return err
			}
			return formatFolder(p)
		},
	}
	flags.Register(cmd)
	return cmd
}

func formatFolder(p process.Config) error {
	if p.Layout.Current().Version > 0 {
		return fmt.Errorf("this cluster has run already, and only founders are formatted; just serve %s on an empty folder", p.Self)
	}
	switch p.Self.Role() {
	case cluster.RoleLog:
		return lognode.Format(p)
	case cluster.RoleWitness:
		return witness.Format(p)
	}
	return fmt.Errorf("%s needs no formatting; only logs and witnesses do", p.Self)
}
