package sequencer

import (
	"slices"
	"testing"
	"time"

	"holdout/internal/wire"
)

// answerTimes sends batches of some size all at once, and gives the time that each has waited for its reply.
func (s *stream) answerTimes(batches, size int) (waits []time.Duration) {
	var sent []*wire.Batch
	for range batches {
		sent = append(sent, s.send(s.batch(slices.Repeat([]string{"INCR n"}, size)...)))
	}
	began := s.now
	for s.settle(); len(waits) < batches; {
		if len(s.answersTo(sent[len(waits)])) > 0 {
			waits = append(waits, s.now-began)
		} else if s.pass(TickEvery); s.now-began > time.Minute {
			s.t.Fatalf("only %d batches of %d were answered", len(waits), batches)
		}
	}
	return waits
}

func TestWritesRunAtThePaceThatTheStoresAskFor(t *testing.T) {
	s := newRig(t).register()
	s.writeGap = time.Millisecond
	s.pass(time.Minute) // which saves up no burst
	for i, wait := range s.answerTimes(200, 10) {
		if due := time.Duration(10*i) * s.writeGap; wait < due-mostSaved-TickEvery || wait > due+TickEvery {
			t.Fatalf("batch %d was due after %v, and answered after %v", i, due, wait)
		}
	}
	s.writeGap = 0
	if waits := s.answerTimes(200, 10); slices.Max(waits) > 0 {
		t.Errorf("with sound disks again, a batch waited %v", slices.Max(waits))
	}
}

func TestTheSlowestPaceLeavesNoSecondWithoutAWrite(t *testing.T) {
	s := newRig(t).register()
	s.writeGap = time.Second
	s.pass(time.Second)
	waits := s.answerTimes(10, 100)
	for i := 1; i < len(waits); i++ {
		if pause := waits[i] - waits[i-1]; pause < longestPause-TickEvery || pause > time.Second/2 {
			t.Fatalf("the batches were answered after %v", waits)
		}
	}
}
