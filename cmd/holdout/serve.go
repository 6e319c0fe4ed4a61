package main

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"runtime"

	"github.com/spf13/cobra"

	"holdout/internal/admin"
	"holdout/internal/clock"
	"holdout/internal/cluster"
	"holdout/internal/gateway"
	"holdout/internal/lab/demo"
	"holdout/internal/lab/skew"
	"holdout/internal/lognode"
	"holdout/internal/store"
	"holdout/internal/witness"
)

func serveCommand() *cobra.Command {
	var flags processFlags
	cmd := &cobra.Command{
		Use:   "serve PROCESS --cluster FILE --dir DIR",
		Short: "Run one process of a cluster",
		Long: `Run one process of a cluster until it is interrupted. PROCESS is SITE/log,
SITE/store-N, ENTRY/gateway or ENTRY/witness. A process that starts on an empty
folder counts as a replaced disk, and is rebuilt from the other sites.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			p, err := flags.process(args[0])
			if err != nil {
				return err
			}
			return p.serve(cmd.Context())
		},
	}
	flags.register(cmd)
	cmd.Flags().StringVar(&flags.clockFile, demo.ClockFlag, "", "follow a demo's clock faults; never for production")
	cmd.Flags().MarkHidden(demo.ClockFlag)
	return cmd
}

func formatCommand() *cobra.Command {
	var flags processFlags
	cmd := &cobra.Command{
		Use:   "format PROCESS --cluster FILE --dir DIR",
		Short: "Prepare the folder of a log or a witness for a new cluster",
		Long: `Prepare the folder of a log or a witness for a new cluster. Run it once for each
of them, before any process of the cluster first starts.

Never format a disk that replaces a lost one: it would claim the lost disk's vote
without its memory. Just serve on the empty folder.`,
		Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			p, err := flags.process(args[0])
			if err != nil {
				return err
			}
			return p.format()
		},
	}
	flags.register(cmd)
	return cmd
}

type processFlags struct{ clusterFile, dir, clockFile string }

func (f *processFlags) register(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.clusterFile, "cluster", "", "the cluster file, the same on every machine")
	cmd.Flags().StringVar(&f.dir, "dir", "", "the folder for all of this process's state")
	cmd.MarkFlagRequired("cluster")
	cmd.MarkFlagRequired("dir")
}

// process is what every kind of server is configured with.
type process struct {
	cluster *cluster.Cluster
	self    cluster.Process
	dir     string
	clock   clock.Clock
	logger  *slog.Logger
}

func (f *processFlags) process(name string) (*process, error) {
	c, err := cluster.Load(f.clusterFile)
	if err != nil {
		return nil, err
	}
	p := &process{cluster: c, self: cluster.Process(name), dir: f.dir, clock: clock.System()}
	if !c.Has(p.self) {
		return nil, fmt.Errorf("%s has no process %q; it has %v", f.clusterFile, name, c.Processes())
	}
	p.logger = slog.New(slog.NewTextHandler(os.Stderr, nil))
	if f.clockFile != "" {
		p.clock, err = skew.Follow(f.clockFile)
	}
	return p, err
}

func (p *process) format() error {
	switch p.self.Role() {
	case cluster.RoleLog:
		return lognode.Format(lognode.Config{Cluster: p.cluster, Self: p.self, Dir: p.dir, Clock: p.clock, Logger: p.logger})
	case cluster.RoleWitness:
		return witness.Format(witness.Config{Cluster: p.cluster, Self: p.self, Dir: p.dir, Clock: p.clock, Logger: p.logger})
	}
	return fmt.Errorf("%s needs no formatting; only logs and witnesses do", p.self)
}

func (p *process) serve(ctx context.Context) error {
	switch p.self.Role() {
	case cluster.RoleLog:
		defer runtime.KeepAlive(ballast(256 << 20))
		return run(ctx, p, lognode.Open, lognode.Config{Cluster: p.cluster, Self: p.self, Dir: p.dir, Clock: p.clock, Logger: p.logger})
	case cluster.RoleStore:
		store.LimitHeap(p.cluster.Settings.StoreMemoryBytes)
		return run(ctx, p, store.Open, store.Config{Cluster: p.cluster, Self: p.self, Dir: p.dir, Clock: p.clock, Logger: p.logger})
	case cluster.RoleGateway:
		defer runtime.KeepAlive(ballast(128 << 20))
		return run(ctx, p, gateway.Open, gateway.Config{Cluster: p.cluster, Self: p.self, Dir: p.dir, Clock: p.clock, Logger: p.logger})
	default:
		return run(ctx, p, witness.Open, witness.Config{Cluster: p.cluster, Self: p.self, Dir: p.dir, Clock: p.clock, Logger: p.logger})
	}
}

// ballast lets this much more garbage gather before a collection. A process
// that keeps little and passes on much would otherwise collect a hundred times a
// second. It is never touched, so it takes no memory itself.
func ballast(bytes int) []byte { return make([]byte, bytes) }

type server[Status any] interface {
	Run(context.Context) error
	Status() Status
}

// run opens the admin address last, so that an answer there means that the
// process has its folder and its ports.
func run[Config, Status any, Server server[Status]](ctx context.Context, p *process, open func(Config) (Server, error), config Config) error {
	s, err := open(config)
	if err != nil {
		return err
	}
	stopAdmin, err := admin.Serve(p.cluster, p.self, func() any { return s.Status() })
	if err != nil {
		return fmt.Errorf("admin address of %s: %w", p.self, err)
	}
	defer stopAdmin()
	p.logger.Info("started", "process", p.self, "pid", os.Getpid(), "dir", p.dir)
	return s.Run(ctx)
}
