// Package mvcc keeps every version that the last seconds of the log wrote, so that a store can be read as of any recent index.
//
// One goroutine adds entries to a Buffer, which gathers them in Segments. Another retires the oldest segment,
// writes it to the layers below, and drops it. Any number read through Snapshots.
package mvcc

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/expanded"
	"holdout/internal/keyhash"
	"holdout/internal/logpos"
)

// segmentsPerBuffer trades the maps that a lookup must try against the size of
// the steps in which the buffer moves.
const segmentsPerBuffer = 8

// spareSegments covers the quarter of the buffer that fills while the writer is busy with a flush.
const spareSegments = segmentsPerBuffer/4 + 1

// Buffer is the MVCC buffer. It holds every version from the last seconds of the log in memory, in front of Pebble.
//
// Old versions cost nothing extra this way, because the layers below simply run a little late. Applying an entry reads nothing.
//
// Invariant: the layers below are at floor, or one segment before it while that segment is being written, and segments has
// every entry that they may lack. So any index from floor to applied can be read, first from the segments and then from below.
type Buffer struct {
	Options
	lastSize segmentSize   // of the newest segment; only Add uses it
	spares   chan *Segment // that nobody uses any more

	mu       sync.RWMutex
	segments []*Segment // oldest first; replaced, never changed in place
	open     *Segment   // the last of segments while it still grows, or nil
	floor    AppliedState
	applied  AppliedState
	// kept, unless zero, is an index that floor does not pass while there is room: see KeepAt.
	kept        atomic.Uint64
	agingPaused atomic.Bool // no segment retires for its age
}

// Options are the fixed settings of a buffer.
type Options struct {
	Secret   keyhash.Secret
	MaxBytes int64
	Keep     time.Duration // how long a version stays, memory allowing
}

// New returns an empty buffer, at the state before the first entry.
func New(o Options) *Buffer { return &Buffer{Options: o, spares: make(chan *Segment, spareSegments)} }

// StartAt puts a buffer that has not been used yet at the state of the layers below.
func (buf *Buffer) StartAt(state AppliedState) { buf.floor, buf.applied = state, state }

// PauseAging says whether segments stay whatever their age.
func (buf *Buffer) PauseAging(paused bool) { buf.agingPaused.Store(paused) }

// BetweenSnapshots calls change while no snapshot is being taken.
func (buf *Buffer) BetweenSnapshots(change func()) {
	buf.mu.Lock()
	defer buf.mu.Unlock()
	change()
}

// KeptAt is the index that KeepAt was given, or zero.
func (buf *Buffer) KeptAt() logpos.Index { return logpos.Index(buf.kept.Load()) }

// IsFull reports whether the buffer has reached its limit.
func (buf *Buffer) IsFull() bool { return buf.Bytes() >= buf.MaxBytes }

// KeepAt keeps the entries after an index from retiring, for as long as there is room.
// It reports false if the index is out of the buffer already.
func (buf *Buffer) KeepAt(i logpos.Index) bool {
	buf.mu.Lock()
	defer buf.mu.Unlock()
	if i < buf.floor.Index {
		return false
	}
	buf.kept.Store(uint64(i))
	return true
}

// Release undoes KeepAt and PauseAging.
func (buf *Buffer) Release() {
	buf.kept.Store(0)
	buf.agingPaused.Store(false)
}

// Add applies the entry that follows applied, as far as it touches the partitions that are followed.
func (buf *Buffer) Add(now time.Duration, e *expanded.Records, fed cluster.PartitionSet) {
	next := buf.nextSegment(now)
	buf.mu.Lock()
	defer buf.mu.Unlock()
	if e.Position.Index != buf.applied.Index+1 || e.Position.Term < buf.applied.Term {
		panic(fmt.Sprintf("store: entry %v does not follow %v", e.Position, buf.applied.Position))
	}
	times := buf.applied.Times
	if e.Time != 0 { // an entry of the voting core has no times
		times = e.Times
	}
	times.Time, times.Uptime = max(buf.applied.Time, e.Time), max(buf.applied.Uptime, e.Uptime)
	buf.applied = AppliedState{e.Position, times, max(buf.applied.Writes, e.Writes)}

	if next == nil && buf.open == nil { // it was retired just now
		next = newSegment(now, segmentSize{})
	}
	if next != nil {
		buf.open, buf.segments = next, append(buf.segments[:len(buf.segments):len(buf.segments)], next)
	}
	seg := buf.open
	seg.states, seg.followed = append(seg.states, buf.applied), seg.followed.Intersect(fed)
	seg.addAll(e, fed)
	if buf.lastSize = seg.size(); seg.UsedBytes() > 2*buf.MaxBytes/segmentsPerBuffer { // one huge entry is no guide
		buf.lastSize = segmentSize{}
	}
}

// nextSegment makes a segment if the open one has had its share. That is done without the lock: an
// allocation of megabytes can be made to help the collector first, and every fetch would wait.
func (buf *Buffer) nextSegment(now time.Duration) *Segment {
	buf.mu.RLock()
	open := buf.open // only the caller changes its contents
	buf.mu.RUnlock()
	if open == nil || now-open.born >= buf.Keep/segmentsPerBuffer || open.UsedBytes() >= buf.MaxBytes/segmentsPerBuffer {
		select {
		case spare := <-buf.spares:
			return spare.successor(now, buf.lastSize)
		default:
			return newSegment(now, buf.lastSize)
		}
	}
	return nil
}

// Retire picks the oldest segment for writing, if it is old or in the way, or if
// everything must go. Indexes within it cannot be read from now on.
func (buf *Buffer) Retire(now time.Duration, everything bool) *Segment {
	buf.mu.Lock()
	defer buf.mu.Unlock()
	if len(buf.segments) == 0 {
		return nil
	}
	seg := buf.segments[0]
	if !everything && (now-seg.born < buf.Keep || buf.agingPaused.Load()) && buf.bytesLocked() < buf.usualBytes() {
		return nil
	}
	if kept := logpos.Index(buf.kept.Load()); kept != 0 && kept >= buf.floor.Index && kept < seg.Last().Index && (everything || buf.bytesLocked() < buf.MaxBytes) {
		if kept == buf.floor.Index {
			return nil
		}
		if seg == buf.open {
			buf.open = nil
		}
		buf.segments = append([]*Segment{seg.part(buf.Secret, seg.First(), kept), seg.part(buf.Secret, kept+1, seg.Last().Index)}, buf.segments[1:]...)
		seg = buf.segments[0]
	}
	if seg == buf.open {
		buf.open = nil
	}
	buf.floor = seg.Last()
	return seg
}

// usualBytes is the size from which segments retire before their time. The rest is room for what comes while the writer is
// busy with a write-back. That takes longer in a large store, whose buffer still reaches back far enough with half of its size.
func (buf *Buffer) usualBytes() int64 { return max(buf.MaxBytes/2, min(buf.MaxBytes*3/4, 192<<20)) }

// Drop forgets the retired segment, once the layers below have it.
func (buf *Buffer) Drop() {
	buf.mu.Lock()
	defer buf.mu.Unlock()
	buf.unpin(buf.segments[:1])
	buf.segments = append([]*Segment(nil), buf.segments[1:]...)
}

// unpin ends one use of each segment.
func (buf *Buffer) unpin(segments []*Segment) {
	for _, seg := range segments {
		if seg.users.Add(-1) > 0 {
			continue
		}
		select {
		case buf.spares <- &Segment{data: seg.data, versions: seg.versions, chains: seg.chains, expiring: seg.expiring}:
		default:
		}
	}
}

// Bytes is the memory that the segments take.
func (buf *Buffer) Bytes() int64 {
	buf.mu.RLock()
	defer buf.mu.RUnlock()
	return buf.bytesLocked()
}

func (buf *Buffer) bytesLocked() (sum int64) {
	for _, seg := range buf.segments {
		sum += seg.bytes()
	}
	return sum
}

// ReadableRange gives the lowest and the highest state that can be read.
func (buf *Buffer) ReadableRange() (floor, applied AppliedState) {
	buf.mu.RLock()
	defer buf.mu.RUnlock()
	return buf.floor, buf.applied
}
