package sequencer

import (
	"slices"
	"testing"
	"time"

	"holdout/internal/engine"
	"holdout/internal/wire"
)

func TestHoldsAreReleasedWhileTheLinksAreFull(t *testing.T) {
	s := newRig(t, noCache).register()
	s.do("OPEN alice 100", "OPEN bob 0", "HOLD h alice bob 100 EX 1")
	s.congested = true
	b := s.send(s.batch("SET k v"))
	s.pass(1500 * time.Millisecond)
	if hold := s.stateAt(s.last())[string(engine.NamespaceID)+"h"]; engine.Urgent(hold) {
		t.Error("the hold is still open, half a second after its deadline")
	}
	s.wantUnanswered(b, "though the links are full")
	s.congested = false
	s.pass(TickEvery)
	s.replyTo(b)
}

func TestAPaymentAfterAnOutageWaitsForTheHoldsThatRanOutInIt(t *testing.T) {
	for _, storesAnswer := range []bool{true, false} {
		s := newRig(t).register()
		s.do("OPEN alice 100", "OPEN bob 0", "HOLD h alice bob 100 EX 1")
		s.now += 15 * time.Second
		s.elect(s.last())
		b := s.send(s.batch("TRANSFER t alice bob 100"))
		if storesAnswer {
			s.settle()
			s.want(s.replyTo(b), 0)
			continue
		}
		for end := s.now + catchUpWithin + TickEvery; s.now < end; s.release() {
			s.questions = slices.DeleteFunc(s.questions, func(q answer) bool { _, is := q.message.(*wire.Nominate); return is })
			s.deliver(s.takeAnswers()...)
			s.apply()
			s.tick()
		}
		s.replyTo(b) // a sweep that is stuck stops no command for long
	}
}

func TestAClockThatRacesDoesNotEndTheWaitForOverdueHolds(t *testing.T) {
	s := newRig(t).register()
	s.do("OPEN alice 100", "OPEN bob 0", "HOLD h alice bob 100 EX 1")
	s.now += 15 * time.Second
	s.elect(s.last())
	b := s.send(s.batch("TRANSFER t alice bob 100"))
	for range 10 {
		s.questions = slices.DeleteFunc(s.questions, func(q answer) bool { _, is := q.message.(*wire.Nominate); return is })
		s.deliver(s.takeAnswers()...)
		s.apply()
		const gained = 100 * time.Millisecond
		s.now, s.wallOffset = s.now+gained, s.wallOffset-engine.Time(gained)
		s.tick()
		s.release()
	}
	s.now, s.wallOffset = s.now+nominatePatience, s.wallOffset-engine.Time(nominatePatience) // so that it asks again
	s.tick()
	s.settle()
	s.want(s.replyTo(b), 0)
}
