package mvcc

import (
	"bytes"
	"fmt"
	"iter"
	"slices"

	"holdout/internal/engine"
	"holdout/internal/logpos"
	"holdout/internal/store/keyspace"
)

// A Snapshot reads a buffer as of one index. It is for one goroutine, and keeps the segments' memory until it is closed.
type Snapshot struct {
	At       AppliedState
	buffer   *Buffer
	floor    AppliedState // of the buffer, when the snapshot was taken
	segments []*Segment   // those that start at or before At, oldest first
	pinned   []*Segment   // the buffer's own among them
	growing  *Segment     // the one of them that needs the buffer's lock, if any
}

// Latest asks for a snapshot of whatever has been applied.
const Latest = ^logpos.Index(0)

// Snapshot fills in a snapshot of an index. It calls below while the floor cannot
// rise, so that the caller can take snapshots of the layers below which have nothing past that index.
func (buf *Buffer) Snapshot(s *Snapshot, at logpos.Index, below func() error) error {
	buf.mu.RLock()
	defer buf.mu.RUnlock()
	if at == Latest {
		at = buf.applied.Index
	}
	if at < buf.floor.Index || at > buf.applied.Index {
		return fmt.Errorf("the store can read from index %d to %d, not at %d", buf.floor.Index, buf.applied.Index, at)
	}
	*s = Snapshot{At: buf.floor, buffer: buf, floor: buf.floor, growing: buf.open}
	for i, seg := range buf.segments {
		if seg.First() <= at {
			s.segments, s.At = buf.segments[:i+1], seg.states[min(at, seg.Last().Index)-seg.First()]
		}
	}
	if err := below(); err != nil {
		return err
	}
	s.pinned = s.segments
	for _, seg := range s.pinned {
		seg.users.Add(1)
	}
	return nil
}

// Close lets the buffer use the segments' memory again.
func (s *Snapshot) Close() {
	s.buffer.unpin(s.pinned)
	s.segments, s.pinned = nil, nil
}

// HasAnyThrough reports whether the snapshot has an entry up to an index, which the layers below may then lack.
func (s *Snapshot) HasAnyThrough(index logpos.Index) bool {
	s.buffer.mu.RLock() // the oldest segment may be the one that still grows
	defer s.buffer.mu.RUnlock()
	return len(s.segments) > 0 && s.segments[0].First() <= index
}

// Find looks in the segments alone. What it finds stays valid, even after the snapshot is closed.
func (s *Snapshot) Find(path []byte, hash uint64) (r keyspace.Record, ok bool) {
	for _, seg := range slices.Backward(s.segments) {
		if seg == s.growing {
			s.buffer.mu.RLock()
			r, ok = seg.find(path, hash, s.At.Index)
			s.buffer.mu.RUnlock()
		} else {
			r, ok = seg.find(path, hash, s.At.Index)
		}
		if ok {
			break
		}
	}
	if len(r.Value) < uncopiedBytes { // a larger one does not lie in the segment's own memory
		r.Value = bytes.Clone(r.Value)
	}
	return r, ok
}

// Prefetch loads what Find will need for some hashes, in loops whose loads do not depend on each other.
func (s *Snapshot) Prefetch(hashes []uint64) {
	s.buffer.mu.RLock() // for the segment that still grows
	defer s.buffer.mu.RUnlock()
	for _, seg := range s.segments {
		seg.prefetchChains(hashes)
	}
	for _, seg := range s.segments {
		seg.prefetchHeads(hashes)
	}
}

// frozenSegments gives the segments in a form whose versions can be gone through
// without a lock. The last may have versions past At.
func (s *Snapshot) frozenSegments() []Segment {
	s.buffer.mu.RLock()
	defer s.buffer.mu.RUnlock()
	copies := make([]Segment, len(s.segments))
	for i, seg := range s.segments {
		copies[i] = *seg
	}
	return copies
}

// A Change is a version of a path. One from a snapshot is valid until that is narrowed or closed.
type Change struct {
	Path []byte
	keyspace.Record
}

// Within yields all versions in a span of one partition, the newest of each path first.
// It leaves out a segment if skip, which may be nil, holds for the state just before it.
func (s *Snapshot) Within(span keyspace.Span, skip func(before AppliedState) bool) iter.Seq[Change] {
	return func(yield func(Change) bool) {
		segments := s.frozenSegments()
		for i, seg := range slices.Backward(segments) {
			before := s.floor
			if i > 0 {
				before = segments[i-1].Last()
			}
			if skip != nil && before.Index < seg.First() && skip(before) {
				continue
			}
			for version := range seg.within(span) {
				if seg.indexOf(version) <= s.At.Index && !yield(Change{seg.path(version), seg.record(version)}) {
					return
				}
			}
			for listed := range seg.listedWithin(span, s.At.Index) {
				if !yield(listed) {
					return
				}
			}
		}
	}
}

// Changes lists the last version of each path in a span of one partition, in path order.
func (s *Snapshot) Changes(span keyspace.Span) []Change {
	found := slices.SortedStableFunc(s.Within(span, nil), func(a, b Change) int { return bytes.Compare(a.Path, b.Path) })
	return slices.CompactFunc(found, func(a, b Change) bool { return bytes.Equal(a.Path, b.Path) })
}

// DueBy yields the versions that are due by some time. Later ones may have replaced them, and some may be past At.
func (s *Snapshot) DueBy(until engine.Time) iter.Seq[Change] {
	return func(yield func(Change) bool) {
		for _, seg := range s.frozenSegments() {
			for i := 0; seg.earliestExpiry <= until && i < len(seg.expiring); i++ {
				version := &seg.versions[seg.expiring[i].version]
				if seg.expiring[i].due <= until && !yield(Change{seg.path(version), seg.record(version)}) {
					return
				}
			}
		}
	}
}

// States lists the entries that the snapshot has in memory, oldest first.
func (s *Snapshot) States() (marks []AppliedState) {
	s.buffer.mu.RLock()
	defer s.buffer.mu.RUnlock()
	for _, seg := range s.segments {
		marks = append(marks, seg.states...)
	}
	return slices.DeleteFunc(marks, func(state AppliedState) bool { return state.Index > s.At.Index })
}
