package main

import (
	"github.com/spf13/cobra"

	"holdout/internal/cluster"
	"holdout/internal/lab/demo"
	"holdout/internal/operation"
)

// targetFlags say which cluster an operator's command is for.
type targetFlags struct{ demoDir, clusterFile string }

func (f *targetFlags) register(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.demoDir, "dir", demo.DefaultDir, "the demo's folder")
	cmd.Flags().StringVar(&f.clusterFile, "cluster", "", "the cluster file, for a cluster that is not a demo")
	cmd.MarkFlagsMutuallyExclusive("dir", "cluster")
}

func (f *targetFlags) client() (*operation.Client, error) {
	c, err := f.load()
	if err != nil {
		return nil, err
	}
	return operation.NewClient(c), nil
}

func (f *targetFlags) load() (*cluster.Cluster, error) {
	if f.clusterFile != "" {
		return cluster.Load(f.clusterFile)
	}
	return demo.LoadCluster(f.demoDir)
}
