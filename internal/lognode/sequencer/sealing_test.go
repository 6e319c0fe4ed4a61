package sequencer

import (
	"fmt"
	"testing"
	"time"

	"holdout/internal/format"
	"holdout/internal/wire"
)

// backlog queues payments of 1 from a to b for several full entries, and does not step.
func (s *stream) backlog(first string) (batches []*wire.Batch) {
	for range 12 {
		lines := []string{first}
		for i := range 1000 {
			lines = append(lines, fmt.Sprintf("TRANSFER %032d a b 1", 1000*s.sent+uint64(i)))
		}
		b := s.batch(lines...)
		for i, c := range b.Commands {
			b.Commands[i] = c.Chained(1)
		}
		listed := s.list(b)
		listed.Link(s.seq.Directory())
		s.seq.Receive(gateway, listed, 0)
		batches = append(batches, b)
	}
	return batches
}

func newBusyStream(t *testing.T) *stream {
	r := newRig(t)
	r.active = format.Newest
	s := r.register()
	s.do("OPEN a 100000", "OPEN b 0")
	r.resident, r.residentAt = func([]byte) bool { return true }, r.released
	return s
}

func TestAFullEntryIsEncodedWhileTheNextBegins(t *testing.T) {
	s := newBusyStream(t)
	batches, before := s.backlog("BALANCE a"), s.last()
	if again := s.seq.Step(s.conditions()); !again || s.last() != before+1 || s.seq.open.empty() {
		t.Fatalf("a step has proposed %d entries, left %d answers in the next, and reports %v", s.last()-before, len(s.seq.open.answers), again)
	}
	early := batches[len(s.seq.unreleased[0].answers)]
	s.released = s.last()
	s.seq.Answer(s.conditions())
	s.wantUnanswered(early, "with the entry before its own")
	s.settle()
	for i, b := range batches {
		s.want(s.replyTo(b), int64(100_000-1000*(i+1)))
	}
}

func TestARefusedEntryStaysAheadOfTheOneThatHasBegun(t *testing.T) {
	s := newBusyStream(t)
	s.refusing = true
	batches, before := s.backlog("HOLD h a b 1 EX 1"), s.last()
	s.step()
	queued, due := s.seq.queuedBytes, s.seq.executor.Time().Add(time.Second+time.Millisecond)
	if s.seq.sealed == nil || s.seq.open.empty() {
		t.Fatal("no entry has begun behind the refused one")
	}
	for range 100 {
		s.tick()
	}
	if s.last() != before || s.seq.queuedBytes != queued {
		t.Fatal("commands have run while an entry was refused")
	}
	if through := s.seq.storesKnowHoldsThrough(); through > due {
		t.Errorf("the stores are taken to know the holds until %d ns after that of the refused entry is due", through-due)
	}
	s.refusing = false
	s.residentAt, s.resident = 0, nil
	s.settle()
	for i, b := range batches {
		if got := s.replyTo(b).Int; got != int64(100_000-1000*(i+1)) && got != int64(100_000-1000*(i+1)-1) { // the hold may have expired by then
			t.Errorf("batch %d leaves %d", i, got)
		}
	}
}

func TestHeavyWorkGetsItsTurnBetweenFullEntries(t *testing.T) {
	s := newBusyStream(t)
	other := s.register()
	s.residentAt = s.released
	heavy := other.batch("SET k v")
	heavy.Heavy = true
	s.backlog("BALANCE a")
	s.seq.Receive(gateway, s.list(heavy), 0)
	if s.seq.Step(s.conditions()); len(s.seq.heavy.queues) > 0 || len(s.seq.queues) == 0 {
		t.Errorf("after a step, %d heavy and %d light queues wait", len(s.seq.heavy.queues), len(s.seq.queues))
	}
}

// A batch that begins behind a parked command of its chains is parked whole, and costs the executor twice.
func TestNoBatchBeginsWhileParkedOnesFillTheEntries(t *testing.T) {
	s := newBusyStream(t)
	s.resident = func(key []byte) bool { return string(key) != "kcold" }
	s.backlog("GET cold")
	s.step()
	s.now += 10 * time.Millisecond
	s.step()
	parked := s.seq.ParkedBatches()
	if parked < 10 {
		t.Fatalf("only %d batches are parked", parked)
	}
	for _, a := range s.takeAnswers() {
		s.seq.Receive(a.to, a.message, 0)
	}
	batches := s.backlog("BALANCE a")
	if s.step(); s.seq.ParkedBatches() != parked {
		t.Errorf("%d more batches were parked", s.seq.ParkedBatches()-parked)
	}
	s.settle()
	s.want(s.replyTo(batches[len(batches)-1]), 100_000-24_000)
}
