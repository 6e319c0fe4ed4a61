package voting

import (
	"holdout/internal/logpos"
	"holdout/internal/voting/protocol"
	"holdout/internal/voting/quorum"
)

// A leader cannot know that it still leads: it may have been paused, together
// with its clock, while a successor was elected. So a gateway confirms each read
// itself. It asks the hosts for their terms, in numbered rounds, while it asks
// the leader for the data.
//
// Invariant: if a round confirms a term, no later term had a leader when that
// round was sent. Any quorum that elects one shares a host with the quorum that
// answered, other than any one suspect, and that host would have named the later
// term. Nothing here reads a clock.

// Attest answers a round. It changes nothing, and promises nothing.
func (n *Node) Attest(round uint64) protocol.Attestation {
	a := protocol.Attestation{Round: round, From: n.self, Term: n.term, Suspect: n.suspect}
	if n.lead != nil {
		a.Members = &protocol.Membership{Voters: n.members.Voters, Outgoing: n.members.Outgoing, IDs: n.members.IDs}
	}
	return a
}

// Attest is Node.Attest for a witness.
func (w *Witness) Attest(round uint64) protocol.Attestation {
	return protocol.Attestation{Round: round, From: w.self, Term: w.state.Term, Suspect: w.suspect}
}

// ReadQuorum tallies the answers to one asker's rounds. Those are numbered
// upwards, above zero, so an answer to one round is good for all earlier ones.
// The asker must add no answer to a round that it has not sent.
type ReadQuorum struct {
	answered quorum.HostSet
	latest   [quorum.MaxHost + 1]protocol.Attestation
}

// Add takes an answer, in any order.
func (q *ReadQuorum) Add(a protocol.Attestation) {
	if h := a.From.Host(); a.Round > q.latest[h].Round {
		q.latest[h], q.answered = a, q.answered.With(h)
	}
}

// Confirmed is the latest round that confirms term, or zero. A read may be
// answered at a position that the leader of term named after the read arrived,
// if that round too was sent after the read arrived.
func (q *ReadQuorum) Confirmed(term logpos.Term) (round uint64) {
	leader := q.leaderOf(term)
	if leader == nil {
		return 0
	}
	for h := range q.answered.All() {
		if r := q.latest[h].Round; r > round && r <= leader.Round && leader.Members.Trusts(q.following(leader, r)) {
			round = r
		}
	}
	return round
}

// Answered gives the hosts that have answered a round, or a later one.
func (q *ReadQuorum) Answered(round uint64) quorum.HostSet {
	return q.answered.Where(func(h quorum.Host) bool { return q.latest[h].Round >= round })
}

// Electors are the hosts whose answers count, as the leader of term last told.
func (q *ReadQuorum) Electors(term logpos.Term) quorum.HostSet {
	if leader := q.leaderOf(term); leader != nil {
		return leader.Members.Electors()
	}
	return 0
}

func (q *ReadQuorum) leaderOf(term logpos.Term) *protocol.Attestation {
	for h := range q.answered.All() {
		if a := &q.latest[h]; a.Members != nil && a.Term == term {
			return a
		}
	}
	return nil
}

// following is the hosts that knew of no term after the leader's, in this round
// or a later one, and those of them that are suspect.
func (q *ReadQuorum) following(leader *protocol.Attestation, round uint64) (yes, suspects quorum.HostSet) {
	yes = q.answered.Where(func(h quorum.Host) bool {
		a := &q.latest[h]
		return a.Round >= round && a.Term <= leader.Term && leader.Members.Counts(a.From)
	})
	return yes, yes.Where(func(h quorum.Host) bool { return q.latest[h].Suspect })
}
