package main

import (
	"encoding/json"
	"fmt"

	"github.com/spf13/cobra"

	"holdout/internal/admin"
	"holdout/internal/cluster"
	"holdout/internal/lab/demo"
)

func statusCommand() *cobra.Command {
	var dir, clusterFile string
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Say whether the cluster is writable, who votes, and why",
		Long: `Ask every process, and say whether the cluster is writable, who votes, and why.
It answers within two seconds and exits 0, even when nothing is writable.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			c, err := loadCluster(clusterFile, dir)
			if err != nil {
				return err
			}
			status := admin.Collect(cmd.Context(), c)
			if asJSON {
				encoder := json.NewEncoder(cmd.OutOrStdout())
				encoder.SetIndent("", "  ")
				return encoder.Encode(status)
			}
			_, err = fmt.Fprint(cmd.OutOrStdout(), status)
			return err
		},
	}
	cmd.Flags().StringVar(&dir, "dir", demo.DefaultDir, "the demo's folder")
	cmd.Flags().StringVar(&clusterFile, "cluster", "", "the cluster file, for a cluster that is not a demo")
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	cmd.MarkFlagsMutuallyExclusive("dir", "cluster")
	return cmd
}

func loadCluster(file, demoDir string) (*cluster.Cluster, error) {
	if file != "" {
		return cluster.Load(file)
	}
	return demo.LoadCluster(demoDir)
}
