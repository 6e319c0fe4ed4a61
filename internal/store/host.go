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

func (h hostOfParts) busy() bool                        { return h.server.busy() }
func (h hostOfParts) report() *wire.Report              { return h.server.report() }
func (h hostOfParts) unfed() time.Duration              { return h.server.applier.unfed() }
func (h hostOfParts) durableReaches(r *replica) []Reach { return pastOf(r).durableReaches() }

func (h hostOfParts) neighbourReaches(ctx context.Context) map[cluster.Process][]Reach {
	return h.server.neighbourReaches(ctx)
}
