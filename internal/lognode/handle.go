package lognode

import (
	"net/http"

	"holdout/internal/api/logapi"
	"holdout/internal/cluster"
	"holdout/internal/net/transport"
	"holdout/internal/voting/protocol"
	"holdout/internal/wire"
)

// elementBytes is the memory that a key or a value takes once it is decoded, though it be empty.
const elementBytes = 24

// handle runs on the goroutine of the connection that brought the frame, so a
// request that must wait holds up only others of its kind from its sender.
func (s *Server) handle(from cluster.Process, frame []byte) {
	message, err := wire.Accept(from, s.self, frame)
	if err != nil {
		if s.net.Refused() {
			s.events.addf("bad message", "ignored a message from %s: %v", from, err)
		}
		return
	}
	switch m := message.(type) {
	case *wire.Batch:
		if !s.turnsAway(from, m.Users) {
			s.onBatch(from, m, len(frame))
		}
	case *wire.LinkMark:
		s.meter.Marked(from, m)
	case *wire.LinkReport:
		s.meter.Reported(from, m)
	case *wire.Register:
		s.onRegister(input{from: from, message: m, size: len(frame)})
	case *wire.Preloaded:
		s.questions.Deliver(from, m.ID, m)
	case *wire.Fetched:
		if s.questions.Deliver(from, m.ID, m) {
			return
		}
		if r := s.leadership.Load(); r != nil && !s.relayed(m) && !r.hedger.Answered(s.clock.Monotonic(), from, m.ID) {
			r.put(r.answers, input{from: from, message: m, size: max(len(frame), elementBytes*(len(m.Values)+len(m.Keys)))})
		}
	case *wire.Nominees:
		if r := s.leadership.Load(); r != nil {
			r.put(r.answers, input{from: from, message: m, size: max(len(frame), elementBytes*len(m.Keys))})
		}
	case *wire.Voting:
		if s.layout.Current().VoterAt(m.Message.From.Host()) == from && s.heeds(from, m.Message) {
			if _, votes := m.Message.Body.(*protocol.VoteReply); votes {
				s.clocks.Expect(from)
			}
			s.voter.receive(m.Message)
		}
	case *wire.Report:
		s.onReport(from, *m)
	case *wire.Read:
		switch {
		case s.turnsAway(from, m.Users):
		case m.Local != nil:
			s.onLocalRead(from, m)
		default:
			s.onRead(from, m)
		}
	case *wire.AskOffer:
		s.onAskOffer(from, m)
	case *wire.Confirm:
		s.onConfirm(from, m)
	case *wire.Attested:
		s.rounds.Receive(from, m)
	case *wire.Cancel:
		s.onCancel(from, m)
	case *wire.Hello:
		s.onHello(from, m)
	case *wire.AskTime:
		s.tellTime(from, m)
	case *wire.TellTime:
		s.onTime(from, m)
	case *wire.Digested:
		s.scrubber.Receive(from, m)
	case *wire.ScrubProgress:
		s.scrubber.Adopt(m)
	case *wire.Recall:
		s.onRecall(from, m)
	case *wire.Milestones:
		s.events.history.Add(m.List...)
	}
}

// onRegister waits until the leader has room. If this site does not lead, it tells the gateway so.
func (s *Server) onRegister(in input) {
	r := s.leadership.Load()
	if r == nil || s.superseded() != "" || !r.put(r.requests, in) {
		s.tellStanding(in.from)
	}
}

// send drops the message if the peer's queue is full: every protocol resends.
func send(net *transport.Network, to cluster.Process, lane transport.Lane, m wire.Message) {
	net.Send(to, lane, wire.Encode(m))
}

// Operations adds what an operator can ask of a log.
func (s *Server) Operations(mux *http.ServeMux) {
	s.requests.Handle(mux)
	s.handleScrub(mux)
	s.handleRecovery(mux)
	logapi.ResumeExpiry.Handle(mux, s.resumeExpiry)
	s.handleBackups(mux)
	logapi.KeepTrail.Handle(mux, s.keepTrail)
}
