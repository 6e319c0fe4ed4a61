package servecmd

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"runtime"

	"holdout/internal/cluster"
	"holdout/internal/format"
	"holdout/internal/gateway"
	"holdout/internal/gateway/footprint"
	"holdout/internal/lognode"
	"holdout/internal/lognode/gcpace"
	"holdout/internal/machine"
	"holdout/internal/net/adminrpc"
	"holdout/internal/operator/admin"
	"holdout/internal/operator/admin/dashboard"
	"holdout/internal/operator/admin/metrics"
	"holdout/internal/operator/maintenance"
	"holdout/internal/operator/reshape"
	"holdout/internal/process"
	"holdout/internal/sched"
	"holdout/internal/storage/datadir"
	"holdout/internal/store"
	"holdout/internal/store/pace"
	"holdout/internal/store/storeconf"
	"holdout/internal/store/storedir"
	"holdout/internal/trail/recorder"
	"holdout/internal/witness"
)

// serve runs the server of a process's role, with its admin address, until ctx ends.
func serve(ctx context.Context, p process.Config) error {
	if err := checkOpenFiles(); err != nil {
		return err
	}
	p.MemoryBytes = machine.Memory()
	warnOfLittleMemory(p)
	sched.UseKernelTimer()
	if p.Self.Role() != cluster.RoleGateway {
		var starvation machine.Starvation
		go starvation.Run(ctx)
		p.Starvation, p.Stolen = starvation.Percent, starvation.Stolen
	}
	switch p.Self.Role() {
	case cluster.RoleLog:
		defer runtime.KeepAlive(ballast(p, 256<<20))
		gcpace.Start()
		return runGuarded(ctx, p, openLog, lognode.Needs)
	case cluster.RoleStore:
		storeconf.LimitHeap(p.StoreMemory())
		storeconf.SpreadThreads()
		p.Files = pace.Files(p.Disk(), p.Dir)
		return runGuarded(ctx, p, store.Open, storedir.Needs)
	case cluster.RoleGateway:
		defer runtime.KeepAlive(ballast(p, 128<<20))
		go footprint.LimitHeap(ctx)
		return runEras(ctx, p, gateway.Open)
	default:
		return runGuarded(ctx, p, witness.Open, witness.Needs)
	}
}

func openLog(p process.Config) (*lognode.Server, error) {
	s, err := lognode.Open(p)
	if err == nil {
		s.Snapshotter = snapshotUnattended
	}
	return s, err
}

type server[Status any] interface {
	Run(context.Context) error
	Status() Status
}

// runGuarded is runEras for a server that others count on for what it has on its disk. If that is taken out of
// its folder, the process ends as in a crash: it has nothing left to save, and must not act on a vote for another moment.
func runGuarded[Status any, Server server[Status]](ctx context.Context, p process.Config, open func(process.Config) (Server, error), needs func(string) bool) error {
	guard := datadir.NewGuard(p.Dir, func(name string) bool { return process.Needs(name) || needs(name) })
	guard.FS, p.Files = p.Disk(), guard
	running, ended := context.WithCancel(context.WithoutCancel(ctx))
	result := make(chan error, 1)
	go func() {
		defer ended()
		result <- runEras(ctx, p, open)
	}()
	if loss := guard.Patrol(running); loss != nil {
		return loss
	}
	return <-result
}

// runEras opens the server anew after each forced recovery.
func runEras[Status any, Server server[Status]](ctx context.Context, p process.Config, open func(process.Config) (Server, error)) error {
	p.Stopwatch = p.Timekeeper()
	p.Trail = recorder.New(string(p.Self), p.Clock, func() bool { return p.Layout.Current().Format >= format.Sixth })
	for {
		err := runOneEra(ctx, p, open)
		if !errors.Is(err, process.ErrNewEra) {
			return err
		}
		p.Ordered = errors.Is(err, process.ErrOrdered)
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
	ctx, stop := p.UntilDismissed(ctx)
	defer stop()
	stopAdmin, err := admin.Serve(p, viewsOf(ctx, p, s, func() any { return s.Status() }), operationsOf(p, s))
	if err != nil {
		return fmt.Errorf("admin address of %s: %w", p.Self, err)
	}
	defer stopAdmin()
	p.Logger.Info("started", "pid", os.Getpid(), "dir", p.Dir, "tls", p.Keys != nil)
	running, stopRunning := p.UntilNewEra(context.WithoutCancel(ctx), era)
	defer stopRunning()
	defer runTrail(running, p)()
	// When it is told to stop, a server first makes way, and for that it must still run.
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
		maintenance.HandleEras(mux, p.Self, p.Layout)
		if s, ok := server.(interface{ Operations(*http.ServeMux) }); ok {
			s.Operations(mux)
		}
	}
}

// viewsOf gives the function that adds what an operator can look at. Logs and
// gateways serve the dashboard, so that any place that is left has one.
func viewsOf(ctx context.Context, p process.Config, server any, status func() any) func(*http.ServeMux) {
	return func(mux *http.ServeMux) {
		admin.StatusView(p, status)(mux)
		reshape.HandleLayout(mux, p.Layout)
		metrics.Handle(mux, p, status)
		if log, ok := server.(*lognode.Server); ok {
			admin.HandleHistory(mux, log.History)
		}
		if gateway, ok := server.(*gateway.Server); ok {
			gateway.Views(mux)
			dashboard.Remember(ctx, mux, gateway.Glance)
		}
		if role := p.Self.Role(); role == cluster.RoleLog || role == cluster.RoleGateway {
			dashboard.Handle(mux, dashboard.Options{Client: func() *adminrpc.Client { return adminrpc.ClientOf(p) }, Trail: p.Trail})
		}
	}
}
