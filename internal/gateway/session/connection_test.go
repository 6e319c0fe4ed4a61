package session

import (
	"strings"
	"testing"
	"time"

	"holdout/internal/clock"
	"holdout/internal/net/socket"
	"holdout/internal/resp"
)

// congested is a pipeline that pays for nothing until a certain time, and a clock that moves only while the reader waits for it.
type congested struct {
	Pipeline
	clock.Clock
	now, spentUntil time.Duration
}

func (p *congested) Monotonic() time.Duration { return p.now }
func (p *congested) Outsized() bool           { return false }

func (p *congested) Pay(int, time.Duration) bool {
	p.now = p.spentUntil
	return true
}

func TestPayingForAnINFOHoldsNoCommandPastItsDeadline(t *testing.T) {
	const deadline = 10 * time.Second // of commands that came at the time 0
	p := &congested{now: deadline - 100*time.Millisecond, spentUntil: deadline + time.Second}
	c := &connection{pipeline: p, clock: p, service: &Service{Limits: Limits{Deadline: deadline}}, slice: firstSliceBytes, unpaid: 2 * infoCost}
	if c.payUp(); p.now > deadline {
		t.Fatalf("the reader went on %v after the deadline", p.now-deadline)
	}
	c.arrived = p.now
	if c.payUp(); p.now != p.spentUntil || c.unpaid != 0 {
		t.Errorf("the next commands have left %d bytes unpaid", c.unpaid)
	}
}

func TestTheBacklogBehindAnAwaitedAnswerIncludesAllThatHasCome(t *testing.T) {
	const parsed, buffered, later = "EXEC\r\n", "PING\r\nPING\r\n", 100
	c := &connection{commands: resp.NewReader(strings.NewReader(parsed+buffered), resp.Limits{Arguments: 9, ArgumentBytes: 99, CommandBytes: 999}), awaitedUntil: time.Second}
	c.unread.socket = struct{ socket.Observable }{}
	c.unread.take(uint64(len(parsed+buffered)), 0, &c.dates)
	c.unread.see(uint64(len(parsed+buffered)+later), time.Second)
	if _, err := c.commands.Read(); err != nil || c.backlog() != len(buffered)+later {
		t.Errorf("the backlog is %d bytes: %v", c.backlog(), err)
	}
}
