package storeconf

import (
	"fmt"
	"log/slog"
	"time"

	"holdout/internal/clock"
	"holdout/internal/keyhash"
	"holdout/internal/process"
	"holdout/internal/store/idsums"
	"holdout/internal/store/storedir"
)

// An Environment is what every part of a store is given by the process.
type Environment struct {
	Site   string
	Dir    storedir.Dir
	Secret keyhash.Secret
	Budget Budget
	Tuning Tuning
	Clock  clock.Clock
	Log    *slog.Logger
	Stop   func(error) // ends the process
}

// NewEnvironment divides the memory that the cluster file gives a store.
func NewEnvironment(config process.Config, on storedir.Dir, t Tuning, stop func(error)) (Environment, error) {
	memoryBytes := config.StoreMemory()
	if memoryBytes < MinMemoryBytes {
		return Environment{}, fmt.Errorf("store_memory must be at least %d MiB", MinMemoryBytes>>20)
	}
	return Environment{Site: config.Self.Place(), Dir: on, Secret: config.Layout.Current().HashSecret, Budget: DivideMemory(memoryBytes), Tuning: t, Clock: config.Clock, Log: config.Logger, Stop: stop}, nil
}

// Tuning holds the times and sizes that tests change.
type Tuning struct {
	KeepVersions     time.Duration // how far back an exact Fetch reaches, memory allowing
	FlushEvery       time.Duration // of a small database; bounds what a restart replays, and what the log must keep
	FetchWait        time.Duration // how long a Fetch waits for its index
	StallAfter       time.Duration // how long one Fetch may take before others should be asked
	AbandonAfter     time.Duration // how long a store whose disk has failed waits for Pebble, which may be stuck on that disk for good
	CopyRound        time.Duration // how long a source sends from one view
	CopyStall        time.Duration // how long a silent source is waited for
	CopyRetry        time.Duration // the pause after an attempt at a copy has failed
	Linger           time.Duration // how long a partition is still answered for, once the layout has taken it away
	ChecksumScanRest time.Duration // the pause before each check of all tables, and before the first rereading of summed ids
	RereadEvery      time.Duration // how long a saved sum stands in for its files, which a merge or bad memory may have spoiled

	ReconstructAfter time.Duration // how long a damaged store that no peer can offer waits before it tries its checkpoints

	// ReplayWork is how much a store lets gather between two flushes, while clients would have to wait for its restart.
	// It counts the log's writes and the store's own versions, which take about 0.3 µs each to replay.
	ReplayWork int64

	CompareRecords int // how many records a catch-up compares with a peer's at a time, at most
	IDSums         idsums.Sizes
}

// DefaultTuning is what a real store runs with.
var DefaultTuning = Tuning{
	KeepVersions:     2 * time.Second,
	FlushEvery:       5 * time.Second,
	FetchWait:        time.Second,
	StallAfter:       600 * time.Millisecond,
	AbandonAfter:     time.Second,
	CopyRound:        15 * time.Second,
	CopyStall:        5 * time.Second,
	CopyRetry:        500 * time.Millisecond,
	Linger:           2 * time.Second,
	ChecksumScanRest: time.Minute,
	RereadEvery:      7 * 24 * time.Hour,

	ReconstructAfter: time.Second,

	ReplayWork: 2_000_000,

	CompareRecords: 64 << 10,
	IDSums:         idsums.DefaultSizes,
}

// PollEvery is how often the loops look for what no message announces.
const PollEvery = 50 * time.Millisecond
