package store

import (
	"sync"

	"holdout/internal/cluster"
	"holdout/internal/fairqueue"
	"holdout/internal/wire"
)

// readTurns gives the gateways equal turns. Each sizes its window by the delay that it sees, so in
// one line for all, those that put up with a little more delay would take nearly all the room.
//
// Invariant: it has a read for each nil that is in Server.fetches, or that a worker has just taken from there.
type readTurns struct {
	mu    sync.Mutex
	queue fairqueue.Queue[cluster.Process, *wire.Fetch]
}

// queueRead reports whether there was room.
func (s *Server) queueRead(f *wire.Fetch) bool {
	const overheadInKeys = 4
	t := &s.readTurns
	t.mu.Lock()
	defer t.mu.Unlock()
	select {
	case s.fetches <- nil:
	default:
		return false
	}
	if len(f.Keys) == 0 && f.Scan == nil { // the answer to the leader's probe stands for those to all earlier reads
		t.queue.PushLast(f)
	} else {
		t.queue.Push(f.ReplyTo, overheadInKeys+len(f.Keys), f)
	}
	return true
}

// orNextRead takes what a worker has received, and gives the fetch that it is to answer.
func (t *readTurns) orNextRead(prefetch *wire.Fetch) *wire.Fetch {
	if prefetch != nil {
		return prefetch
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.queue.Pop()
}
