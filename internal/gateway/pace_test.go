package gateway

import (
	"errors"
	"testing"
	"time"

	"holdout/internal/gateway/admission"
	"holdout/internal/lab/known"
)

// None of its commands is answered, and it goes on sending for half the deadline.
func TestAPipelineThatOverloadsFromItsStartIsShed(t *testing.T) {
	var profile admission.Profile
	for sent := 1; sent <= 200; sent++ {
		now := time.Hour + time.Duration(sent)*25*time.Millisecond
		profile.Arrive(admission.Arrival{Commands: 5, CommandBytes: 60, Came: now, Unanswered: 5 * sent, Idle: sent == 1, Waiting: sent > 1}, now)
	}
	var seen error
	if profile.Class() == admission.Bulk {
		seen = errors.New("it counts as a bulk load, which is never shed")
	}
	known.Bug(t, "cold-flood-is-never-shed", "never shed", seen)
}

func TestAPaymentBehindAnEXECWaitsForNoWATCH(t *testing.T) {
	w := newLedgerWorld(t)
	c := w.connect()
	w.awaitWaiting(0)
	w.direct(holdAnswers)
	c.send("WATCH k", "MULTI", "INCR k", "EXEC", "TRANSFER t a b 1")
	var read int // the reader hands over all that it can read at once
	w.await("the WATCH", func() bool { read = w.server.snapshot().Waiting; return read >= 3 })
	var seen error
	if read < 5 {
		seen = errors.New("the payment is read only after the answer")
	}
	w.release()
	c.expect("OK", "OK", "QUEUED", "[1]")
	c.expectSuccess()
	known.Bug(t, "steady-watches-fail-payments", "only after the answer", seen)
}
