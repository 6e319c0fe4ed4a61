package store

import (
	"holdout/internal/net/transport"
	"holdout/internal/wire"
)

// An answer of over hugeBytes goes in chunks of answerChunkBytes, which each pass that by at most one value.
const hugeBytes, answerChunkBytes = 4 << 20, 256 << 10

// sendAnswer cuts a huge answer to a read into chunks, and sends those on a lane of their own. Other heavy
// answers then do not wait while it crosses the link. Nor does either process copy it in one go, during
// which the garbage collector could stop every other goroutine and have to wait for this one.
func (s *Server) sendAnswer(f *wire.Fetch, answer *wire.Fetched) {
	s.counts.fetches.Add(1)
	s.counts.keysRead.Add(uint64(len(answer.Values)))
	lane, chunks := transport.Reads.Or(f.Heavy), []*wire.Fetched{answer}
	if f.Exact && isHuge(answer) {
		lane, chunks = transport.Huge, chunksOf(answer)
	}
	for _, chunk := range chunks {
		s.network.Send(f.ReplyTo, lane, wire.Encode(chunk))
	}
}

func isHuge(answer *wire.Fetched) bool {
	size := 0
	for _, value := range answer.Values {
		size += len(value)
	}
	return size > hugeBytes && len(answer.Slots) == len(answer.Values)
}

// chunksOf gives answers that each fill some of the slots.
func chunksOf(answer *wire.Fetched) (chunks []*wire.Fetched) {
	from, size := 0, 0
	for i, value := range answer.Values {
		if size += len(value); size >= answerChunkBytes || i == len(answer.Values)-1 {
			chunk := *answer
			chunk.Slots, chunk.Values = answer.Slots[from:i+1], answer.Values[from:i+1]
			chunks, from, size = append(chunks, &chunk), i+1, 0
		}
	}
	return chunks
}
