package upstream

import (
	"time"

	"holdout/internal/engine"
	"holdout/internal/wire"
)

// How the stream hands the leader's replies to their connections. From format 7 on, the leader may park
// a command that lacks a record, with those behind it on its connection. It answers the batch then with
// engine.KindParked in their places, and again whenever more of them have run. No other connection waits for that.

// Turns puts the replies to one connection in order. The connection keeps it, and zeroes it when its epoch changes.
type Turns struct {
	given, taken uint32 // count the handles that have been sent, and those of them that have been answered
}

func (t *Turns) give() uint32 {
	t.given++
	return t.given - 1
}

// hasTurn reports whether all that the handle's connection has sent before it has been answered. That no longer matters once it is taken back.
func (t *Handle) hasTurn() bool {
	turns := t.Connection.Turns(t.Epoch)
	return turns == nil || turns.taken == t.turn
}

// replied takes an answer, whatever order the answers come in.
func (s *Stream) replied(m *wire.Replies) {
	if !s.open || m.Stream != s.id {
		return
	}
	if m.Forgotten {
		s.forgotten()
		return
	}
	if m.Number <= s.sent.Head || m.Number > s.sent.Tail {
		return
	}
	b := s.sent.At(m.Number - 1)
	if !b.takeAnswer(m.Replies) {
		return
	}
	b.wroteLittle = m.WroteLittle
	if b.complete && !b.repeated { // or else it is unclear which sending was answered
		s.RoundTrip.observe(s.router.now() - b.sentAt)
	}
	s.deliver(b)
	for n := m.Number; n < s.sent.Tail && s.withheld > 0; n++ {
		if later := s.sent.At(n); later.withheld {
			s.deliver(later)
		}
	}
	for s.sent.Len() > 0 && s.sent.First().finished {
		oldest := s.sent.First()
		s.heard, s.renewed, s.proved, s.losses = s.router.now(), oldest.sentAt, oldest.proves, 0
		s.sent.Pop()
		s.again = max(s.again, s.sent.Head)
		s.startWaiting()
	}
}

// parkedRoomFor is how long a parked command keeps its room. While the stores are merely the bottleneck, that holds
// their queue to the window's target. But the commands that wait for one stalled store must not keep all others out.
const parkedRoomFor = 300 * time.Millisecond

func (s *Stream) releaseParked() {
	for n := s.sent.Head; n < s.sent.Tail && s.router.now()-s.sent.At(n).sentAt > parkedRoomFor; n++ {
		if b := s.sent.At(n); b.replies != nil && !b.released {
			b.released = true
			for i := range b.handles {
				b.handles[i].release()
			}
		}
	}
}

// release gives back all the room of a handle that will get no reply.
func (s *Stream) release(t *Handle) {
	t.release()
	s.router.Stores.Add(-int(t.Stored))
}

// takeAnswer reports whether an answer tells more than the earlier ones. Each repeats all that those have told.
func (b *batch) takeAnswer(replies []engine.Reply) bool {
	parked := countParked(replies)
	if b.complete || parked > 0 && (len(replies) != len(b.handles) || b.replies != nil && parked >= countParked(b.replies)) {
		return false
	}
	b.replies, b.complete = replies, parked == 0
	return true
}

func countParked(replies []engine.Reply) (parked int) {
	for i := range replies {
		if replies[i].Kind == engine.KindParked {
			parked++
		}
	}
	return parked
}

// deliver hands to their connections those replies of a batch that are known, and whose turn has come.
//
// Invariant: a connection gets its replies in the order of its commands. The leader sends them so, but an
// answer may be lost. A deferral that came early would take back an earlier command that has already run.
func (s *Stream) deliver(b *batch) {
	withheld, stored := false, 0
	// The time without a leader is no queue. But an answer that comes just after it is no quicker than others.
	now := s.router.now()
	back := refund{sentAt: max(b.sentAt, min(s.since, now-s.RoundTrip.Smoothed)), now: now, wroteLittle: b.wroteLittle}
	for i := range b.handles {
		switch t := &b.handles[i]; {
		case t.answered || !b.complete && b.replies[i].Kind == engine.KindParked:
		case !t.hasTurn():
			withheld = true
		case len(b.replies) != len(b.handles): // it ran after it was emptied
			s.giveUp(t, "its deadline has passed")
		default:
			back.add(t)
			stored += int(t.Stored)
			s.settle(t, &b.replies[i])
			t.Connection.Complete(t, &b.replies[i])
		}
	}
	if back.end(); stored > 0 {
		s.router.Stores.Replied(stored, s.router.AnsweredIndex(), back.sentAt, back.now)
	}
	if b.withheld {
		s.withheld--
	}
	if b.withheld = withheld; withheld {
		s.withheld++
	} else if b.complete { // only its place in the order is still needed
		s.bytes -= b.bytes
		*b = batch{sentAt: b.sentAt, deadline: b.deadline, proves: b.proves, complete: true, finished: true, emptied: true}
	}
}

// giveUp ends a handle whose reply will never be known.
func (s *Stream) giveUp(t *Handle, reason string) {
	s.release(t)
	s.settle(t, &engine.Reply{})
	t.Connection.GiveUp(*t, reason)
}

// settle notes that a handle has had its turn. The reply is the zero value if there is none.
func (s *Stream) settle(t *Handle, reply *engine.Reply) {
	if turns := t.Connection.Turns(t.Epoch); turns != nil {
		turns.taken++
	}
	t.answered = true
	s.commands -= 1 + int(t.Merged)
	t.resolve()
	if t.original != nil {
		s.router.conclude(t.original, *reply, t.live() && t.Connection.Present())
	}
}
