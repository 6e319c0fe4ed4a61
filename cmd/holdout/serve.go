package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/http"
	"os"
	"runtime"

	"github.com/spf13/cobra"

	"holdout/internal/clock"
	"holdout/internal/cluster"
	"holdout/internal/gateway"
	"holdout/internal/keys"
	"holdout/internal/lab/demo"
	"holdout/internal/lab/skew"
	"holdout/internal/lognode"
	"holdout/internal/operation"
	"holdout/internal/operator/admin"
	"holdout/internal/operator/admin/dashboard"
	"holdout/internal/operator/admin/metrics"
	"holdout/internal/operator/maintenance"
	"holdout/internal/operator/reshape"
	"holdout/internal/process"
	"holdout/internal/store"
	"holdout/internal/witness"
)

func serveCommand() *cobra.Command {
	var flags processFlags
	var keysDir keysFlag
	var insecure bool
	cmd := &cobra.Command{
		Use:   "serve PROCESS --cluster FILE --dir DIR",
		Short: "Run one process of a cluster",
		Long: `Run one process of a cluster until it is interrupted. PROCESS is SITE/log,
SITE/store-N, ENTRY/gateway or ENTRY/witness. A process that starts on an empty
folder counts as a replaced disk, and is rebuilt from the other sites.

With keys, every address speaks TLS and needs a certificate or a login. Without,
the process listens only on loopback.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			p, err := flags.process(args[0])
			if err != nil {
				return err
			}
			p.Insecure = insecure
			if folder, secure := keysDir.find(flags.clusterFile); secure {
				if insecure {
					return fmt.Errorf("--insecure, but there are keys in %s; do without one or the other", folder)
				}
				if p.Keys, err = keys.Open(folder, p.Layout.Current().ID, p.Self); errors.Is(err, fs.ErrNotExist) {
					return fmt.Errorf("%w; copy it here, and for a new process make it first with `holdout cert issue %s`", err, p.Self)
				} else if err != nil {
					return err
				}
				go p.Keys.Watch(cmd.Context(), p.Logger)
			}
			if err = serve(cmd.Context(), p); err != nil {
				p.Logger.Error("stopped", "error", err)
			}
			return err
		},
	}
	flags.register(cmd)
	keysDir.register(cmd)
	cmd.Flags().BoolVar(&insecure, "insecure", false, "listen beyond loopback without keys: whoever reaches the process can do anything")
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
			return formatFolder(p)
		},
	}
	flags.register(cmd)
	return cmd
}

type processFlags struct {
	clusterFile, dir, clockFile string
	log                         logFlags
}

func (f *processFlags) register(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.clusterFile, "cluster", "", "the cluster file, the same on every machine")
	cmd.Flags().StringVar(&f.dir, "dir", "", "the folder for all of this process's state")
	f.log.register(cmd)
	cmd.MarkFlagRequired("cluster")
	cmd.MarkFlagRequired("dir")
}

func (f *processFlags) process(name string) (process.Config, error) {
	c, err := cluster.Load(f.clusterFile)
	if err != nil {
		return process.Config{}, err
	}
	if !cluster.Process(name).WellFormed() {
		return process.Config{}, fmt.Errorf("%q is not the name of a process; there are %v", name, c.Processes())
	}
	p := process.Config{Layout: cluster.NewLive(c), Self: cluster.Process(name), Dir: f.dir, Clock: clock.System()}
	if p.Logger, err = f.log.logger(); err != nil {
		return p, err
	}
	p.Logger = p.Logger.With("process", p.Self)
	slog.SetDefault(p.Logger) // for libraries
	if f.clockFile != "" {
		p.Clock, err = skew.Follow(f.clockFile)
	}
	return p, err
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

func serve(ctx context.Context, p process.Config) error {
	switch p.Self.Role() {
	case cluster.RoleLog:
		defer runtime.KeepAlive(ballast(256 << 20))
		return run(ctx, p, lognode.Open)
	case cluster.RoleStore:
		store.LimitHeap(p.Layout.Current().Settings.StoreMemoryBytes)
		return run(ctx, p, store.Open)
	case cluster.RoleGateway:
		defer runtime.KeepAlive(ballast(128 << 20))
		return run(ctx, p, gateway.Open)
	default:
		return run(ctx, p, witness.Open)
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

// run opens the server anew after each forced recovery.
func run[Status any, Server server[Status]](ctx context.Context, p process.Config, open func(process.Config) (Server, error)) error {
	for {
		if err := runOneEra(ctx, p, open); !errors.Is(err, process.ErrNewEra) {
			return err
		}
		if ctx.Err() != nil {
			return nil
		}
		p.Logger.Warn("starting again", "why", process.ErrNewEra)
	}
}

// runOneEra opens the admin address last, so that an answer there means that the
// process has its folder and its ports.
func runOneEra[Status any, Server server[Status]](ctx context.Context, p process.Config, open func(process.Config) (Server, error)) error {
	s, err := open(p)
	if err != nil {
		return err
	}
	era := p.Layout.Current().Era.Number
	stopAdmin, err := admin.Serve(p, viewsOf(p, s, func() any { return s.Status() }), operationsOf(p, s))
	if err != nil {
		return fmt.Errorf("admin address of %s: %w", p.Self, err)
	}
	defer stopAdmin()
	ctx, stop := p.UntilDismissed(ctx)
	defer stop()
	p.Logger.Info("started", "pid", os.Getpid(), "dir", p.Dir, "tls", p.Keys != nil)
	running, stopRunning := p.UntilNewEra(context.WithoutCancel(ctx), era)
	defer stopRunning()
	defer context.AfterFunc(ctx, func() {
		if s, ok := any(s).(interface{ MakeWay(context.Context) }); ok {
			s.MakeWay(running)
		}
		stopRunning()
	})()
	if err := s.Run(running); err != nil || !errors.Is(context.Cause(running), process.ErrNewEra) {
		return err
	}
	return process.ErrNewEra
}

// operationsOf gives the function that adds the operations of every process, and the server's own.
func operationsOf(p process.Config, server any) func(*http.ServeMux) {
	return func(mux *http.ServeMux) {
		maintenance.HandleEnterEra(mux, p.Layout)
		if s, ok := server.(interface{ Operations(*http.ServeMux) }); ok {
			s.Operations(mux)
		}
	}
}

// viewsOf gives the function that adds what an operator can look at. Logs and
// gateways serve the dashboard, so that any place that is left has one.
func viewsOf(p process.Config, server any, status func() any) func(*http.ServeMux) {
	return func(mux *http.ServeMux) {
		admin.StatusView(p.Keys, status)(mux)
		reshape.HandleLayout(mux, p.Layout)
		metrics.Handle(mux, p, status)
		if log, ok := server.(*lognode.Server); ok {
			admin.HandleHistory(mux, log.History)
		}
		if role := p.Self.Role(); role == cluster.RoleLog || role == cluster.RoleGateway {
			dashboard.Handle(mux, dashboard.Options{Client: func() *operation.Client { return operation.ClientOf(p) }})
		}
	}
}
