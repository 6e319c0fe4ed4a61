package store

import (
	"context"
	"time"

	"holdout/internal/clock"
	"holdout/internal/net/transport"
	"holdout/internal/wire"
)

// leaveGrace covers a report's way to the furthest log, and a Fetch's way back.
const leaveGrace = 300 * time.Millisecond

// MakeWay is for a store whose process is about to end. It tells the logs that it
// is not serving, and goes on answering until they have turned to other copies.
// Left to notice its silence, they would lose reads and prefetches to a timeout.
func (s *Server) MakeWay(ctx context.Context) {
	s.leaving.Store(true)
	frame := wire.Encode(s.report())
	for _, log := range s.layout.Current().Logs() {
		s.network.Send(log, transport.Control, frame)
	}
	clock.Sleep(ctx, leaveGrace)
}
