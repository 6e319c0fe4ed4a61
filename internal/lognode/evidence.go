package lognode

import (
	"holdout/internal/cluster"
	"holdout/internal/format"
	"holdout/internal/voting"
)

// Stores and gateways have seen released entries, and so can tell that a log has gone back. The voting
// core takes their word: see voting.Node.HearCommitted.

// hearReleased passes on a position that a store has applied or a gateway has answered from.
// Invariant: that comes before anything else is made of the message.
func (s *Server) hearReleased(from cluster.Process, at voting.Position) {
	if _, agreed := s.agreed.Load(from); agreed || at.Index == 0 {
		return
	}
	s.voter.step(func(now voting.Time) {
		if s.voter.node.HearCommitted(now, string(from), at) {
			s.agreed.Store(from, true)
		}
	})
}

// holdsFor is wire.Standing.Holds.
func (s *Server) holdsFor(gateway cluster.Process) (at voting.Position) {
	term, known := s.answered.Load(gateway)
	if !known || s.layout.Current().Format < format.Second {
		return voting.Position{}
	}
	s.voter.between(func() { at = s.voter.node.LastOf(term.(voting.Term)) })
	return at
}

// outgrown reports a store that the log has been trimmed past, and that has applied another entry than the log had there.
// It must not be told to start over: see feed.contradicts.
func (s *Server) outgrown(applied voting.Position) (so bool) {
	if applied.Index != 0 && applied.Index < s.log.Base().Index {
		s.voter.between(func() { so = s.voter.node.Contradicts(applied) })
	}
	return so
}
