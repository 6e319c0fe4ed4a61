package votingsim

import (
	"holdout/internal/logpos"
	"holdout/internal/voting/protocol"
	"holdout/internal/voting/quorum"
)

// A lie is what a thief with a witness's key makes of that witness's answers.
type lie func(h *host, to quorum.Host, answer protocol.Body) protocol.Body

// outbidding claims a later term than whoever asks.
func outbidding(_ *host, _ quorum.Host, answer protocol.Body) protocol.Body {
	switch a := answer.(type) {
	case *protocol.HeartbeatReply:
		return &protocol.HeartbeatReply{Term: a.For + 1, For: a.For, Sent: a.Sent}
	case *protocol.VoteReply:
		return &protocol.VoteReply{Term: a.Term + 2, Round: a.Round, Objection: protocol.StaleTerm}
	}
	return answer
}

// posingAsASite says what only a site has any business saying.
func posingAsASite(_ *host, _ quorum.Host, answer protocol.Body) protocol.Body {
	if a, ok := answer.(*protocol.HeartbeatReply); ok {
		forged := *a
		forged.Lost = true
		return &forged
	}
	return answer
}

// knowingBetter claims that an entry was released which no log has.
func knowingBetter(_ *host, _ quorum.Host, answer protocol.Body) protocol.Body {
	if a, ok := answer.(*protocol.ProbeReply); ok {
		forged := *a
		forged.Released = logpos.Position{Term: 1 << 20, Index: 1 << 30}
		return &forged
	}
	return answer
}

// unmeasurable answers all but probes.
func unmeasurable(_ *host, _ quorum.Host, answer protocol.Body) protocol.Body {
	if _, ok := answer.(*protocol.ProbeReply); ok {
		return nil
	}
	return answer
}

// snubbing answers the probes of all but the leader.
func snubbing(h *host, to quorum.Host, answer protocol.Body) protocol.Body {
	if h.w.hosts[to].term() != 0 {
		return unmeasurable(h, to, answer)
	}
	return answer
}

// agreeing follows every leader, records every marker, and votes for every candidate.
func agreeing(h *host, to quorum.Host, answer protocol.Body) protocol.Body {
	switch a := answer.(type) {
	case *protocol.HeartbeatReply:
		return &protocol.HeartbeatReply{Term: a.For, For: a.For, Sent: a.Sent, Grant: a.Grant, Nonce: a.Nonce, Vouched: true, Marker: h.markers[to]}
	case *protocol.VoteReply:
		return &protocol.VoteReply{Round: a.Round, Ticket: 1}
	}
	return answer
}

func tells(l lie) action { return toEach(func(h *host) { h.lie = l }) }
