package main

import (
	"context"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"holdout/internal/cluster"
	"holdout/internal/lab/demo"
	"holdout/internal/net/adminrpc"
	"holdout/internal/operator/reshape"
	"holdout/internal/operator/setup"
)

// targetFlags say which cluster an operator's command is for, and who the operator is.
type targetFlags struct {
	demoDir, clusterFile string
	login                loginFlags
	cmd                  *cobra.Command
}

func (f *targetFlags) register(cmd *cobra.Command) {
	f.registerCluster(cmd)
	f.login.register(cmd)
}

// registerFiles is for a command that asks no process, and so needs no login.
func (f *targetFlags) registerFiles(cmd *cobra.Command) {
	f.registerCluster(cmd)
	f.login.keysFlag.register(cmd)
}

func (f *targetFlags) registerCluster(cmd *cobra.Command) {
	f.cmd = cmd
	cmd.Flags().StringVar(&f.demoDir, "dir", demo.DefaultDir, "the demo's folder")
	cmd.Flags().StringVar(&f.clusterFile, "cluster", "", "the cluster file, for a cluster that is not a demo")
	cmd.MarkFlagsMutuallyExclusive("dir", "cluster")
}

// client has the current layout, even if the cluster file is old.
func (f *targetFlags) client() (*adminrpc.Client, error) {
	c, err := f.load()
	if err != nil {
		return nil, err
	}
	for _, amendment := range c.Amendments {
		fmt.Fprintf(os.Stderr, "warning: cluster file %s: settings: %s\n", f.file(), amendment)
	}
	trust, login, err := f.login.credentials(f.file())
	if err != nil {
		return nil, err
	}
	client := adminrpc.NewClient(c)
	if trust != nil {
		client.Access = adminrpc.AsUser(trust, c.ID, login)
	}
	return reshape.Refresh(context.Background(), client)
}

func (f *targetFlags) load() (*cluster.Cluster, error) {
	if f.clusterFile != "" {
		return cluster.Load(f.clusterFile)
	}
	c, err := demo.LoadCluster(f.demoDir)
	if err == nil && !f.cmd.Flags().Changed("dir") { // an operator who has forgotten --cluster must not take this for the real one
		fmt.Fprintf(f.cmd.ErrOrStderr(), "note: this is the demo in %s; give --cluster for a real cluster\n", f.demoDir)
	}
	return c, err
}

func (f *targetFlags) file() string {
	if f.clusterFile != "" {
		return f.clusterFile
	}
	return demo.ClusterFile(f.demoDir)
}

func (f *targetFlags) office() (setup.Office, error) {
	folder, secure := f.login.find(f.file())
	if !secure {
		return setup.Office{}, fmt.Errorf("there are no keys in %s; give the --cluster file that `holdout init` wrote, or the --dir of a `holdout demo --secure`", folder)
	}
	return setup.Office{Keys: folder}, nil
}

func (f *targetFlags) officeAndCluster() (setup.Office, *cluster.Cluster, error) {
	office, err := f.office()
	if err != nil {
		return office, nil, err
	}
	c, err := f.load()
	return office, c, err
}
