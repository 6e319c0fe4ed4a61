package simtest

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"holdout/internal/clock"
	"holdout/internal/cluster"
	"holdout/internal/lab/ports"
	"holdout/internal/lab/simnet"
	"holdout/internal/process"
)

// Env is the clock and the network that the processes of one test share.
type Env struct {
	// FirstPort is the first of ports.Count loopback ports that belong to the test.
	FirstPort int
	network   *simnet.Network // nil on the real clock
}

// NewEnv gives a test in virtual time a network in memory, and any other test real sockets.
func NewEnv(t testing.TB) *Env {
	if !isVirtual() {
		return &Env{FirstPort: ports.Reserve(t)}
	}
	return &Env{FirstPort: 8000, network: simnet.New(loopbackDelay)}
}

// loopbackDelay is never zero, or two processes that answer each other at once would stop
// the clock. It varies so that messages on different connections can overtake each other.
func loopbackDelay(_, _ string) time.Duration {
	return 50*time.Microsecond + rand.N(200*time.Microsecond)
}

// Config describes a process that has no directory and discards what it logs.
func (e *Env) Config(layout *cluster.Cluster, self cluster.Process) process.Config {
	config := process.Config{Layout: cluster.NewLive(layout), Self: self, Clock: Clock(), Logger: slog.New(slog.DiscardHandler)}
	if e.network != nil {
		config.Sockets = e.network.Attach(string(self))
	} else {
		AwaitChildStarts()
	}
	return config
}

// Clock gives a clock that keeps the caller's time, whether that is virtual or real.
// clock.System asks the kernel for its monotonic reading, and so ignores virtual time.
func Clock() clock.Clock {
	if isVirtual() {
		return virtualClock{}
	}
	return clock.System()
}

// virtualEpoch is the time at which package synctest starts every test.
var virtualEpoch = time.Date(2000, time.January, 1, 0, 0, 0, 0, time.UTC)

func isVirtual() bool { return time.Now().UTC().Year() == virtualEpoch.Year() }

type virtualClock struct{}

func (virtualClock) Wall() time.Time { return time.Now() }

// Monotonic reads as on a machine that had been up for an hour when the test began.
func (virtualClock) Monotonic() time.Duration { return time.Hour + time.Since(virtualEpoch) }

// Network is for imposing faults on the links. It is nil on the real clock.
func (e *Env) Network() *simnet.Network { return e.network }
