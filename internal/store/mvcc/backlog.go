package mvcc

import (
	"time"

	"holdout/internal/logpos"
)

// Backlog is what waits in a buffer for the layers below.
type Backlog struct {
	Room          int64         // until the buffer is full
	Overdue       time.Duration // for how long the oldest segment has been old, or in the way
	UnloggedBytes int64
	BytesPerWrite float64 // of the log's writes, not only of those that touch this store; zero if the buffer has none
}

// Backlog takes the last index that the redo log has.
func (buf *Buffer) Backlog(now time.Duration, logged logpos.Index) (b Backlog) {
	buf.mu.RLock()
	defer buf.mu.RUnlock()
	if len(buf.segments) == 0 {
		return Backlog{Room: buf.MaxBytes}
	}
	var taken, used int64
	due := buf.segments[0].born + buf.Keep
	for _, seg := range buf.segments {
		if taken += seg.bytes(); taken >= buf.usualBytes() {
			due = min(due, seg.born)
		}
		if used += seg.UsedBytes(); seg.Last().Index > logged {
			b.UnloggedBytes += seg.UsedBytes()
		}
	}
	b.Room, b.Overdue = buf.MaxBytes-taken, now-due
	if writes := buf.applied.Writes - buf.segments[0].states[0].Writes; writes > 0 {
		b.BytesPerWrite = float64(used) / float64(writes)
	}
	return b
}
