package upstream

import (
	"slices"
	"time"

	"holdout/internal/engine"
	"holdout/internal/net/transport"
	"holdout/internal/wire"
)

// How the stream learns that batches were lost, and sends them again.

// stallAfter is how long a leader may owe an answer before the gateway calls itself unwritable.
const stallAfter = 2 * time.Second

// startWaiting begins the wait for the oldest unanswered request.
func (s *Stream) startWaiting() {
	s.probeAt, s.outdated = s.router.now()+s.RoundTrip.timeout(s.losses), s.probes
}

func (s *Stream) expectsAnswer() bool {
	return s.sent.Len() > 0 || !s.open && (!s.heavy || s.lostEarly || s.waiting.Len() > 0)
}

// probe sends a few bytes after the unanswered batches. Sending those again on
// a mere timeout would fill a slow link with repeats, which cause more timeouts.
func (s *Stream) probe() {
	s.probes++
	s.probeAt = s.router.now() + minTimeout
	s.router.Network.Send(s.router.leader.Log, s.lane(), wire.Encode(&wire.Hello{Echo: s.probes, Heavy: s.heavy}))
}

// AskStanding has the leader tell its standing now, and not only at the next greeting. The echo is of no probe.
func (s *Stream) AskStanding() {
	if s.router.leader.Known() {
		s.router.Network.Send(s.router.leader.Log, transport.Control, wire.Encode(&wire.Hello{Echo: s.outdated}))
	}
}

// echoed takes a probe that went there and back while nothing was answered.
func (s *Stream) echoed(probe uint64) {
	if probe > s.outdated && probe <= s.probes && s.expectsAnswer() {
		s.losses++
		s.startOver()
	}
}

// follow turns to a new leader, which has none of the unanswered batches.
func (s *Stream) follow() {
	s.losses = 0
	s.startOver()
}

// startOver sends the registration again, or has flush send the batches again:
// all of them, since the leader drops any that comes before its turn.
func (s *Stream) startOver() {
	if !s.expectsAnswer() {
		return
	}
	if !s.open {
		s.router.Network.Send(s.router.leader.Log, transport.Bulk, wire.Encode(&wire.Register{Nonce: s.nonce}))
	}
	s.again = s.sent.Head
	s.startWaiting()
}

// repeat reports false if the network will not take the batch now.
func (s *Stream) repeat(number uint64, b *batch) bool {
	if b.complete {
		return true
	}
	s.checkUsers(b)
	if !s.spareLeader(number, b) || !s.router.Network.Send(s.router.leader.Log, s.lane(), b.frame) {
		return false
	}
	b.repeated = true
	s.router.counts.Resends++
	return true
}

// MostFallen is how many leaders may fall while they have a large command. One is a failover like any other.
const MostFallen = 2

var replyWithdrawn = engine.Error("UNAVAILABLE two leaders have failed while they had this large command, so it was not sent to a third")

// spareLeader keeps a command that exhausts a leader from doing so to each in turn. Only a large one has the
// means. It reports whether the batch may go now: it may have to learn first whether the last leader lives.
//
// A refusal takes the command's place. As in emptyExpired, whichever form of the batch comes first is the
// one that executes, and the replies are those of that form. So the refusal is heard only if it is true.
func (s *Stream) spareLeader(number uint64, b *batch) bool {
	term := s.router.leader.Term
	if b.sentTo == nil || b.emptied || slices.Contains(b.sentTo, term) {
		return true
	}
	switch fallen, inDoubt := s.router.logs.fallen(b.sentTo, s.router.now()); {
	case fallen+inDoubt < MostFallen:
		b.sentTo = append(b.sentTo, term)
		return true
	case fallen < MostFallen:
		return false
	}
	commands := slices.Clone(b.message.Commands)
	for i, t := range b.handles {
		if t.Large {
			commands[i] = commands[i].Refused(replyWithdrawn)
		}
	}
	b.sentTo = nil
	b.replaceCommands(commands)
	return true
}

// hurry ends the long waits that grew while the leader was silent or refusing.
func (s *Stream) hurry() {
	s.losses = 0
	s.probeAt = min(s.probeAt, s.router.now()+s.RoundTrip.timeout(0))
}

// stalled reports a leader that has left the oldest batch unanswered for long.
func (s *Stream) stalled() bool {
	return s.sent.Len() > 0 && s.router.now()-max(s.heard, s.sent.First().sentAt) > stallAfter
}
