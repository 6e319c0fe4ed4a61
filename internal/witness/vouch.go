package witness

import (
	"context"
	"net/http"

	"holdout/internal/api/witnessapi"
)

// Operations adds what an operator can ask of a witness.
func (s *Server) Operations(mux *http.ServeMux) {
	witnessapi.Vouch.Handle(mux, func(_ context.Context, start uint64) (struct{}, error) {
		s.mu.Lock()
		defer s.mu.Unlock()
		defer s.carryOut()
		return struct{}{}, s.core.VouchForDisk(start)
	})
}
