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
		s.seq.Receive("den/gateway", List(forged), 0)
	}
	forge(1)
	s.step()
	s.settle()
	s.want(s.do("INCR n"), 1)

	s.elect(s.last())
	forge(2) // it is still queued when the real one comes
	s.want(s.do("INCR n"), 2)
}
