package cli

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"holdout/internal/cluster"
	"holdout/internal/cluster/demodir"
	"holdout/internal/net/adminrpc"
	"holdout/internal/operator/reshape"
	"holdout/internal/operator/setup"
)

// TargetFlags say which cluster an operator's command is for, and who the operator is.
type TargetFlags struct {
	DemoDir, ClusterFile string
	Login                LoginFlags
	cmd                  *cobra.Command
}

func (f *TargetFlags) Register(cmd *cobra.Command) {
	f.RegisterCluster(cmd)
	f.Login.Register(cmd)
}

// RegisterFiles is for a command that asks no process, and so needs no login.
func (f *TargetFlags) RegisterFiles(cmd *cobra.Command) {
	f.RegisterCluster(cmd)
	f.Login.KeysFlag.Register(cmd)
}

func (f *TargetFlags) RegisterCluster(cmd *cobra.Command) {
	f.cmd = cmd
	cmd.Flags().StringVar(&f.DemoDir, "dir", demodir.Default, "the demo's folder")
	cmd.Flags().StringVar(&f.ClusterFile, "cluster", "", "the cluster file, for a cluster that is not a demo")
	cmd.MarkFlagsMutuallyExclusive("dir", "cluster")
}

// Client has a log's layout, even if the cluster file is old. If no log answers, it has the file's.
func (f *TargetFlags) Client() (*adminrpc.Client, error) {
	return f.refreshedClient(f.Context())
}

// CurrentClient is for a command that speaks for every process. It has the layout from the logs, or fails.
func (f *TargetFlags) CurrentClient(ctx context.Context) (*adminrpc.Client, error) {
	client, err := f.refreshedClient(ctx)
	if err != nil {
		return nil, err
	}
	current, err := reshape.Current(ctx, client)
	if err != nil {
		return nil, err
	}
	return client.For(current), nil
}

func (f *TargetFlags) refreshedClient(ctx context.Context) (*adminrpc.Client, error) {
	client, err := f.FileClient()
	if err != nil {
		return nil, err
	}
	return reshape.Refresh(ctx, client)
}

// FileClient has the layout of the cluster file, which may be old.
func (f *TargetFlags) FileClient() (*adminrpc.Client, error) { return f.fileClient(false) }

// HastyClient is FileClient for a command that only reports.
func (f *TargetFlags) HastyClient() (*adminrpc.Client, error) { return f.fileClient(true) }

func (f *TargetFlags) fileClient(hasty bool) (*adminrpc.Client, error) {
	c, err := f.Load()
	if err != nil {
		return nil, err
	}
	for _, amendment := range c.Amendments {
		fmt.Fprintf(os.Stderr, "warning: cluster file %s: settings: %s\n", f.File(), amendment)
	}
	trust, login, err := f.Login.Credentials(f.File())
	if err != nil {
		return nil, err
	}
	client := adminrpc.NewClient(c)
	if trust != nil {
		folder, _ := f.Login.Find(f.File())
		client.Access = adminrpc.AsUserWithFolder(folder, trust, c.ID, login)
	}
	client.Hasty = hasty
	client.OfferReports(f.Context())
	return client, AwaitNames(f.Context(), client)
}

// Context is that of the running command.
func (f *TargetFlags) Context() context.Context { return cmp.Or(f.cmd.Context(), context.Background()) }

// AwaitNames tells the operator of a lookup that is slow or fails. The report of a hasty client names a failure itself.
func AwaitNames(ctx context.Context, client *adminrpc.Client) error {
	note := time.AfterFunc(time.Second, func() {
		fmt.Fprintln(os.Stderr, "note: waiting for the lookup of the cluster's host names; a name server in /etc/resolv.conf may be down")
	})
	client.AwaitNames(ctx)
	if note.Stop(); ctx.Err() != nil || client.Hasty {
		return context.Cause(ctx)
	}
	unfound := slices.DeleteFunc(slices.Clone(client.Cluster.Processes()), func(p cluster.Process) bool { return client.LookupProblem(p) == nil })
	if len(unfound) > 0 {
		fmt.Fprintf(os.Stderr, "warning: %d of the processes cannot be asked, and may seem down. For %s, %v\n", len(unfound), unfound[0], client.LookupProblem(unfound[0]))
	}
	return nil
}

func (f *TargetFlags) Load() (*cluster.Cluster, error) {
	if f.ClusterFile != "" {
		return cluster.Load(f.ClusterFile)
	}
	c, err := demodir.Load(f.DemoDir)
	if err == nil && !f.cmd.Flags().Changed("dir") { // an operator who has forgotten --cluster must not take this for the real one
		fmt.Fprintf(f.cmd.ErrOrStderr(), "note: this is the demo in %s; give --cluster for a real cluster\n", f.DemoDir)
	}
	return c, err
}

// NamesACluster reports whether the flags lead to a cluster file. The default demo counts if it is there, and no other keys were given.
func (f *TargetFlags) NamesACluster() bool {
	_, err := os.Stat(f.File())
	return f.ClusterFile != "" || f.cmd.Flags().Changed("dir") || err == nil && f.Login.keysDir == ""
}

func (f *TargetFlags) File() string {
	if f.ClusterFile != "" {
		return f.ClusterFile
	}
	return demodir.File(f.DemoDir)
}

func (f *TargetFlags) Office() (setup.Office, error) {
	folder, secure := f.Login.Find(f.File())
	if !secure {
		return setup.Office{}, fmt.Errorf("there are no keys in %s; give the --cluster file that `holdout init` wrote, or the --dir of a `holdout demo --secure`", folder)
	}
	return setup.Office{Keys: folder}, nil
}

func (f *TargetFlags) OfficeAndCluster() (setup.Office, *cluster.Cluster, error) {
	office, err := f.Office()
	if err != nil {
		return office, nil, err
	}
	c, err := f.Load()
	return office, c, err
}
