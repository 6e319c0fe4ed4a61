package sequencer

import (
	"reflect"
	"testing"
	"time"

	"holdout/internal/engine"
)

func TestOnlyWhatSetsADeadlineOrTellsTheTimeIsTimed(t *testing.T) {
	s := newRig(t).register()
	for want, lines := range map[bool][]string{
		true: {"HOLD h a b 1 EX 1", "SET k v PX 5", "SET k v NX EX 1", "SETEX k 1 v", "EXPIRE k 1", "PEXPIRE k 0", "GETEX k PX 5", "PTTL k", "TTL k", "TIME"},
		false: {
			"TRANSFER t a b 1", "HOLD h a b 1", "CAPTURE h", "RELEASE h", "OPEN a 1", "SET k v", "SET k v KEEPTTL", "MSET k v",
			"INCR k", "DEL k", "PERSIST k", "GETEX k PERSIST", "RENAME k l",
		},
	} {
		for _, line := range lines {
			b := s.batch("SET other v", line)
			alone := List(b).Timed
			if b.Commands = []engine.Command{engine.Transaction(b.Commands, nil)}; alone != want || List(b).Timed != want {
				t.Errorf("%s is timed: %v, and in a transaction: %v", line, alone, List(b).Timed)
			}
		}
	}
	script, err := engine.Script([]byte("return 1"), nil, nil, false)
	if timed, _ := (engine.Batch{Commands: []engine.Command{script}}).Timing(); err != nil || !timed {
		t.Errorf("a script is not timed: %v", err)
	}
}

// The leader's own clock has passed a deadline, and the others have not confirmed that yet.
func TestACommandThatMeetsAnUnconfirmedDeadlineWaits(t *testing.T) {
	for _, overlapBytes := range []int{0, DefaultLimits().OverlapBytes} {
		for _, line := range []string{"CAPTURE h", "RELEASE h", "INCR k", "SET k 1 NX", "SET k 1 GET", "DEL k", "PERSIST k", "RENAME k l", "GET k"} {
			begin := func() *stream {
				s := newRig(t, func(l *Limits) { l.OverlapBytes = overlapBytes }).register()
				s.do("OPEN a 5", "OPEN b 0", "HOLD h a b 1 EX 1", "SET k 7 EX 1", "SET lasting 7 EX 2")
				s.pass(950 * time.Millisecond)
				return s
			}
			late := begin()
			late.pass(100 * time.Millisecond)
			s := begin()
			s.ahead = engine.Time(100 * time.Millisecond)
			other := s.register()
			meets, passes := List(s.batch(line)), List(other.batch("TRANSFER t a b 1", "INCR lasting"))
			for _, b := range []*Listed{meets, passes} {
				b.Present = s.conditions().Present
				s.seq.Receive(gateway, b, 100)
			}
			s.step()
			s.settle()
			s.want(s.replyTo(passes.Batch), 8)
			if s.wantUnanswered(meets.Batch, "before its deadline was confirmed: "+line); !s.seq.AwaitsTime() {
				t.Errorf("%s waits, and nobody is told", line)
			}
			s.pass(100 * time.Millisecond)
			if got, want := s.replyTo(meets.Batch), late.do(line); !reflect.DeepEqual(got, want) || s.seq.AwaitsTime() {
				t.Errorf("%s was answered %v, want %v", line, got, want)
			}
		}
	}
}

// Ids age as the present does, so a batch that was held up must be stopped by that too, and for good.
func TestAStreamIsForgottenByThePresent(t *testing.T) {
	s := newRig(t).register()
	s.ahead = engine.Time(time.Hour)
	b := s.send(s.batch("SET k v"))
	s.settle()
	s.ahead = 0
	s.elect(s.last())
	s.send(b)
	s.settle()
	if answers := s.answersTo(b); len(answers) != 2 || !answers[0].Forgotten || !answers[1].Forgotten {
		t.Errorf("the batch was answered %+v", answers)
	}
}
