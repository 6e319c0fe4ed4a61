package voting

import (
	"holdout/internal/logpos"
	"holdout/internal/voting/protocol"
)

// A vote can be forgotten: its voter goes back to an old disk, and is later cleared of
// suspicion, while the candidate still counts it. A timeout cannot prevent that, since the
// candidate's clock may stand still. Tickets do.
//
// A host grants a pre-vote with a ticket, and a vote only against that ticket. The candidate
// opens the vote with the tickets that it has then, and uses no later one in that round. A ticket is void once
// its host has done anything that can help to clear a suspect: it has heeded a heartbeat, voted,
// or led. Clearing a suspect takes a quorum, all of which acts after the vote was opened. One of
// that quorum is among the candidate's voters too. If it voted first, its term refuses the
// earlier leader or candidate. If it did not, its ticket is void, and the candidate loses.

// firstTicket is drawn from the start's nonce, so a restart voids every ticket too.
func firstTicket(nonce uint64) protocol.Ticket { return protocol.Ticket(nonce>>1 | 1) }

func (v *voter) voidTickets() { v.ticket++ }

// honours reports whether a request for a vote carries the ticket that it needs.
//
// The term right after a resignation needs none, which saves a handover a round trip: the one
// leader that could have cleared a suspect behind the candidate's back had stopped before it stood.
func (v *voter) honours(req *protocol.VoteRequest) bool {
	return req.Ticket == v.ticket || req.Resigned != 0 && req.Term == req.Resigned+1
}

// voteReply answers a request. A vote that it grants must be synced before the reply leaves.
func (v *voter) voteReply(req *protocol.VoteRequest, term logpos.Term, objection protocol.Objection) *protocol.VoteReply {
	reply := &protocol.VoteReply{Term: term, Round: req.Round, Objection: objection, Suspect: v.suspect}
	switch {
	case objection == protocol.NoObjection && req.Pre, objection == protocol.NoTicket:
		reply.Ticket = v.ticket
	case objection == protocol.NoObjection:
		reply.Term = req.Term
		v.voteGrant, v.voteTerm = max(v.voteGrant, v.now+req.Grant), req.Term
		// A repeat gives that round nothing new. If it voided tickets, two candidates could keep each other out for good.
		if req.Round != v.votedRound {
			v.votedRound = req.Round
			v.voidTickets()
		}
	}
	return reply
}
