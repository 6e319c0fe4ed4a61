// Package process holds what every kind of server is started with.
package process

import (
	"log/slog"

	"holdout/internal/clock"
	"holdout/internal/cluster"
)

// Config says which process of which cluster to be.
type Config struct {
	Cluster *cluster.Cluster
	Self    cluster.Process
	Dir     string // holds all of its state
	Clock   clock.Clock
	Logger  *slog.Logger
}
