package feed

import (
	"math/rand/v2"
	"sync"

	"holdout/internal/cluster"
)

// Questions passes the stores' answers to the goroutines that load and check the memory, and to those that read postings.
type Questions struct {
	mu      sync.Mutex
	waiting map[uint64]question
}

type question struct {
	store  cluster.Process
	answer chan any
}

// questionBits begin the ID of each such question, and of no other fetch of a log's.
const questionBits = 0b011

// Open gives an ID for a question to a store, and the channel for its answer. The caller must close the ID.
func (q *Questions) Open(store cluster.Process) (id uint64, answer <-chan any) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.waiting == nil {
		q.waiting = map[uint64]question{}
	}
	id = questionBits<<61 | rand.Uint64()>>3
	q.waiting[id] = question{store, make(chan any, 1)}
	return id, q.waiting[id].answer
}

// Close ends the wait for an answer.
func (q *Questions) Close(id uint64) {
	q.mu.Lock()
	defer q.mu.Unlock()
	delete(q.waiting, id)
}

// Deliver reports whether the ID is of this kind, even if nobody waits for the answer any more.
func (q *Questions) Deliver(from cluster.Process, id uint64, answer any) bool {
	if id>>61 != questionBits {
		return false
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	if asked, ok := q.waiting[id]; ok && asked.store == from {
		asked.answer <- answer
		delete(q.waiting, id)
	}
	return true
}
