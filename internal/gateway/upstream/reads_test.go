package upstream

import (
	"testing"
	"time"

	"holdout/internal/engine"
	"holdout/internal/gateway/admission"
	"holdout/internal/wire"
)

func TestAScanDoesNotKeepThePositionOfAnAnswerThatItRefused(t *testing.T) {
	var a attempt
	if a.add(&wire.Fetched{At: 1000, Values: [][]byte{nil}}) || a.add(&wire.Fetched{At: 5}) && a.at != 5 {
		t.Errorf("the page of position 5 is taken to be of %d", a.at)
	}
}

// A reply of many short items waits unrendered too, though its text is small.
func TestAReplyThatWaitsKeepsLittleMoreThanItIsCharged(t *testing.T) {
	for name, test := range map[string]struct{ message, items, each int }{
		"short items": {1 << 20, 200, 1}, "half of its message": {200_000, 1, 100_000}, "half of a small one": {16_000, 1, 8_300},
	} {
		message, reply := make([]byte, test.message), engine.Array()
		for range test.items {
			reply.Items = append(reply.Items, engine.Bulk(message[:test.each]))
		}
		if kept := Detached(reply, len(message)); &kept.Items[0].Text[0] == &message[0] {
			t.Errorf("%s: it is charged %d bytes, and keeps %d", name, kept.Memory(), len(message))
		}
	}
}

func TestASlowQuorumIsNotTakenForAQueue(t *testing.T) {
	r := newRig(t)
	r.Reads.Add(r.handle("GET", "k"))
	r.Flush()
	read := lastSent[*wire.Read](r)
	r.now += time.Millisecond
	if r.window.UnderWay() == 0 {
		t.Error("the read has left its window before the stores have answered")
	}
	r.Receive("ash/store-0", &wire.Fetched{ID: read.ID, Term: read.Term, At: 1, Slots: []uint32{0}, Values: [][]byte{nil}})
	r.now += admission.ReadDelayTarget + minTimeout/2
	if r.window.UnderWay() > 0 || r.window.RoundTrip() != time.Millisecond || len(r.replies) > 0 {
		t.Errorf("before the quorum's answer, the stores are blamed for %v, and the replies are %v", r.window.RoundTrip(), r.replies)
	}
	r.confirmed = r.round
	if r.Receive("chi/log", &wire.Attested{}); len(r.replies) != 1 || r.replies[0].Kind != engine.Nil().Kind {
		t.Errorf("the replies are %v", r.replies)
	}
}
