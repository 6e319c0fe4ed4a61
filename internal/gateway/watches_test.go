package gateway

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"holdout/internal/engine"
	"holdout/internal/engine/command"
	"holdout/internal/wire"
)

func TestWATCHGroupsLeaveWithoutAnyReply(t *testing.T) {
	w := newLedgerWorld(t, unmetered)
	w.direct(holdAnswers)
	c := w.connect().send("TRANSFER first a b 1",
		"WATCH k a", "GET k", "MULTI", "INCR k", "EXEC",
		"WATCH k", "INCR k", "MULTI", "INCR k", "EXEC",
		"WATCH k", "WATCH b a", "TRANSFER second a b 1", "MULTI", "INCR k", "EXEC",
		"WATCH k", "MULTI", "GET k", "EXEC",
		"TRANSFER last a b 1")
	w.awaitSent("last")
	w.release()
	c.expect("999", "OK", "nil", "OK", "QUEUED", "[1]", "OK", "2", "OK", "QUEUED", "nil", "OK", "OK", "998", "OK", "QUEUED", "nil", "OK", "OK", "QUEUED", "[2]", "997")
	if deferred := w.counts().Deferred; deferred > 0 {
		t.Errorf("%d commands were sent again", deferred)
	}
}

// The WATCH runs, and the leader loses its memory before the EXEC comes.
func TestAnEXECIsSentAgainWithItsRepliesIfTheLeaderHasLostItsWATCH(t *testing.T) {
	for write, want := range map[string]string{"SET other 5": "[1]", "SET k 5": "nil"} {
		w := newLedgerWorld(t, unmetered)
		isExec := func(c engine.Command) bool { return c.Code() == command.OpExec }
		batches := pass
		w.direct(func(p parcel) fate {
			if b, ok := p.message.(*wire.Batch); ok {
				if slices.ContainsFunc(b.Commands, isExec) {
					batches = hold
				}
				return batches
			}
			return holdAnswers(p)
		})
		c := w.connect().send("TRANSFER first a b 1", "WATCH k", write, "SET marker v")
		w.awaitSent("marker")
		c.send("MULTI", "INCR k", "EXEC", "TRANSFER last a b 1")
		w.awaitSent("last")
		w.do(func() {
			w.executor = engine.NewExecutor(&w.history, w.executor.Finish(), time.Hour, w.layout.HashSecret)
		})
		w.release()
		c.expect("999", "OK", "OK", "OK", "OK", "QUEUED", want, "998")
		if w.counts().Deferred == 0 {
			t.Error("the EXEC was not sent again")
		}
	}
}

func TestAnEXECThatOnlyReadsWaitsForItsWATCHOutsideTheLog(t *testing.T) {
	w := newWorld(t)
	before := commandsSent(w)
	c := w.connect().send("WATCH k", "MULTI", "GET k", "EXEC")
	c.expect("OK", "OK", "QUEUED", "[nil]")
	if sent := commandsSent(w) - before; sent > 0 {
		t.Errorf("%d commands went through the log", sent)
	}
}

// Each group sets the counter to a value of its own. Another client's write between its GET and its EXEC would show in the EXEC's reply.
func TestPipelinedWATCHGroupsMissNoWriteThroughLossAndChangesOfLeader(t *testing.T) {
	const groups = 200
	w := newWorld(t, unmetered)
	w.beUnreliable(40, 10)
	clients := []*client{w.connect(), w.connect()}
	for round := range groups / 20 {
		for i := range 20 {
			for n, c := range clients {
				c.send("WATCH k", "GET k", "MULTI", fmt.Sprintf("SET k %d-%d-%d GET", n, round, i), "EXEC")
			}
		}
		for _, c := range clients {
			for range 20 {
				c.expect("OK")
				read := c.read()
				c.expect("OK", "QUEUED")
				if replaced := c.read(); replaced != "nil" && replaced != "["+read+"]" {
					t.Fatalf("a transaction read %s, and replaced %s", read, replaced)
				}
			}
		}
	}
}
