package witness

import (
	"context"
	"net/http"

	"holdout/internal/net/adminrpc"
)

// Vouch takes the Start of the status that the operator judged by.
const Vouch adminrpc.Operation[uint64, struct{}] = "vouch"

// Operations adds what an operator can ask of a witness.
func (s *Server) Operations(mux *http.ServeMux) {
	Vouch.Handle(mux, func(_ context.Context, start uint64) (struct{}, error) {
		s.mu.Lock()
		defer s.mu.Unlock()
		defer s.carryOut()
		return struct{}{}, s.core.VouchForDisk(start)
	})
}
