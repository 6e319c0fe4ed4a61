package sequencer

import (
	"testing"
	"time"

	"holdout/internal/wire"
)

// logAll has the stores report that their redo logs have every entry so far.
func (r *rig) logAll() {
	last := r.log[len(r.log)-1]
	r.logged = wire.Logged{Time: last.Time, Writes: last.Writes}
}

// writeUntilHeld makes a write at every tick. It returns the first that waits, and for how long they were answered.
func (s *stream) writeUntilHeld() (held *wire.Batch, answeredFor time.Duration) {
	for began := s.now; s.now-began < time.Minute; s.pass(TickEvery) {
		held = s.send(s.batch("INCR n"))
		if s.settle(); len(s.answersTo(held)) == 0 {
			return held, s.now - began
		}
	}
	s.t.Fatal("a minute of writes was answered, and the redo logs have none of them")
	return nil, 0
}

func TestWritesWaitBeforeTheRedoLogsLackThreeSecondsOfThem(t *testing.T) {
	s := newRig(t).register()
	s.logAll()
	s.pass(time.Minute) // redo logs that lack only the ticks of time hold nothing up
	for range 3 {
		held, answeredFor := s.writeUntilHeld()
		if answeredFor < 2500*time.Millisecond || answeredFor > wire.CrashLossBound {
			t.Fatalf("writes were answered for %v", answeredFor)
		}
		last := s.last()
		s.pass(10 * time.Second)
		if s.wantUnanswered(held, "while the redo logs stood still"); s.last() == last || s.seq.Waiting() != AwaitingStores {
			t.Fatalf("the log went from %d to %d, and waits for %v", last, s.last(), s.seq.Waiting())
		}
		s.logAll()
		s.pass(TickEvery)
		s.replyTo(held)
		s.logAll()
	}
}

func TestANewLeaderCountsTheAgeOfTheWritesThatItInherits(t *testing.T) {
	s := newRig(t).register()
	s.logAll()
	s.do("INCR n")
	s.pass(2 * time.Second)
	s.elect(s.last())
	if _, answeredFor := s.writeUntilHeld(); answeredFor < 500*time.Millisecond || answeredFor > time.Second {
		t.Fatalf("two seconds after a write that no redo log has, writes were answered for %v", answeredFor)
	}
}
