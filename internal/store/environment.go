package store

import (
	"fmt"
	"log/slog"
	"time"

	"holdout/internal/clock"
	"holdout/internal/keyhash"
	"holdout/internal/process"
)

// Environment is what a replica needs from its server.
type Environment struct {
	Dir    Dir
	secret keyhash.Secret
	budget budget
	tuning tuning
	clock  clock.Clock
	log    *slog.Logger
	stop   func(error) // ends the process
}

func newEnvironment(config process.Config, on Dir, t tuning, stop func(error)) (Environment, error) {
	memoryBytes := config.Layout.Current().Settings.StoreMemoryBytes
	if memoryBytes < minMemoryBytes {
		return Environment{}, fmt.Errorf("store_memory must be at least %d MiB", minMemoryBytes>>20)
	}
	return Environment{Dir: on, secret: config.Layout.Current().HashSecret, budget: DivideMemory(memoryBytes), tuning: t, clock: config.Clock, log: config.Logger, stop: stop}, nil
}

// tuning holds the times that tests shorten or lengthen.
type tuning struct {
	keepVersions     time.Duration // how far back an exact Fetch reaches, memory allowing
	flushEvery       time.Duration // of a small database; bounds what a restart replays, and what the log must keep
	fetchWait        time.Duration // how long a Fetch waits for its index
	stallAfter       time.Duration // how long one Fetch may take before others should be asked
	copyRound        time.Duration // how long a source sends from one view
	copyStall        time.Duration // how long a silent source is waited for
	copyRetry        time.Duration // the pause after an attempt at a copy has failed
	linger           time.Duration // how long a partition is still answered for, once the layout has taken it away
	checksumScanRest time.Duration // the pause before each check of all tables

	reconstructAfter time.Duration // how long a damaged store that no peer can supply waits before it tries its checkpoints
}

var defaultTuning = tuning{
	keepVersions:     2 * time.Second,
	flushEvery:       5 * time.Second,
	fetchWait:        time.Second,
	stallAfter:       600 * time.Millisecond,
	copyRound:        15 * time.Second,
	copyStall:        5 * time.Second,
	copyRetry:        500 * time.Millisecond,
	linger:           2 * time.Second,
	checksumScanRest: time.Minute,

	reconstructAfter: time.Second,
}

// pollEvery is how often the loops look for what no message announces.
const pollEvery = 50 * time.Millisecond
