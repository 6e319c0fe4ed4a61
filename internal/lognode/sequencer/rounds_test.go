package sequencer

import (
	"testing"

	"holdout/internal/wire"
)

func TestCaptureOfARecentHoldTakesOneRound(t *testing.T) {
	r := newRig(t)
	s := r.register()
	s.do("OPEN a 100", "OPEN b 0")
	r.elect(r.last()) // the overlay forgets b
	s.do("HOLD h a b 10")
	b := s.send(s.batch("INCRBY cold 1", "CAPTURE h"))
	r.deliver(r.takeAnswers()...)
	r.release()
	r.replyTo(b)
}

// Later rounds pass over most commands, which is right only if the first brought all their keys.
func TestKeysOfAFailedFirstRoundAreAskedAgain(t *testing.T) {
	r := newRig(t, noCache)
	s := r.register()
	s.do("SET n 41")
	r.pass(2 * TickEvery)
	b := s.send(s.batch("INCRBY n 1"))
	answers := r.takeAnswers()
	if len(answers) == 0 {
		t.Fatal("nothing was fetched")
	}
	for _, a := range answers {
		r.deliver(answer{a.to, &wire.Fetched{ID: a.message.(*wire.Fetched).ID, Failure: "busy"}})
	}
	r.pass(2 * TickEvery)
	r.want(r.replyTo(b), 42)
}
