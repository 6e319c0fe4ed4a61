package sequencer

import (
	"fmt"
	"slices"
	"testing"

	"holdout/internal/engine"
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

// coldHold makes a hold that the overlay has forgotten, with its accounts.
func coldHold(t *testing.T) *stream {
	s := newRig(t).register()
	s.do("OPEN a 100", "OPEN b 0", "HOLD h a b 10")
	s.elect(s.last())
	s.do("INCR n") // it learns the stream's record
	return s
}

func TestAccountsThatComeWithTheirHoldNeedNoRound(t *testing.T) {
	s := coldHold(t)
	b := s.send(s.batch("CAPTURE h", "BALANCE b"))
	s.storesHaveAll = true
	s.deliver(s.takeAnswers()...)
	s.release()
	s.want(s.replyTo(b).Items[0].Items[0], 10)
}

func TestTheAccountsOfAHoldDoNotWaitForAnotherStore(t *testing.T) {
	s := coldHold(t)
	s.send(s.batch("CAPTURE h", "MGET k1 k2 k3 k4 k5 k6 k7 k8"))
	answers := s.takeAnswers()
	i := slices.IndexFunc(answers, func(a answer) bool { return a.to == s.conditions().Routes.StoreOfKey([]byte{engine.NamespaceID, 'h'}) })
	if s.deliver(answers[i]); len(answers) != 2 || len(s.questions) == 0 {
		t.Fatalf("with one answer of %d, %d questions follow", len(answers), len(s.questions))
	}
}

func TestAnyCopyMayAnswerAnyPartOfAFetch(t *testing.T) {
	s := newRig(t, noCache).register()
	s.do("MSET k1 1 k2 2 k3 3 k4 4 k5 5 k6 6")
	s.pass(2 * TickEvery)
	b := s.send(s.batch("INCR k1", "INCR k2", "INCR k3", "INCR k4", "INCR k5", "INCR k6"))
	for _, a := range s.takeAnswers() {
		whole := a.message.(*wire.Fetched)
		s.deliver(answer{"ash/store-0", &wire.Fetched{ID: whole.ID, Failure: "it is only a second copy"}})
		s.tick()
		for slot, value := range slices.Backward(whole.Values) {
			part := answer{"ash/store-1", &wire.Fetched{ID: whole.ID, At: whole.At, Slots: []uint32{uint32(slot)}, Values: [][]byte{value}}}
			s.deliver(part, part)
		}
	}
	s.release()
	s.replyTo(b)
	for i, reply := range s.answersTo(b)[0].Replies {
		s.want(reply, int64(i+2))
	}
}

func TestBatchesShareFetchesWhenThoseComeFast(t *testing.T) {
	s := newRig(t).register()
	var last *wire.Batch
	for i := range 1000 {
		last = s.send(s.batch(fmt.Sprint("OPEN a", i, " 1")))
	}
	if most := int(fetchBurst/fetchGap) + 2; len(s.questions) > most {
		t.Fatalf("%d fetches left at one instant, and not %d", len(s.questions), most)
	}
	s.settle()
	s.replyTo(last)
}
