package upstream

import (
	"holdout/internal/readquorum"
)

// Invariant: nothing that the stores say reaches a client until a round, sent
// after the read arrived, has confirmed the term of the leader that named the position.
// A read with a bookmark, or a scan behind its placeholder, needs no round: the release of that entry has confirmed it, and no attempt is answered from before there.

// ask starts a round, or joins the one that is about to leave.
func (s *Reads) ask() (round uint64) {
	s.askedAt = s.router.now()
	s.awaitsRound.Store(true)
	return s.router.Rounds.Next(s.router.leader.Term)
}

// confirmed finishes the attempts that have waited for the latest round.
func (s *Reads) confirmed() {
	round := s.router.Rounds.Confirmed(s.router.lastKnown.Term)
	for n := s.attempts.Head; n < s.attempts.Tail && s.attempts.At(n).round <= round; n++ {
		s.finish(s.attempts.At(n))
	}
	s.trim()
}

// confirmByLog sends an attempt's reads through the stream, where the release of an entry confirms them.
// That is slow and costly, but serves a gateway that reaches the leader and no quorum.
func (s *Reads) confirmByLog(a *attempt) {
	// A leader that died between a read and its round also leaves the read unconfirmed, but has said nothing since.
	// In the stream, such reads would wait behind the whole backlog of writes at the next leader.
	if !s.router.logs.heardSince(s.router.leader.Log, a.sentAt+a.fetchedIn+readquorum.AskAgain) {
		return
	}
	for _, t := range a.handles {
		if r := t.call(); r != nil && s.router.leader.takesWrites() {
			s.router.counts.ReadRetries++
			t.Connection.DivertReads()
		}
	}
}

// wantsAnotherRound reports that the rounds so far are unlikely to confirm an attempt.
func (s *Reads) wantsAnotherRound(a *attempt) bool {
	now, leader := s.router.now(), s.router.leader
	if leader.opening && now > s.askedAt { // a round that finds it still a candidate confirms nothing
		return true
	}
	return a.last != nil && now >= s.askedAt+readquorum.AskAgain && leader.Known()
}

// noteTakeover keeps an attempt's timeout from running while its leader is taking over. That leader holds
// the read until its first entry is released, so asking again would only double its backlog.
// A takeover that was interrupted has dropped the read, and does not count again.
func (s *Reads) noteTakeover(a *attempt) {
	leader := s.router.leader
	if a.pastTakeover = a.pastTakeover || !leader.opening || a.term != leader.Term || a.site != ""; !a.pastTakeover {
		a.heldUntil = s.router.now()
	}
}
