package lognode

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"holdout/internal/engine"
	"holdout/internal/lognode/copies"
	"holdout/internal/lognode/hedge"
	"holdout/internal/logpos"
	"holdout/internal/net/transport"
	"holdout/internal/voting"
	"holdout/internal/wire"
)

// To a read, the leader's memory is one more store, which has only accounts. It answers as of exactly the read's
// position or not at all, and the stores get whatever it leaves. journal/reads-from-memory.md has the reasons.
//
// Invariant: no goroutine waits for the memory to advance. It may pause for long, as when it copies a large table.

const (
	// mostEntriesBehind is how many entries the memory may lack for a read to wait for it. With more it is overloaded, and had better not be read.
	mostEntriesBehind = 4
	// mostWaitingReads is several times what all gateways send while the memory takes those entries.
	mostWaitingReads = 256
)

// routedRead is a read that has its position, with all that it takes to ask the stores.
type routedRead struct {
	fetch  *wire.Fetch
	at     logpos.Position
	routes *copies.Routes
	hedger *hedge.Hedger
	late   bool // it was waiting at the last tick
}

// waitingReads holds the reads whose position the memory has yet to reach.
type waitingReads struct {
	lastAt atomic.Int64 // when an account was last read, as a voting.Time

	mu    sync.Mutex
	reads []routedRead
}

// lately reports whether more reads should be expected.
func (w *waitingReads) lately(now voting.Time) bool {
	return now-voting.Time(w.lastAt.Load()) < applyGap
}

// take removes the reads that a function chooses.
func (w *waitingReads) take(choose func(*routedRead) bool) (taken []routedRead) {
	w.mu.Lock()
	defer w.mu.Unlock()
	kept := w.reads[:0]
	for _, read := range w.reads {
		if choose(&read) {
			taken = append(taken, read)
		} else {
			kept = append(kept, read)
		}
	}
	clear(w.reads[len(kept):])
	w.reads = kept
	return taken
}

// readFromMemory answers what it can of a read, now or once the memory has reached its position, and asks the stores for the rest.
func (s *Server) readFromMemory(read routedRead) {
	m := s.memory
	if read.fetch.Heavy || m.Applied() == 0 || !slices.ContainsFunc(read.fetch.Keys, isAccount) {
		s.askStores(read)
		return
	}
	m.reads.lastAt.Store(int64(s.clock.Monotonic()))
	switch waits, behind := m.awaits(read); {
	case waits:
		nudge(m.hurry)
	case behind:
		nudge(m.hurry)
		s.askStores(read)
	default:
		s.answerRead(read)
	}
}

func isAccount(key []byte) bool { return len(key) > 0 && key[0] == engine.NamespaceAccount }

// awaits keeps a read for answerWaitingReads, if the memory is a little behind it. It looks under the lock, or that call could be missed.
func (m *memory) awaits(read routedRead) (waits, behind bool) {
	m.reads.mu.Lock()
	defer m.reads.mu.Unlock()
	applied := m.Applied()
	behind = applied < read.at.Index
	if waits = behind && read.at.Index-applied <= mostEntriesBehind && len(m.reads.reads) < mostWaitingReads; waits {
		m.reads.reads = append(m.reads.reads, read)
	}
	return waits, behind
}

// answerWaitingReads is for between two entries of the memory.
func (s *Server) answerWaitingReads() {
	applied := s.memory.Applied()
	for _, read := range s.memory.reads.take(func(r *routedRead) bool { return r.at.Index <= applied }) {
		s.answerRead(read)
	}
}

// passOnLateReads gives the stores each read that has waited since the last call.
func (s *Server) passOnLateReads() {
	for _, read := range s.memory.reads.take(func(r *routedRead) (late bool) { late, r.late = r.late, true; return late }) {
		s.askStores(read)
	}
}

func (s *Server) answerRead(read routedRead) {
	m, f := s.memory, read.fetch
	if m.distrusted.Load() || m.heeded.Load() != s.layout.Current() {
		s.askStores(read)
		return
	}
	answer, others := m.ReadAccounts(f.Keys, read.at)
	if len(answer.Slots) == 0 {
		s.askStores(read)
		return
	}
	if len(others) > 0 { // first, since they have further to go
		read.fetch = f.Only(others)
		s.askStores(read)
	}
	answer.ID, answer.Present = f.ID, f.Present
	send(s.net, f.ReplyTo, transport.Reads, answer)
}

func (s *Server) askStores(read routedRead) {
	now := s.clock.Monotonic()
	for store, part := range read.routes.ForRead(rand.Float64()).Divide(read.fetch) {
		read.hedger.Fetch(now, store, part)
	}
}
