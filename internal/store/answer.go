package store

import (
	"holdout/internal/cluster"
	"holdout/internal/net/transport"
	"holdout/internal/wire"
)

// An answer of over hugeBytes goes in pieces of answerPieceBytes, which each pass that by at most one value.
const hugeBytes, answerPieceBytes = 4 << 20, 256 << 10

// sendAnswer cuts a huge answer to a read into pieces, and sends those on a lane of their own. Other heavy
// answers then do not wait while it crosses the link. Nor does either process copy it in one go, during
// which the garbage collector could stop every other goroutine and have to wait for this one.
func (s *Server) sendAnswer(f *wire.Fetch, answer *wire.Fetched) {
	lane, pieces := transport.Reads.Or(f.Heavy), []*wire.Fetched{answer}
	if f.Exact && isHuge(answer) {
		lane, pieces = transport.Huge, piecesOf(answer)
	}
	if f.ReplyTo.Role() == cluster.RoleGateway {
		s.network.Gather(f.ReplyTo, transport.Reads, s.layout.Current().FanOutGap(s.self.Place()))
	}
	for _, piece := range pieces {
		s.network.Send(f.ReplyTo, lane, wire.Encode(piece))
	}
}

func isHuge(answer *wire.Fetched) bool {
	size := 0
	for _, value := range answer.Values {
		size += len(value)
	}
	return size > hugeBytes && len(answer.Slots) == len(answer.Values)
}

// piecesOf gives answers that each fill some of the slots.
func piecesOf(answer *wire.Fetched) (pieces []*wire.Fetched) {
	from, size := 0, 0
	for i, value := range answer.Values {
		if size += len(value); size >= answerPieceBytes || i == len(answer.Values)-1 {
			piece := *answer
			piece.Slots, piece.Values = answer.Slots[from:i+1], answer.Values[from:i+1]
			pieces, from, size = append(pieces, &piece), i+1, 0
		}
	}
	return pieces
}
