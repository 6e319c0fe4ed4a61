package lognode

import (
	"context"
	"sort"
	"sync"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/voting"
)

// A leader of release 1.0.0 leaves a witness only a voting.Trace: so many writes had been released by such a time of the log.
// Neither figure ever falls along a log. So one that has fewer writes by that time lacks a committed entry.

// weighTracesEvery is how soon a log that has caught up may stand.
const weighTracesEvery = 100 * time.Millisecond

// traces has each witness's first, until the log is seen to have those writes. Whatever it has forgotten is from before that.
type traces struct {
	mu    sync.Mutex // held while they are weighed, so that verdicts reach the core in order
	heard voting.HostSet
	open  map[voting.Host]voting.Trace
}

// hearTrace must come before the core gets the message, since that may let it stand.
func (s *Server) hearTrace(m voting.Message) {
	reply, ok := m.Body.(*voting.ProbeReply)
	witness := m.From.Host()
	if !ok || reply.Trace == (voting.Trace{}) || s.layout.Current().VoterAt(witness).Role() != cluster.RoleWitness {
		return
	}
	t := &s.traces
	t.mu.Lock()
	defer t.mu.Unlock()
	heeded := false
	if !t.heard.Has(witness) {
		s.voter.between(func() { heeded = s.voter.node.Heeds(witness) })
	}
	if t.heard |= voting.Hosts(witness); heeded {
		t.open[witness] = reply.Trace
		s.weighTrace(witness)
	}
}

func (s *Server) weighTraces(ctx context.Context) error {
	return every(ctx, weighTracesEvery, func() error {
		s.traces.mu.Lock()
		defer s.traces.mu.Unlock()
		for witness := range s.traces.open {
			s.weighTrace(witness)
		}
		return nil
	})
}

func (s *Server) weighTrace(witness voting.Host) {
	trace := s.traces.open[witness]
	writes, known := writesBy(s.log, engine.Time(trace.Time))
	if known && writes >= trace.Writes {
		delete(s.traces.open, witness)
	}
	if !known || writes >= trace.Writes {
		trace.Marker = voting.Position{}
	}
	s.voter.step(func(now voting.Time) { s.voter.node.SetOutcounted(now, witness, trace.Marker) })
}

// writesBy is the most writes that a log can have had by a time. That is not known if no entry with a time can be read.
func writesBy(log voting.Log, t engine.Time) (writes uint64, known bool) {
	first, end, readable := log.Base().Index+1, log.Last().Index+1, true
	timed := func(i, step voting.Index) engine.Entry { // the nearest entry in one direction that has a time
		for ; i >= first && i < end; i += step {
			entries, err := log.Entries(i, i+1, 0)
			if readable = readable && err == nil && len(entries) > 0; !readable {
				break
			}
			if !ofTheCore(entries[0]) {
				header, err := engine.DecodeEntryHeader(entries[0].Data)
				readable = err == nil
				return header
			}
		}
		return engine.Entry{}
	}
	const back = ^voting.Index(0)
	after := first + voting.Index(sort.Search(int(max(end, first)-first), func(k int) bool { return timed(first+voting.Index(k), back).Time > t }))
	e := timed(after-1, back)
	if e.Time == 0 && first > voting.Restored.Index { // that time is trimmed, and the count was no higher then
		e = timed(after, 1)
		readable = readable && e.Time != 0
	}
	return e.Writes, readable && first > 1
}
