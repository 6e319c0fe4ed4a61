package store

import (
	"context"
	"time"

	"holdout/internal/api/storeapi"
	"holdout/internal/cluster"
	"holdout/internal/store/checkpoint"
	"holdout/internal/store/db"
	"holdout/internal/store/repair"
	"holdout/internal/wire"
)

// hostOfParts is all that the sender and the keeper of checkpoints see of the server.
type hostOfParts struct {
	*repair.Databases
	server *Server
}

func (h hostOfParts) Busy() bool                { return h.server.busy() }
func (h hostOfParts) Report() *wire.Report      { return h.server.report() }
func (h hostOfParts) LogSilence() time.Duration { return h.server.applier.logSilence() }
func (h hostOfParts) DurableRanges(d *db.DB) []storeapi.RecoverableRange {
	return checkpoint.Of(d).DurableRanges()
}

func (h hostOfParts) Mendable(d *db.DB, flushed cluster.PartitionSet) cluster.PartitionSet {
	return checkpoint.Of(d).Mendable(flushed)
}

func (h hostOfParts) NeighbourRanges(ctx context.Context) map[cluster.Process][]storeapi.RecoverableRange {
	return h.server.neighbourRanges(ctx)
}
