package upstream

import (
	"slices"
	"testing"

	"holdout/internal/engine"
	"holdout/internal/wire"
)

var parked = engine.Reply{Kind: engine.KindParked}

// sendBatch sends so many commands of the rig's connection.
func (r *rig) sendBatch(commands int) {
	for range commands {
		r.Stream.Add(r.handle("INCR", "n"))
	}
	r.Flush()
}

func (r *rig) answer(number uint64, replies ...engine.Reply) {
	r.Receive("ash/log", &wire.Replies{Stream: 1, Number: number, Replies: replies})
}

func (r *rig) wantDelivered(want ...int64) {
	r.t.Helper()
	if !slices.EqualFunc(r.replies, want, func(reply engine.Reply, n int64) bool { return reply.Int == n }) {
		r.t.Fatalf("the connection has had %+v, want %v", r.replies, want)
	}
}

// If the last reply were a deferral, the connection would take back the second command, which has run.
func TestAReplyWaitsForAnEarlierOneOfItsConnectionThatWasLost(t *testing.T) {
	r := newRig(t)
	r.sendBatch(2)
	r.sendBatch(1)
	r.answer(1, engine.Integer(1), parked)
	r.answer(2, engine.Integer(3))
	r.wantDelivered(1)

	r.answer(1, engine.Integer(1), engine.Integer(2))
	r.wantDelivered(1, 2, 3)
	if s := r.Stream; s.Queued() != 0 || s.bytes != 0 || s.withheld != 0 || s.sent.Len() != 0 {
		t.Errorf("%d commands, %d bytes and %d batches are left, %d of them withheld", s.Queued(), s.bytes, s.sent.Len(), s.withheld)
	}
}

func TestAnAnswerThatWasOvertakenChangesNothing(t *testing.T) {
	r := newRig(t)
	r.sendBatch(1)
	r.sendBatch(3)
	r.answer(2, engine.Integer(2), engine.Integer(3), parked)
	r.answer(2, engine.Integer(2), parked, parked)
	r.answer(1, engine.Integer(1))
	r.wantDelivered(1, 2, 3)
	r.answer(2, engine.Integer(2), engine.Integer(3), parked)
	r.wantDelivered(1, 2, 3)
}

func TestABatchWithAParkedCommandIsNotConfirmedAndGoesToTheNextLeader(t *testing.T) {
	r := newRig(t)
	r.sendBatch(2)
	r.answer(1, engine.Integer(1), parked)
	r.sendBatch(1)
	if b := lastSent[*wire.Batch](r); b.Confirmed != 0 {
		t.Fatalf("batch %d confirms %d", b.Number, b.Confirmed)
	}
	r.answer(2, engine.Integer(3))

	r.sent = nil
	r.Receive("chi/log", &wire.Standing{Term: 2, Leading: true})
	r.Flush()
	if b := lastSent[*wire.Batch](r); b.Number != 1 || len(b.Commands) != 2 {
		t.Fatalf("the last batch that the new leader was sent is %+v", b)
	}
}
