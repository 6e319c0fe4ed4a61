package store

import (
	"context"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/wire"
)

// hostOfParts is all that the sender and the keeper of checkpoints see of the server.
type hostOfParts struct {
	*databases
	server *Server
}

func (h hostOfParts) Busy() bool                  { return h.server.busy() }
func (h hostOfParts) Report() *wire.Report        { return h.server.report() }
func (h hostOfParts) LogSilence() time.Duration   { return h.server.applier.logSilence() }
func (h hostOfParts) DurableRanges(d *DB) []Reach { return Of(d).durableRanges() }

func (h hostOfParts) NeighbourRanges(ctx context.Context) map[cluster.Process][]Reach {
	return h.server.neighbourRanges(ctx)
}
