package sequencer

import (
	"testing"

	"holdout/internal/engine"
	"holdout/internal/voting"
	"holdout/internal/wire"
)

func (s *stream) prefetched(at voting.Index, line string) *wire.Batch {
	m := &wire.Prefetched{Batch: *s.batch(line), At: at}
	for _, key := range engine.Missing(m.Batch.Commands, engine.Records(nil)) {
		m.Values = append(m.Values, s.stateAt(at)[string(key)].Value)
	}
	s.seq.Receive(gateway, ListPrefetched(m), 0)
	s.step()
	return &m.Batch
}

func TestStaleRecordsOfAGatewayAreRepairedWithoutAFetch(t *testing.T) {
	s := newRig(t).register()
	before := s.applied
	s.do("INCR changed")
	repaired, unchanged := s.prefetched(before, "INCR changed"), s.prefetched(before, "INCR unchanged")
	s.release()
	s.want(s.replyTo(repaired), 2)
	s.want(s.replyTo(unchanged), 1)
}

func TestRecordsFromBelowTheOverlayAreFetchedAgain(t *testing.T) {
	s := newRig(t, noCache).register()
	before := s.applied
	s.do("INCR n")
	s.pass(4 * TickEvery)
	b := s.prefetched(before, "INCR n")
	s.settle()
	s.want(s.replyTo(b), 2)
}
