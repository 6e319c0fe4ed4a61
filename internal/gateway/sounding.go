package gateway

import (
	"math/rand/v2"
	"strconv"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/transport"
	"holdout/internal/voting"
	"holdout/internal/wire"
)

// A leader of release 1.0.0 names its position only to a read. So the gateway sounds it, with a read of a key that nobody wants.
//
// Invariant: no reply of such a leader reaches a client until a later sounding has given a position for it. And such a
// leader is followed only once a sounding, since it was last silent, has not shown it to lack what was answered.

const (
	soundAgain = 250 * time.Millisecond
	// mostSoundings are remembered, which spans the slowest answer that can be of use.
	mostSoundings = 4096
)

type soundings struct {
	relay   *relay
	firstID uint64 // as in reads
	sent    queue[sounding]
	held    queue[*wire.Replies] // of the present leader
	againAt time.Duration
}

type sounding struct {
	log    cluster.Process
	term   voting.Term
	floor  voting.Position // what the gateway had answered from when it was sent
	covers uint64          // the replies that were held by then
}

func newSoundings(r *relay) *soundings { return &soundings{relay: r, firstID: rand.Uint64()} }

// holds takes a reply that needs a position. That of any but the leader is dropped, as if lost: the stream asks again.
func (s *soundings) holds(from cluster.Process, m *wire.Replies) bool {
	r := s.relay
	if len(m.Replies) == 0 || !r.answered.ofFirstRelease(m.Released) {
		return false
	}
	if from == r.leader.log && !s.has(m) {
		s.held.push(m)
		s.send(from, r.leader.term)
	}
	return true
}

// has keeps repeats from piling up while no store answers: the stream takes a held reply for lost, and asks again and again.
func (s *soundings) has(m *wire.Replies) bool {
	for n := s.held.head; n < s.held.tail; n++ {
		if held := *s.held.at(n); held.Stream == m.Stream && held.Number == m.Number {
			return true
		}
	}
	return false
}

// hear must come just before standings.hear. Each word of a leader that has not passed sends another sounding.
func (s *soundings) hear(from cluster.Process, said *wire.Standing) {
	r, log := s.relay, s.relay.standings.find(from)
	if log == nil {
		return
	}
	if r.now >= log.until || log.Term != said.Term || r.answered.forkedBy(said.Term) {
		log.unsounded, log.soundFrom = true, s.sent.tail
	}
	switch {
	case !said.Leading && !said.Opening:
	case !r.answered.ofFirstRelease(said.Holds) || r.answered.position() == voting.Position{}: // it shows that itself, or there is nothing to show
		log.unsounded = false
	case log.unsounded:
		s.send(from, said.Term)
	}
}

func (s *soundings) send(log cluster.Process, term voting.Term) {
	r := s.relay
	if r.answered.forkedBy(term) {
		return
	}
	key := strconv.AppendUint([]byte{engine.NamespaceKey}, rand.Uint64(), 36) // at any store, since one may be down
	r.network.Send(log, transport.Reads, wire.Encode(&wire.Read{ID: s.firstID + s.sent.tail, Term: term, Keys: [][]byte{key}}))
	if s.sent.len() == mostSoundings {
		s.sent.pop()
	}
	s.sent.push(sounding{log, term, r.answered.position(), s.held.tail})
	s.againAt = r.now + soundAgain
}

func (s *soundings) tick() {
	if r := s.relay; s.held.len() > 0 && r.now >= s.againAt {
		s.send(r.leader.log, r.leader.term)
	}
}

// forget is for when the leader changes or falls silent, since it may come back on another disk.
func (s *soundings) forget() {
	for s.held.len() > 0 {
		s.held.pop()
	}
}

// fetched needs no confirmation: the entry was released, whoever leads now.
func (s *soundings) fetched(m *wire.Fetched) {
	n, r := m.ID-s.firstID, s.relay
	if n < s.sent.head || n >= s.sent.tail || m.Failure != "" || m.Term != s.sent.at(n).term || r.answered.forkedBy(m.Term) {
		return
	}
	asked, at := *s.sent.at(n), voting.Position{Term: m.Term, Index: m.At, Mark: m.Mark}
	if at.Lacks(asked.floor) {
		if at.Term >= asked.floor.Term { // else it may only have been deposed
			r.answered.noteFork(at.Term)
		}
		return
	}
	r.answered.note(at)
	theirs := asked.log == r.leader.log && asked.term == r.leader.term // another leader's position does not show that it has them
	for theirs && s.held.len() > 0 && s.held.head < asked.covers {
		replies := *s.held.first()
		s.held.pop()
		r.stream.replied(replies)
		r.heavyStream.replied(replies)
	}
	if log := r.standings.find(asked.log); log != nil && log.Term == asked.term && n >= log.soundFrom {
		log.unsounded = false
		r.chooseLeader()
	}
}
