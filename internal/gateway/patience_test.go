package gateway

import (
	"testing"
	"time"

	"holdout/internal/gateway/admission"
	"holdout/internal/gateway/session"
	"holdout/internal/gateway/upstream"
)

// The cluster takes 200 s for what these connections have under way.
func TestABulkLoadOnASlowClusterNeverMeetsItsDeadline(t *testing.T) {
	f := limitedFlood(t, 1, false)
	f.longestWait = time.Hour
	bulk := &loader{sockets: f.dialMany(1, 400), window: 500}
	f.others = bulk.step
	for end := f.now + 3*f.deadline; f.now < end; {
		f.run(100 * time.Millisecond)
		for _, s := range bulk.sockets {
			for n := s.requests.Head; n < s.next; n++ {
				s.requests.At(n).Sent = true // as a real stream has it
			}
			s.expire()
		}
	}
	if c := f.counts; c.Overloaded+c.Unavailable+c.Unknown > 0 || bulk.paid < int(2*f.deadline.Milliseconds()) {
		t.Errorf("%d payments were made: %+v", bulk.paid, c)
	}
}

// A session reads nothing behind an EXEC until its WATCH has been answered, so a long pipeline of such groups waits unread.
func TestTimeBehindManyAnsweredCommandsCountsOnlyAfterAnOutage(t *testing.T) {
	for _, outage := range []bool{false, true} {
		f := limitedFlood(t, 1, false)
		f.longestWait = time.Hour
		s, came := f.dial(1), f.now
		if outage {
			f.unwritableAt = came + time.Millisecond
		}
		for f.now < came+2*f.deadline {
			s.admitAll([]session.Request{{Call: upstream.Call{Command: increment, Write: true, Cost: increment.Cost(), Deadline: came + f.deadline}, Came: came}})
			s.advance()
			f.run(2 * floodFloor)
		}
		if refused := f.counts.Unavailable; refused > 0 != outage {
			t.Errorf("%d commands were refused, and outage is %v", refused, outage)
		}
	}
}

// Both clients are behind from their start, and are served one command in two that they would like to send.
func TestOnlyAClientThatWaitsForRepliesHasItsDeadlinesRestarted(t *testing.T) {
	const window = 30
	for _, keepsPace := range []bool{false, true} {
		f := limitedFlood(t, 1, false)
		f.longestWait = time.Hour
		s, came := f.dial(1), f.now
		for sent := 1; f.now < came+f.deadline; sent++ {
			depth := 1 + sent/2
			if !keepsPace {
				depth = min(depth, window)
			}
			s.profile.Arrive(admission.Arrival{Commands: 1, CommandBytes: 60, Came: f.now, Unanswered: depth, Idle: sent == 1, Waiting: sent > 1}, f.now)
			f.now += 25 * time.Millisecond
		}
		r := request{Request: session.Request{Call: upstream.Call{Deadline: came + f.deadline}, Came: came}}
		if s.restartDeadline(&r, f.now); (r.Deadline == came+f.deadline) != keepsPace {
			t.Errorf("the deadline is after %v, and keepsPace is %v", r.Deadline-came, keepsPace)
		}
	}
}
