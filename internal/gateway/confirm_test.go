package gateway

import (
	"strings"
	"testing"

	"holdout/internal/api/gatewayapi"
	"holdout/internal/wire"
)

// deposed has the other site know of a later term, while the leader goes on as if it did not.
// It can release nothing then.
func deposed(p parcel) fate {
	if _, ok := p.message.(*wire.Replies); ok {
		return drop
	}
	if m, ok := p.message.(*wire.Attested); ok && m.Members == nil {
		m.Term++
	}
	return pass
}

func TestADeposedLeaderAnswersNoRead(t *testing.T) {
	for _, read := range []string{"GET k", "GET absent", "BALANCE absent", "SCAN 0", "WATCH k"} {
		w := newWorld(t)
		c := w.connect()
		c.send("SET k old").expect("OK")
		w.direct(deposed)
		c.send(read)
		w.await("the read to be tried again", func() bool { return w.counts().ReadRetries > 0 || w.waiting() == 0 && len(seen[*wire.Read](w)) > 0 })
		w.passDeadline()
		if got := c.read(); !strings.HasPrefix(got, "-UNAVAILABLE") {
			t.Errorf("%s was answered with %q", read, got)
		}
	}
}

func TestARoundSentBeforeAReadDoesNotConfirmIt(t *testing.T) {
	w := newWorld(t)
	w.direct(every[*wire.Attested](hold))
	early := w.connect().send("GET k")
	w.awaitHeld(2)
	w.direct(func(p parcel) fate { return max(every[*wire.Confirm](drop)(p), every[*wire.Batch](drop)(p)) })
	fetched := len(seen[*wire.Fetched](w))
	late := w.connect().send("MGET a b")
	w.await("its records", func() bool { return len(seen[*wire.Fetched](w)) > fetched })
	w.do(func() {
		for _, p := range w.held {
			p.deliver()
		}
	})
	w.await("another try", func() bool { return w.counts().ReadRetries > 0 || w.waiting() == 0 })
	w.passDeadline()
	early.read()
	if got := late.read(); !strings.HasPrefix(got, "-UNAVAILABLE") {
		t.Errorf("the later read was answered with %q", got)
	}
}

func TestStatusIsWritableOnlyAfterAFreshRound(t *testing.T) {
	w := newWorld(t)
	w.direct(deposed)
	if status := w.server.Status(); status.Writable {
		t.Errorf("a deposed leader's word was taken: %+v", status)
	}
}

// waiting and counts, unlike Status, wait for no round.
func (w *world) waiting() int { return w.server.snapshot().Waiting }

func (w *world) counts() gatewayapi.Counts { return w.server.snapshot().Counts }

func TestWritesGoToACandidateBeforeItHasWon(t *testing.T) {
	w := newWorld(t)
	w.direct(func(p parcel) fate {
		if m, ok := p.message.(*wire.Standing); ok && p.peer == "chi/log" {
			m.Term, m.Opening, m.Refusal = m.Term+1, true, "an election is under way"
		}
		if _, ok := p.message.(*wire.Batch); ok && p.peer == "chi/log" {
			return hold
		}
		return pass
	})
	w.await("the candidate to be chosen", func() bool { return w.server.snapshot().Leader == "chi" })
	c := w.connect().send("SET k v")
	w.awaitHeld(1)
	if w.server.Status().Writable {
		t.Error("a gateway calls itself writable through a candidate")
	}
	w.do(func() { w.leader, w.term = "chi/log", w.term+1 })
	w.release()
	c.expect("OK")
}

func TestAGatewayThatReachesOnlyTheLeaderReadsThroughTheLog(t *testing.T) {
	w := newWorld(t)
	c := w.connect()
	c.send("SET k v").expect("OK")
	w.direct(every[*wire.Attested](drop))
	c.send("GET k", "WATCH k").expect("v", "OK")
}
