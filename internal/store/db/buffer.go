package db

import (
	"fmt"
	"holdout/internal/logpos"
	"sync"
	"sync/atomic"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/keyhash"
	"holdout/internal/wire"
)

// segmentsPerBuffer trades the maps that a lookup must try against the size of
// the steps in which the buffer moves.
const segmentsPerBuffer = 8

// spareSegments covers the quarter of the buffer that fills while the writer is busy with a flush.
const spareSegments = segmentsPerBuffer/4 + 1

// buffer is the MVCC buffer. It holds every version from the last seconds of the log in memory, in front of Pebble.
//
// Old versions cost nothing extra this way, because the layers below simply run a little late. Applying an entry reads nothing.
//
// Invariant: the layers below are at floor, or one segment before it while that segment is being written, and segments has
// every entry that they may lack. So any index from floor to applied can be read, first from the segments and then from below.
type buffer struct {
	secret        keyhash.Secret
	maxBytes      int64
	keep          time.Duration
	sharedFlushes sharedFlushes
	lastSize      segmentSize   // of the newest segment; only add uses it
	spares        chan *Segment // that nobody uses any more

	mu       sync.RWMutex
	segments []*Segment // oldest first; replaced, never changed in place
	open     *Segment   // the last of segments while it still grows, or nil
	floor    AppliedState
	applied  AppliedState
	// unwritten lies between the segments and Pebble. It is here so that a view takes all three under one lock.
	unwritten unwritten
	// kept, unless zero, is an index that floor does not pass while there is room: see KeepInMemoryAfter.
	kept        atomic.Uint64
	agingPaused atomic.Bool // no segment retires for its age
	redundant   atomic.Bool // segments end at the shared flushes
}

// keepAt reports false if the index is out of the buffer already.
func (buf *buffer) keepAt(i logpos.Index) bool {
	buf.mu.Lock()
	defer buf.mu.Unlock()
	if i < buf.floor.Index {
		return false
	}
	buf.kept.Store(uint64(i))
	return true
}

func (buf *buffer) release() {
	buf.kept.Store(0)
	buf.agingPaused.Store(false)
}

// add applies the entry that follows applied, as far as it touches the partitions that are followed.
func (buf *buffer) add(now time.Duration, e *wire.Applied, hashes []uint64, fed cluster.PartitionSet) {
	next := buf.nextSegment(now)
	buf.mu.Lock()
	defer buf.mu.Unlock()
	if e.Position.Index != buf.applied.Index+1 || e.Position.Term < buf.applied.Term {
		panic(fmt.Sprintf("store: entry %v does not follow %v", e.Position, buf.applied.Position))
	}
	before, times := buf.applied.Time, buf.applied.Times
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
	seg.addAll(e.Effects, hashes, fed)
	if buf.lastSize = seg.size(); seg.UsedBytes() > 2*buf.maxBytes/segmentsPerBuffer { // one huge entry is no guide
		buf.lastSize = segmentSize{}
	}
	if buf.redundant.Load() && buf.sharedFlushes.isDueBetween(before, buf.applied.Time) {
		seg.endsAtSharedFlush, buf.open = true, nil
	}
}

// nextSegment makes a segment if the open one has had its share. That is done without the lock: an
// allocation of megabytes can be made to help the collector first, and every fetch would wait.
func (buf *buffer) nextSegment(now time.Duration) *Segment {
	buf.mu.RLock()
	open := buf.open // only the caller changes its contents
	buf.mu.RUnlock()
	if open == nil || now-open.born >= buf.keep/segmentsPerBuffer || open.UsedBytes() >= buf.maxBytes/segmentsPerBuffer {
		select {
		case spare := <-buf.spares:
			return spare.successor(now, buf.lastSize)
		default:
			return newSegment(now, buf.lastSize)
		}
	}
	return nil
}

// retire picks the oldest segment for writing, if it is old or in the way, or if
// everything must go. Indexes within it cannot be read from now on.
func (buf *buffer) retire(now time.Duration, everything bool) *Segment {
	buf.mu.Lock()
	defer buf.mu.Unlock()
	if len(buf.segments) == 0 {
		return nil
	}
	seg := buf.segments[0]
	if !everything && (now-seg.born < buf.keep || buf.agingPaused.Load()) && buf.bytesLocked() < buf.maxBytes*3/4 {
		return nil
	}
	if kept := logpos.Index(buf.kept.Load()); kept != 0 && kept >= buf.floor.Index && kept < seg.Last().Index && (everything || buf.bytesLocked() < buf.maxBytes) {
		if kept == buf.floor.Index {
			return nil
		}
		if seg == buf.open {
			buf.open = nil
		}
		buf.segments = append([]*Segment{seg.part(buf.secret, seg.first(), kept), seg.part(buf.secret, kept+1, seg.Last().Index)}, buf.segments[1:]...)
		seg = buf.segments[0]
	}
	if seg == buf.open {
		buf.open = nil
	}
	buf.floor = seg.Last()
	return seg
}

func (buf *buffer) setUnwritten(u unwritten) {
	buf.mu.Lock()
	defer buf.mu.Unlock()
	buf.unwritten = u
}

// drop forgets the retired segment, once the layers below have it.
func (buf *buffer) drop() {
	buf.mu.Lock()
	defer buf.mu.Unlock()
	buf.unpin(buf.segments[:1])
	buf.segments = append([]*Segment(nil), buf.segments[1:]...)
}

// unpin ends one use of each segment.
func (buf *buffer) unpin(segments []*Segment) {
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

func (buf *buffer) bytes() int64 {
	buf.mu.RLock()
	defer buf.mu.RUnlock()
	return buf.bytesLocked()
}

func (buf *buffer) bytesLocked() (sum int64) {
	for _, seg := range buf.segments {
		sum += seg.bytes()
	}
	return sum
}

// readableRange gives the lowest and the highest state that can be read.
func (buf *buffer) readableRange() (floor, applied AppliedState) {
	buf.mu.RLock()
	defer buf.mu.RUnlock()
	return buf.floor, buf.applied
}
