package logapi

import "holdout/internal/api/histogram"

// Meters says where writes have waited at a log since it started.
type Meters struct {
	// Executor divides the seconds for which it has led by what its executor was doing or waiting for.
	Executor map[string]float64 `json:"executor_seconds"`
	// Syncs has the time of each write and sync of its log.
	Syncs histogram.Waits `json:"syncs"`
	// Releases has, for each entry with answers that it proposed, the time until that was released.
	Releases histogram.Waits `json:"releases"`
}
