package sequencer

import (
	"testing"

	"holdout/internal/engine"
	"holdout/internal/wire"
)

func TestAGatewayCannotAnswerOnAnothersStream(t *testing.T) {
	s := newRig(t).register()
	forge := func(number uint64) {
		forged := &wire.Batch{Stream: s.id, Number: number, Commands: []engine.Command{engine.Constant(engine.Integer(70))}}
		s.seq.Receive("den/gateway", List(forged, s.seq.secret), 0)
	}
	forge(1)
	s.step()
	s.settle()
	s.want(s.do("INCR n"), 1)

	s.elect(s.last())
	forge(2) // it is still queued when the real one comes
	s.want(s.do("INCR n"), 2)
}

func TestOneGatewayCannotFillTheHeavyQueue(t *testing.T) {
	r := newRig(t, func(l *Limits) { l.HeavyQueuedBytes = 40 * requestOverhead })
	s := r.register()
	r.unleased = true
	for number := range uint64(100) {
		r.seq.Receive("den/gateway", List(&wire.Batch{Stream: 1, Number: number, Heavy: true}, r.seq.secret), 0)
	}
	b := s.sendHeavy("INCR n")
	r.unleased = false
	r.pass(TickEvery)
	r.want(r.replyTo(b), 1)
}
