package stderr

import (
	"bytes"
	"io"
	"sync"
	"sync/atomic"
	"time"
)

// queue hands lines to one goroutine, which alone waits for the collector.
//
// Invariant: each line is written or counted as dropped, and those that are written keep their order.
type queue struct {
	to         io.Writer
	limitBytes int
	notice     func(dropped uint64) []byte
	dropped    atomic.Uint64
	announced  uint64 // of dropped; only the goroutine that writes uses it

	mu      sync.Mutex // never held across a write
	lines   [][]byte
	bytes   int
	drained chan struct{} // nil unless a goroutine is writing, which closes it when it has finished
}

func newQueue(to io.Writer, limitBytes int, notice func(dropped uint64) []byte) *queue {
	return &queue{to: to, limitBytes: limitBytes, notice: notice}
}

// add drops the oldest lines to make room, since the last ones say why a process stopped.
func (q *queue) add(line []byte) {
	if len(line) > q.limitBytes {
		q.dropped.Add(1)
		return
	}
	line = bytes.Clone(line)
	q.mu.Lock()
	defer q.mu.Unlock()
	for q.bytes+len(line) > q.limitBytes {
		q.pop()
		q.dropped.Add(1)
	}
	q.lines, q.bytes = append(q.lines, line), q.bytes+len(line)
	if q.drained == nil {
		q.drained = make(chan struct{})
		go q.drain()
	}
}

func (q *queue) pop() []byte {
	line := q.lines[0]
	q.lines[0] = nil
	q.lines, q.bytes = q.lines[1:], q.bytes-len(line)
	return line
}

// next gives the oldest line, or ends the writing.
func (q *queue) next() (line []byte, found bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.lines) > 0 {
		return q.pop(), true
	}
	close(q.drained)
	q.drained = nil
	return nil, false
}

// drain writes one line at a time, so that a pipe never mixes it with another process's.
func (q *queue) drain() {
	for line, found := q.next(); found; line, found = q.next() {
		if dropped := q.dropped.Load(); dropped > q.announced && q.write(q.notice(dropped-q.announced)) {
			q.announced = dropped
		}
		if !q.write(line) {
			q.dropped.Add(1)
		}
	}
}

func (q *queue) write(line []byte) bool {
	_, err := q.to.Write(line)
	return err == nil
}

func (q *queue) flush(timeout time.Duration) {
	q.mu.Lock()
	drained := q.drained
	q.mu.Unlock()
	if drained == nil {
		return
	}
	select {
	case <-drained:
	case <-time.After(timeout):
	}
}
