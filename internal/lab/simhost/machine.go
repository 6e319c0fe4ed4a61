// Package simhost runs one real server on a simulated disk, clock and network,
// inside a testing/synctest bubble.
//
// A goroutine cannot be killed. So a crash cuts the server off from its network and
// its disk at one instant, and lets it wind down where nobody can see it.
package simhost

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"sync/atomic"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/gateway"
	"holdout/internal/lab/simnet"
	"holdout/internal/lognode"
	"holdout/internal/process"
	"holdout/internal/store"
	"holdout/internal/witness"
)

const dir = "/data"

// Options describe a machine.
type Options struct {
	Name      cluster.Process
	Network   *simnet.Network
	Clock     *Clock
	DiskBytes uint64
	SyncTime  time.Duration
	Dice      *rand.Rand // decides what a crash leaves
	// Log gives the logger for one start, which must fall silent once that start is over.
	Log func(over *atomic.Bool) *slog.Logger
	// Failed is told, from any goroutine, why a server would not start or has stopped by itself.
	Failed func(error)
}

// Machine runs one process. One goroutine at a time may use it.
type Machine struct {
	Options
	image   Image
	current *start // nil while it is down

	starvation atomic.Uint32
}

// start is one life of the process.
type start struct {
	config process.Config
	host   *simnet.Host
	disk   *disk
	stop   context.CancelFunc
	over   atomic.Bool
	server atomic.Pointer[Server] // nil until it has opened
	ended  chan struct{}
}

// Server is a *lognode.Server, a *store.Server, a *gateway.Server or a *witness.Server.
type Server interface{ Run(context.Context) error }

// New makes a machine that is down, with an empty disk.
func New(o Options) *Machine { return &Machine{Options: o, image: emptyImage()} }

// Format prepares the disk of a founding member.
func (m *Machine) Format(layout *cluster.Cluster) error {
	switch config := m.prepare(layout).config; m.Name.Role() {
	case cluster.RoleLog:
		return lognode.Format(config)
	case cluster.RoleWitness:
		return witness.Format(config)
	}
	return nil
}

func (m *Machine) prepare(layout *cluster.Cluster) *start {
	s := &start{host: m.Network.Attach(string(m.Name)), ended: make(chan struct{})}
	s.disk = &disk{FS: m.image.files, capacity: m.DiskBytes, syncTime: m.SyncTime}
	s.config = process.Config{
		Layout: cluster.NewLive(layout), Self: m.Name, Dir: dir,
		Clock: m.Clock, Logger: m.Log(&s.over), Files: s.disk, Sockets: s.host,
		Starvation: func() uint8 { return uint8(m.starvation.Load()) },
	}
	return s
}

// Start boots a machine that is down, with this layout as its cluster file.
func (m *Machine) Start(layout *cluster.Cluster) {
	s := m.prepare(layout)
	ctx, stop := context.WithCancel(context.Background())
	m.current, s.stop = s, stop
	go func() {
		defer close(s.ended)
		if err := s.run(ctx); err != nil && !s.over.Load() {
			m.Failed(err)
		}
	}()
}

func (s *start) run(ctx context.Context) error {
	server, err := open(s.config)
	if err != nil {
		if kept, _ := process.KeptLayout(s.disk, dir, s.config.Layout.Current()); kept != nil && kept.Gone(s.config.Self) {
			return nil // it is right to refuse
		}
		return err
	}
	s.server.Store(&server)
	defer s.server.Store(nil)
	ctx, stop := s.config.UntilDismissed(ctx)
	defer stop()
	return server.Run(ctx)
}

func open(config process.Config) (Server, error) {
	switch config.Self.Role() {
	case cluster.RoleLog:
		return lognode.Open(config)
	case cluster.RoleStore:
		return store.Open(config)
	case cluster.RoleGateway:
		return gateway.OpenSharded(config, 2) // whatever cores the test has
	}
	return witness.Open(config)
}

// Server is the running server, or nil.
func (m *Machine) Server() Server {
	if m.current != nil {
		if server := m.current.server.Load(); server != nil {
			return *server
		}
	}
	return nil
}

// Up reports whether it has been started, and has not crashed since.
func (m *Machine) Up() bool { return m.current != nil }

// Layout is the newest that a machine that is up knows of.
func (m *Machine) Layout() *cluster.Cluster { return m.current.config.Layout.Current() }

// Operations gives what a running server offers to an operator.
func (m *Machine) Operations() http.Handler {
	mux := http.NewServeMux()
	if server, ok := m.Server().(interface{ Operations(*http.ServeMux) }); ok {
		server.Operations(mux)
	}
	return mux
}

// Kill ends the process. Its kernel closes its connections, and keeps what it wrote.
func (m *Machine) Kill() { m.crash(false, 100) }

// CutPower loses some or all of what was not synced, and tells no peer.
func (m *Machine) CutPower() { m.crash(true, []int{0, 0, 50}[m.Dice.IntN(3)]) }

func (m *Machine) crash(silent bool, unsyncedPercent int) {
	s := m.current
	if s == nil {
		return
	}
	m.current = nil
	s.over.Store(true)
	s.host.Detach(silent)
	m.image = m.image.afterCrash(unsyncedPercent, m.Dice)
	s.disk.stalled.Store(false)
	s.stop()
}

// CutPowerAtSync waits for the process to begin a sync, and cuts the power before that one
// ends. Left to chance, a crash would never fall between two steps that take no time.
func (m *Machine) CutPowerAtSync(skip int, patience time.Duration) {
	s, reached, crashed := m.current, make(chan struct{}, 1), make(chan struct{})
	if s == nil {
		return
	}
	var trap func()
	trap = func() {
		if skip--; skip >= 0 {
			s.disk.trap.Store(&trap)
			return
		}
		reached <- struct{}{}
		<-crashed
	}
	s.disk.trap.Store(&trap)
	select {
	case <-reached:
	case <-time.After(patience):
	}
	m.CutPower()
	close(crashed)
}

// Stop ends the process in good order, as a signal would, and waits for that.
func (m *Machine) Stop() {
	s := m.current
	if s == nil {
		return
	}
	if server, ok := m.Server().(interface{ MakeWay(context.Context) }); ok {
		server.MakeWay(context.Background())
	}
	s.stop()
	select {
	case <-s.ended:
	case <-time.After(time.Minute):
		m.Failed(errors.New("it does not stop when it is told to"))
	}
	m.Kill()
}

// Pause holds up all that the process sends and receives, or lets it go on. With its clock
// stopped too, it can decide nothing meanwhile, which is as near as goroutines come to a freeze.
func (m *Machine) Pause(paused bool) {
	if m.current != nil {
		m.current.host.Pause(paused)
	}
}

// StallDisk has a log's or a witness's syncs hang, or finish. A restart ends the stall.
func (m *Machine) StallDisk(stalled bool) {
	if m.current != nil {
		m.current.disk.stalled.Store(stalled)
	}
}

// SlowDisk has each of those syncs take so much longer, until a restart.
func (m *Machine) SlowDisk(extra time.Duration) {
	if m.current != nil {
		m.current.disk.slowBy.Store(int64(extra))
	}
}

// CapDisk lets those syncs carry only so many bytes a second, until a restart. Zero lifts the cap.
func (m *Machine) CapDisk(bytesPerSecond int64) {
	var q *quota
	if bytesPerSecond != 0 {
		q = &quota{bytesPerSecond: bytesPerSecond}
	}
	if m.current != nil {
		m.current.disk.quota.Store(q)
	}
}

// ReportStarvation sets what the process measures of that. It slows nothing by itself.
func (m *Machine) ReportStarvation(percent uint8) { m.starvation.Store(uint32(percent)) }

// Snapshot copies what a power cut would leave on the disk.
func (m *Machine) Snapshot() Image { return m.image.afterCrash(0, nil) }

// Restore gives a machine that is down an old disk.
func (m *Machine) Restore(old Image) { m.image = old.afterCrash(0, nil) }

// Wipe gives a machine that is down an empty disk.
func (m *Machine) Wipe() { m.image = emptyImage() }
