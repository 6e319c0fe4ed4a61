package store

import (
	"sync"
	"time"
)

// shareSlack is how far either side may get ahead, in the time of one worker. Reads
// that have had their share lately leave a burst of prefetches to go first, as a whole.
const shareSlack = 20 * time.Millisecond

// readShare keeps a third of the workers' time for reads, when prefetches would take it all.
// It counts time and not fetches, since one that goes to the disk can cost a hundred others.
type readShare struct {
	mu   sync.Mutex
	owed time.Duration
}

// keptWaiting books a prefetch that went ahead of waiting reads.
func (r *readShare) keptWaiting(took time.Duration) { r.book(took / 2) }

func (r *readShare) served(took time.Duration) { r.book(-took) }

func (r *readShare) book(more time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.owed = min(max(r.owed+more, -shareSlack), shareSlack)
}

// due reports whether a read should go next.
func (r *readShare) due() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.owed > 0
}

// fullAfter is how long reads must queue without a break for the store to count as full.
// A burst passes sooner, and is not worth a detour to another site.
const fullAfter = 50 * time.Millisecond

// noteQueue is called just before a read joins the queue.
func (s *Server) noteQueue() {
	if len(s.fetches) == 0 {
		s.queuedSince.Store(int64(s.Clock.Monotonic()))
	}
}

// full tells the leader to send some reads to other sites.
func (s *Server) full() bool {
	return len(s.fetches) > 0 && s.Clock.Monotonic()-time.Duration(s.queuedSince.Load()) >= fullAfter
}

// busyFor is how long after its last Fetch a store counts as one that clients wait for.
const busyFor = time.Second

// busy reports whether the leader has lately been reading from this store.
func (s *Server) busy() bool {
	last := time.Duration(s.fetchedAt.Load())
	return last != 0 && s.Clock.Monotonic()-last < busyFor
}
