package store

import (
	"sync"
	"time"

	"holdout/internal/store/db"
	"holdout/internal/wire"
)

// Waking a worker costs as much as reading a hundred keys from memory. So the goroutine that receives a read, or applies
// the entry that it waited for, answers it directly if it can. That goroutine has other duties. It therefore
// never waits for a disk or for another direct answer, and gives at most half of its time.
//
// Nothing is answered directly while anything is queued. So an overload still forms a queue, with its turns and its report.
type directAnswers struct {
	mu     sync.Mutex
	reader db.MemoryReader
	// paidUntil is when the time of the answers so far will have been matched by as much time without any.
	paidUntil time.Duration
}

// directBurst is for how long direct answers may follow each other without a break.
const directBurst = 2 * time.Millisecond

func (a *directAnswers) mayBegin(now time.Duration) bool { return a.paidUntil <= now+directBurst }

func (a *directAnswers) book(began, took time.Duration) {
	a.paidUntil = max(a.paidUntil, began) + 2*took
}

// answerDirectly reports whether it has sent the answer. It calls finish just before that.
func (s *Server) answerDirectly(by *directAnswers, f *wire.Fetch, finish func(*wire.Fetch)) bool {
	if len(s.fetches) > 0 || len(s.prefetches) > 0 || !by.mu.TryLock() {
		return false
	}
	defer by.mu.Unlock()
	began := s.Clock.Monotonic()
	d, err := s.databases.Serving()
	if err != nil || !by.mayBegin(began) {
		return false
	}
	answer := by.reader.Read(d, f)
	if answer != nil {
		s.fetchedAt.Store(int64(began))
		finish(f)
		s.sendAnswer(f, answer)
	}
	by.book(began, s.Clock.Monotonic()-began)
	return answer != nil
}

// takeFetch is for one that has just been received.
func (s *Server) takeFetch(f *wire.Fetch) {
	if !s.answerDirectly(&s.byReceivers, f, func(*wire.Fetch) {}) {
		s.admit(f)
	}
}

// answerOrQueue is for a fetch that has waited for its index.
func (s *Server) answerOrQueue(f *wire.Fetch) {
	if s.wanted.check(f, s.Clock.Monotonic()) != nil || !s.answerDirectly(&s.byApplier, f, s.wanted.finish) {
		s.queueFetch(f)
	}
}
