// Package mvcc keeps every version that the last seconds of the log wrote, so that a store can be read as of any recent index.
//
// One goroutine adds entries to a Buffer, which gathers them in Segments. A second seals each segment for the redo log. A third retires
// the oldest, writes it to the layers below, and drops it. Any number read through Snapshots.
package mvcc

import (
	"fmt"
	"slices"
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
	// The first segments are sealed, and end at sealedThrough, which is never below floor.
	sealed        int
	sealedThrough AppliedState
	runs          runEnds
	// kept, unless zero, is an index that sealedThrough does not pass while there is room: see KeepAt.
	kept atomic.Uint64
	// barrier, unless zero, is an index that sealedThrough does not pass even if the buffer is full. KeepAt overrules it.
	barrier     atomic.Uint64
	common      atomic.Uint64 // see SetCommon
	agingPaused atomic.Bool   // no segment retires for its age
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
func (buf *Buffer) StartAt(state AppliedState) {
	buf.floor, buf.sealedThrough, buf.applied = state, state, state
}

// PauseAging says whether segments stay whatever their age.
func (buf *Buffer) PauseAging(paused bool) { buf.agingPaused.Store(paused) }

// SetBarrier keeps the entries after an index from being sealed, or ends that if it is zero. Release does not undo it.
func (buf *Buffer) SetBarrier(i logpos.Index) { buf.barrier.Store(uint64(i)) }

// SetCommon says that KeepAt will be given no lower index than this.
func (buf *Buffer) SetCommon(i logpos.Index) { buf.common.Store(uint64(i)) }

// HasBarrier reports whether SetBarrier is in force.
func (buf *Buffer) HasBarrier() bool { return buf.barrier.Load() != 0 }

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

// KeepAt keeps the entries after an index from being sealed, for as long as there is room.
// It reports false if some of them have been.
func (buf *Buffer) KeepAt(i logpos.Index) bool {
	buf.mu.Lock()
	defer buf.mu.Unlock()
	if i < buf.sealedThrough.Index {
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
	buf.runs.pass(e.Position)

	if next == nil && buf.open == nil { // it was sealed just now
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
	needed, size := buf.open == nil || buf.hasHadItsShare(now, buf.open), buf.lastSize
	if needed && buf.open != nil && buf.isReplaying() {
		size = size.times(min(replayGrowth, float64(buf.MaxBytes/segmentsPerBuffer)/float64(buf.open.UsedBytes())))
	}
	if needed && len(buf.segments) > 0 { // a segment counts with all its capacity, and a paced flow may never fill that
		if taken := bytesOf(buf.segments); taken >= buf.usualBytes() {
			size = size.times(min(1, float64(max(buf.MaxBytes-taken, 0))/4/float64(buf.segments[len(buf.segments)-1].UsedBytes())))
		}
	}
	buf.mu.RUnlock()
	if needed {
		select {
		case spare := <-buf.spares:
			return spare.successor(now, size)
		default:
			return newSegment(now, size)
		}
	}
	return nil
}

func (buf *Buffer) hasHadItsShare(now time.Duration, open *Segment) bool {
	if at := buf.applied.Index; at == buf.runs.last || buf.runs.isWithinOne(at) {
		return at == buf.runs.last
	}
	return now-open.born >= buf.Keep/segmentsPerBuffer || open.UsedBytes() >= buf.MaxBytes/segmentsPerBuffer || buf.isReplaying() && open.isNearlyFull()
}

// replayGrowth is how much more room each segment of a replay has than the one before, up to its share.
const replayGrowth = 4

// isReplaying says that entries come as fast as they can be added, and nothing tells how many a segment will get. One that
// grew meanwhile would be copied into fresh memory again and again, so each ends before it has to.
func (buf *Buffer) isReplaying() bool { return buf.applied.Index < buf.runs.last }

// Seal picks the next segment for the redo log, if it is old or in the way, or if everything must go.
// The layers below can from now on not be stopped within it.
//
// A segment is also due once the log has gone on by trail since its first entry. So the redo log follows closely while entries
// come, and when they stop, the last ones wait for their whole age, in case KeepAt is called.
// One that KeepAt cannot need is due at once, so that a disk which turns slow does not begin a whole trail behind.
// The open segment need not wait for its share if its entries have come as late as that, since writes may be waiting for them.
func (buf *Buffer) Seal(now, trail time.Duration, everything bool) *Segment {
	buf.mu.Lock()
	defer buf.mu.Unlock()
	sealed, rest := buf.segments[:buf.sealed], buf.segments[buf.sealed:]
	if len(rest) == 0 {
		return nil
	}
	seg := rest[0]
	goneOn := time.Duration(buf.applied.Time - seg.states[0].Time)
	passed := (seg != buf.open || buf.hasHadItsShare(now, seg) || goneOn >= buf.Keep) && (goneOn >= trail || uint64(seg.Last().Index) <= buf.common.Load())
	if !everything && (!passed && now-seg.born < buf.Keep || buf.agingPaused.Load()) && bytesOf(rest) < buf.usualBytes() {
		return nil
	}
	kept := logpos.Index(buf.kept.Load())
	if barrier := logpos.Index(buf.barrier.Load()); kept == 0 && barrier != 0 && seg.Last().Index > barrier {
		return nil
	}
	keeps := kept != 0 && kept >= buf.sealedThrough.Index && kept < seg.Last().Index && (everything || bytesOf(rest) < buf.MaxBytes)
	endsWithinRun := keeps && kept < buf.runs.last || seg == buf.open && buf.runs.isWithinOne(buf.applied.Index) && bytesOf(rest) < buf.MaxBytes
	if keeps && kept == buf.sealedThrough.Index || endsWithinRun {
		return nil
	}
	if seg == buf.open {
		buf.open = nil
	}
	if keeps {
		buf.segments = slices.Concat(sealed, []*Segment{seg.part(buf.Secret, seg.First(), kept), seg.part(buf.Secret, kept+1, seg.Last().Index)}, rest[1:])
		seg = buf.segments[buf.sealed]
	}
	buf.sealed, buf.sealedThrough = buf.sealed+1, seg.Last()
	return seg
}

// Retire picks the oldest segment for writing, if it is old or in the way, or if everything must go. It must also end by an
// index, which must have been sealed. Indexes within it cannot be read from now on.
func (buf *Buffer) Retire(now time.Duration, through logpos.Index, everything bool) *Segment {
	buf.mu.Lock()
	defer buf.mu.Unlock()
	if buf.sealed == 0 || buf.segments[0].Last().Index > through {
		return nil
	}
	if !everything && now-buf.segments[0].born < buf.Keep && bytesOf(buf.segments) < buf.usualBytes() {
		return nil
	}
	buf.floor = buf.segments[0].Last()
	return buf.segments[0]
}

// usualBytes is the size from which segments retire before their time. The rest is room for what comes while the writer is
// busy with a write-back. That takes longer in a large store, whose buffer still reaches back far enough with half of its size.
func (buf *Buffer) usualBytes() int64 { return max(buf.MaxBytes/2, min(buf.MaxBytes*3/4, 192<<20)) }

// Drop forgets the retired segment, once the layers below have it.
func (buf *Buffer) Drop() {
	buf.mu.Lock()
	defer buf.mu.Unlock()
	buf.unpin(buf.segments[:1])
	buf.segments, buf.sealed = append([]*Segment(nil), buf.segments[1:]...), buf.sealed-1
}

// unpin ends one use of each segment.
func (buf *Buffer) unpin(segments []*Segment) {
	for _, seg := range segments {
		if seg.users.Add(-1) > 0 {
			continue
		}
		select {
		case buf.spares <- &Segment{data: seg.data, versions: seg.versions, chains: seg.chains, expiring: seg.expiring, holds: seg.holds, listings: seg.listings}:
		default:
		}
	}
}

// Bytes is the memory that the segments take.
func (buf *Buffer) Bytes() int64 {
	buf.mu.RLock()
	defer buf.mu.RUnlock()
	return bytesOf(buf.segments)
}

func bytesOf(segments []*Segment) (sum int64) {
	for _, seg := range segments {
		sum += seg.bytes()
	}
	return sum
}

// SealedThrough is the lowest state that KeepAt accepts.
func (buf *Buffer) SealedThrough() AppliedState {
	buf.mu.RLock()
	defer buf.mu.RUnlock()
	return buf.sealedThrough
}

// ReadableRange gives the lowest and the highest state that can be read.
func (buf *Buffer) ReadableRange() (floor, applied AppliedState) {
	buf.mu.RLock()
	defer buf.mu.RUnlock()
	return buf.floor, buf.applied
}
