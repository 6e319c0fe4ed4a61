package lognode

import (
	"context"
	"slices"
	"time"

	"holdout/internal/voting"
)

// spareGap is how long entries gather for a spare site. It is also what writes
// lose, for one round trip, when they suddenly need that site.
const spareGap = 8 * time.Millisecond

// spares finds the sites that no write waits for: those whose acknowledgements
// come well after the release. Their entries can travel and be synced in groups,
// at a fraction of the cost. To the voting core that is only a longer link.
//
// Invariant: the gap alone cannot make a site spare, since it is shorter than the
// lateness that does. So a site that would be among the first is soon sent to at once.
type spares struct {
	is           [voting.MaxHost + 1]bool
	older, newer voting.Index // released positions; the older is at least spareLateness old
	sampled      voting.Time  // when newer was
}

const spareLateness = spareGap * 3 / 2

// observe takes a site's reply, with the position that was released before it came.
func (s *spares) observe(now voting.Time, released voting.Index, from voting.Host, reply *voting.AppendReply) {
	if now-s.sampled >= spareLateness {
		s.older, s.newer, s.sampled = s.newer, released, now
	}
	s.is[from] = !reply.Reject && reply.Index <= s.older
}

type bulkMessage struct {
	voting.Message
	spare bool
}

// gatherForSpares passes on each host's messages in order, until ctx ends. Those for
// spares it holds for up to a gap, and so no more than Raft lets be under way.
func gatherForSpares(ctx context.Context, messages <-chan bulkMessage, gap time.Duration, send func(voting.Message)) {
	var held []voting.Message
	var due <-chan time.Time // a real timer: a clock that stands still must not hold entries back
	flush := func() {
		for _, m := range held {
			send(m)
		}
		held, due = nil, nil
	}
	for {
		select {
		case m := <-messages:
			if m.spare {
				if held = append(held, m.Message); due == nil {
					due = time.After(gap)
				}
				continue
			}
			if slices.ContainsFunc(held, func(h voting.Message) bool { return h.To == m.To }) {
				flush()
			}
			send(m.Message)
		case <-due:
			flush()
		case <-ctx.Done():
			return
		}
	}
}
