package gateway

import (
	"testing"
	"time"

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
