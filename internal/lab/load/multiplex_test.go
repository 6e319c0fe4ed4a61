package load

import (
	"sync/atomic"
	"testing"
	"time"

	"holdout/internal/lab/simtest"
)

// The audit would fail if a late reply were taken for another request's, or a payment were booked twice.
func TestAMultiplexedRequestIsSentAgainAndItsLateReplyIsIgnored(t *testing.T) {
	simtest.Run(t, testAMultiplexedRequestIsSentAgainAndItsLateReplyIsIgnored)
}

func testAMultiplexedRequestIsSentAgainAndItsLateReplyIsIgnored(t *testing.T) {
	const stall = time.Second
	b := newVirtualBank(t)
	var stalling atomic.Bool
	var transfers atomic.Int64
	b.twist = func(b *bank, args []string) string {
		if stalling.Swap(false) {
			time.Sleep(stall)
		}
		if args[0] == "TRANSFER" {
			transfers.Add(1)
		}
		return b.execute(args)
	}
	o := optionsFor(t, b)
	o.WriteRate, o.ReadRate, o.Duration, o.Holds = 200, 200, 2*time.Second, 0.3
	o.Pipeline, o.Multiplex, o.Timeout = true, true, minTimeout
	o.Hooks.Began = func(time.Time) { time.AfterFunc(stall/2, func() { stalling.Store(true) }) }
	var attempts atomic.Int64
	o.Hooks.Attempt = func(r *Request) {
		if r.Outcome == TimedOut && r.Done-r.Sent < o.Timeout {
			t.Errorf("an attempt timed out after only %v", r.Done-r.Sent)
		}
		if r.Kind == Transfer {
			attempts.Add(1)
		}
	}
	report := mustPass(t, o)
	if c := report.Counts; c.TimedOut == 0 || c.Lost > 0 || report.Writes.Count != 400 || report.Reads.Count != 400 {
		t.Errorf("want timeouts, no broken connection, and one answer for each request:\n%v", report)
	}
	if transfers.Load() != attempts.Load() || transfers.Load() <= report.Counts.Transfers {
		t.Errorf("%d transfers took %d attempts, and the bank saw %d", report.Counts.Transfers, attempts.Load(), transfers.Load())
	}
}
