package gateway

import "holdout/internal/readquorum"

// Invariant: nothing that the stores say reaches a client until a round, sent
// after the read arrived, has confirmed the term of the leader that named the position.

// ask starts a round, or joins the one that is about to leave.
func (s *reads) ask() (round uint64) {
	s.askedAt = s.relay.now
	s.awaitsRound.Store(true)
	return s.relay.rounds.Next(s.relay.leader.term)
}

// confirmed finishes the attempts that have waited for the latest round.
func (s *reads) confirmed() {
	round := s.relay.rounds.Confirmed(s.relay.lastKnown.term)
	for n := s.attempts.head; n < s.attempts.tail && s.attempts.at(n).round <= round; n++ {
		s.finish(s.attempts.at(n))
	}
	s.trim()
}

// confirmByLog sends an attempt's reads through the stream, where the release of an entry confirms them.
// That is slow and costly, but serves a gateway that reaches the leader and no quorum.
func (s *reads) confirmByLog(a *attempt) {
	for _, t := range a.tickets {
		if r := t.request(); r != nil && r.scan == nil && s.relay.leader.takesWrites() {
			s.relay.counts.ReadRetries++
			t.pipeline.divert()
		}
	}
}

// wantsAnotherRound reports that the rounds so far are unlikely to confirm an attempt.
func (s *reads) wantsAnotherRound(a *attempt) bool {
	now, leader := s.relay.now, s.relay.leader
	if leader.opening && now > s.askedAt { // a round that finds it still a candidate confirms nothing
		return true
	}
	return a.last != nil && now >= s.askedAt+readquorum.AskAgain && leader.known()
}
