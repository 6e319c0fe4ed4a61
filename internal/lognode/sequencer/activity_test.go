package sequencer

import (
	"slices"
	"testing"
	"time"
)

func TestTheSequencerSaysWhatCommandsWaitFor(t *testing.T) {
	for want, holdUp := range map[Activity]func(*stream){
		Idle:        func(s *stream) { s.do("TRANSFER t a b 5") },
		AwaitingLog: func(s *stream) { s.frozen = true; s.send(s.batch("TRANSFER t a b 5")) },
		AwaitingRelease: func(s *stream) {
			s.seq.limits.UnreleasedEntries = 1
			s.send(s.batch("TRANSFER t a b 5"))
			s.send(s.batch("TRANSFER u a b 5"))
		},
		AwaitingStores: func(s *stream) {
			s.send(s.batch("TRANSFER t a b 5"))
			s.release()
			s.now += s.limits.StoreLag + 1
			s.send(s.batch("TRANSFER u a b 5"))
		},
		AwaitingTables: func(s *stream) {
			s.seq.limits.ResidentLagBytes, s.residentAt = 0, s.released
			s.send(s.batch("TRANSFER t a b 5"))
			s.do("TRANSFER u a b 5")
			s.send(s.batch("TRANSFER v a b 5"))
		},
		AwaitingRecords: func(s *stream) { s.resident, s.residentAt = nil, 0; s.send(s.batch("INCR n")) },
	} {
		t.Run(want.String(), func(t *testing.T) {
			s := warmStream(t)
			holdUp(s)
			if got := s.seq.Waiting(); got != want {
				t.Fatalf("it says %v", got)
			}
		})
	}
}

func TestOnlyTheReleaseOfAnEntryWithAnswersIsTimed(t *testing.T) {
	s := warmStream(t)
	s.releasedAfter = nil
	s.send(s.batch("TRANSFER t a b 5"))
	s.now += 40 * time.Millisecond
	s.tick()
	s.release()
	if !slices.Equal(s.releasedAfter, []time.Duration{40*time.Millisecond + TickEvery}) {
		t.Fatalf("it timed %v", s.releasedAfter)
	}
}
