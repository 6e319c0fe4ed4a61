package lognode

import (
	"context"
	"sync"

	"holdout/internal/cluster"
	"holdout/internal/net/transport"
	"holdout/internal/sched"
	"holdout/internal/voting/protocol"
	"holdout/internal/voting/quorum"
	"holdout/internal/wire"
)

const (
	// maxUnsentBulk bounds the messages with entries that wait to be encoded. It is as many as
	// a leader may have unreleased entries. Further ones are dropped, and the core sends them again.
	maxUnsentBulk = 1024
	// smallBulkBytes of such messages are encoded and written in about the time that it takes to wake a thread.
	smallBulkBytes = 32 << 10
)

// bulkQueue holds the voting core's messages with entries, so that they are encoded outside its lock.
// The goroutine that stepped the core sends small ones itself. The queue's own goroutine sends the rest.
//
// Invariant: only one goroutine is sending at a time, so the messages leave in the core's order.
type bulkQueue struct {
	layout *cluster.Live
	net    *transport.Network
	wake   chan struct{}

	mu      sync.Mutex
	waiting []protocol.Message
	bytes   int
	sending bool
}

func newBulkQueue(layout *cluster.Live, net *transport.Network) *bulkQueue {
	return &bulkQueue{layout: layout, net: net, wake: make(chan struct{}, 1)}
}

// add reports false if there is no room. The core then sends the message again.
func (q *bulkQueue) add(m protocol.Message) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.waiting) >= maxUnsentBulk {
		return false
	}
	q.waiting = append(q.waiting, m)
	if app, ok := m.Body.(*protocol.Append); ok {
		q.bytes += weigh(protocol.Write{Entries: app.Entries})
	} else {
		q.bytes += smallBulkBytes // its size is not known
	}
	return true
}

// withdraw drops all entries that have yet to cross to a host. It follows those that are waiting, as a message without a body.
func (q *bulkQueue) withdraw(to quorum.Host) {
	if !q.add(protocol.Message{To: to}) {
		q.net.Reset(q.layout.Current().VoterAt(to), transport.Bulk)
	}
}

// flush sees to it that all waiting messages are sent. It is quick, and never blocks.
func (q *bulkQueue) flush() { q.send(q.take(true)) }

func (q *bulkQueue) run(ctx context.Context) error {
	for {
		select {
		case <-q.wake:
			q.send(q.take(false))
		case <-ctx.Done():
			return nil
		}
	}
}

// take returns nil, or else all waiting messages, which the caller must pass to send.
func (q *bulkQueue) take(onlySmall bool) (messages []protocol.Message) {
	q.mu.Lock()
	defer q.mu.Unlock()
	switch {
	case q.sending || len(q.waiting) == 0:
	case onlySmall && q.bytes >= smallBulkBytes:
		sched.Nudge(q.wake)
	default:
		messages, q.waiting, q.bytes, q.sending = q.waiting, nil, 0, true
	}
	return messages
}

func (q *bulkQueue) send(messages []protocol.Message) {
	if messages == nil {
		return
	}
	for _, m := range messages {
		if to := q.layout.Current().VoterAt(m.To); m.Body == nil {
			q.net.Reset(to, transport.Bulk)
		} else {
			send(q.net, to, transport.Bulk, &wire.Voting{Message: m})
		}
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.sending = false; len(q.waiting) > 0 {
		sched.Nudge(q.wake)
	}
}
