package wire

import "holdout/internal/voting"

// Evidence of what was committed does not wait for format.Second. Until then it is the tail of its
// message, which the transport leaves off for release 1.0.0: see transport.Network.SendWithTail.

// HoldsNone is a Standing's Holds, before format.Second, where that would be zero. Zero then comes only from release 1.0.0.
var HoldsNone = voting.Position{Index: 1}

// Tail is how many bytes at the end of a message are such evidence. It is of no meaning once format.Second is active.
func Tail(m Message) int {
	var at voting.Position
	var room [48]byte
	switch m := m.(type) {
	case *Hello:
		at = m.Answered
	case *Standing:
		return len(appendGreeting(room[:0], m.Holds, NoCallers, m.Past))
	case *Replies:
		at = m.Released
	case *Voting:
		switch body := m.Message.Body.(type) {
		case *voting.Heartbeat:
			at = body.Bulletin.Released
		case *voting.ProbeReply:
			return len(body.AppendEvidence(nil))
		}
	}
	return len(voting.AppendLastPosition(room[:0], at))
}
