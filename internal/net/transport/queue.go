package transport

import (
	"sync"
	"sync/atomic"
	"time"
)

// queueBytes is where each lane's queue to one peer stops taking frames.
var queueBytes = [laneCount]int{Control: 4 << 20, Reads: 32 << 20, Bulk: 64 << 20, Heavy: 64 << 20, Huge: 128 << 20, Local: 8 << 20}

// frameOverheadBytes is charged for each queued frame, to bound tiny ones too.
const frameOverheadBytes = 64

// queue holds the frames that wait for one connection. It takes a frame of any
// size while it is under its limit, so it may pass the limit by one frame: a
// stricter rule would let a stream of small frames starve a large one.
type queue struct {
	limitBytes int
	taken      atomic.Uint64 // bytes, in all

	mu     sync.Mutex
	frames []queued
	bytes  int
}

type queued struct {
	frame []byte
	since time.Duration
}

func (q *queue) push(frame []byte, now time.Duration) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.bytes >= q.limitBytes {
		return false
	}
	q.frames = append(q.frames, queued{frame, now})
	q.bytes += len(frame) + frameOverheadBytes
	q.taken.Add(uint64(len(frame)))
	return true
}

// take moves about a buffer's worth of the oldest frames to batch.
func (q *queue) take(batch []queued) []queued {
	q.mu.Lock()
	defer q.mu.Unlock()
	for until := q.bytes - bufferBytes; len(q.frames) > 0 && q.bytes > until; {
		batch = append(batch, q.pop())
	}
	return batch
}

// takeAllIfSmall moves all frames to batch, if they fit one buffer.
func (q *queue) takeAllIfSmall(batch []queued) (_ []queued, small bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for small = q.bytes <= bufferBytes; small && len(q.frames) > 0; {
		batch = append(batch, q.pop())
	}
	return batch, small
}

// expire drops the frames queued before a time, and reports whether any are left.
func (q *queue) expire(before time.Duration) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	for len(q.frames) > 0 && q.frames[0].since < before {
		q.pop()
	}
	return len(q.frames) > 0
}

func (q *queue) pop() queued {
	first := q.frames[0]
	q.frames[0] = queued{}
	if len(q.frames) == 1 {
		q.frames = q.frames[:0] // a queue that keeps up reuses one slot
	} else {
		q.frames = q.frames[1:]
	}
	q.bytes -= len(first.frame) + frameOverheadBytes
	return first
}
