// Package idsums keeps the sums of the settled ids that a store has in its files, so that comparing them
// with another store's need not read them again.
//
// It reads each block of the archive once, in the order in which they were written. A partition's ids are divided
// into spans by the time at which they lapse. The sum for any stretch of time is that of some whole spans,
// once the span at either end has been read again and split.
//
// Invariant: the sums describe the blocks from first up to next, and are made from those blocks alone. Nobody reports
// a copy, a compaction or a new era. Each shows as an id that lapses inside a span, which may be a repeat. That span
// is then void until it has been read again. journal/saved-sums.md has the reasons.
package idsums

import (
	"slices"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/codec"
	"holdout/internal/engine"
	"holdout/internal/engine/schema"
	"holdout/internal/idceiling"
	"holdout/internal/keyhash"
	"holdout/internal/wire"
)

// A Hasher gives the hash with which a record counts in a sum. Stores of every release must agree on it.
type Hasher struct {
	Secret  keyhash.Secret
	scratch []byte
}

// Hash hashes one record.
func (h *Hasher) Hash(key, value []byte, due engine.Time) uint64 {
	h.scratch = append(codec.AppendInt(codec.AppendBytes(h.scratch[:0], key), due), value...)
	return h.Secret.Hash(h.scratch)
}

// Bounds says which blocks of an archive count.
type Bounds interface {
	// First is the oldest block that is on the disk, and End is the first that has not been written.
	First() uint64
	End() uint64
	// FirstOf is the block before which a partition's records are void. It changes when the partition is dropped.
	FirstOf(cluster.Partition) uint64
}

// An Archive is a snapshot of the archive of ids. Each must be at least as new as the last that the sums were given.
type Archive interface {
	Bounds
	// ReadBlocks visits the records that count in the blocks from first up to, but without, end.
	ReadBlocks(first, end uint64, visit func(block uint64, p cluster.Partition, key, value []byte)) error
}

// A Reading is what one step of the work may use.
type Reading struct {
	Archive
	Retention time.Duration
	Pause     func() error // is called every few blocks, and ends the step if it fails
}

// Sizes bound the work and the memory of a step.
type Sizes struct {
	SpanIDs      uint64 // a span ends with the second in which it reaches so many, or fewer in a small partition
	BatchIDs     uint64 // are read again at a time, unless one span has more
	FollowBlocks uint64
}

// DefaultSizes take 40 MB of memory and 12 MB of disk for three billion ids.
var DefaultSizes = Sizes{SpanIDs: 8 << 10, BatchIDs: 512 << 10, FollowBlocks: 4 << 10}

const (
	blocksPerPause = 64
	// Each span may be a little larger than the last, so that one is a small part of its partition from the start.
	leastSpanIDs, spanGrowthIDs = 128, 4
	// A span is also limited in time. Otherwise the first ids of a copy and the log's next would enclose all the others.
	spansPerRetention = 1024
	leastSpanWidth    = time.Minute
)

// Sums is for one goroutine.
type Sums struct {
	sizes       Sizes
	hasher      Hasher
	first, next uint64
	partitions  [cluster.Partitions]partition
	turn        engine.Uptime     // the spans up to here have been read again in this rotation
	ceiling     idceiling.Ceiling // see Ceiling
	hasVoid     bool              // is false only if no span is void

	unsaved     map[spanKey]struct{}
	unsavedHead bool
}

type partition struct {
	first uint64 // see Bounds.FirstOf
	spans spans
}

// New returns the sums of no blocks.
func New(secret keyhash.Secret, sizes Sizes) *Sums {
	return &Sums{sizes: sizes, hasher: Hasher{Secret: secret}, unsaved: map[spanKey]struct{}{}}
}

// Reset forgets everything, so that all blocks are read again.
func (s *Sums) Reset() {
	for p := range cluster.AllPartitions().All() {
		s.forget(p)
	}
	s.next, s.unsavedHead = 0, true
}

func (s *Sums) forget(p cluster.Partition) {
	for _, old := range s.partitions[p].spans.list {
		s.touch(p, old)
	}
	s.partitions[p].spans = spans{}
}

// Follow reads some of the blocks that are new. It reports whether there are more.
func (s *Sums) Follow(r Reading) (more bool, err error) {
	s.align(r)
	limits, stop := s.limits(r), min(r.End(), s.next+s.sizes.FollowBlocks)
	var touched *span
	for s.next < stop && err == nil {
		end := min(stop, s.next+blocksPerPause)
		err = r.ReadBlocks(s.next, end, func(block uint64, p cluster.Partition, key, value []byte) {
			s.ceiling.Raise(key)
			all := &s.partitions[p].spans
			limits.ids = min(s.sizes.SpanIDs, leastSpanIDs+spanGrowthIDs*uint64(len(all.list)))
			into := all.add(id{schema.ForgetAt(value), s.hasher.Hash(key, value, 0), block}, limits)
			if s.hasVoid = s.hasVoid || into.void; into != touched {
				touched = into
				s.touch(p, into)
			}
		})
		if s.unsavedHead = true; err == nil { // an id that is read twice counts once, like any other repeat
			s.next, err = end, r.Pause()
		}
	}
	return s.next < r.End(), err
}

// Ceiling is at or above every id that counts in the blocks before end. It never falls, also when ids lapse.
func (s *Sums) Ceiling() (_ idceiling.Ceiling, end uint64) { return s.ceiling, s.next }

// align takes account of the partitions that were dropped, and of the files that were deleted.
func (s *Sums) align(b Bounds) {
	for p := range cluster.AllPartitions().All() {
		if first := b.FirstOf(p); first != s.partitions[p].first {
			s.forget(p)
			s.partitions[p].first, s.unsavedHead = first, true
		}
	}
	s.next = max(s.next, b.First())
	if b.First() == s.first {
		return
	}
	s.first, s.unsavedHead = b.First(), true
	for p := range cluster.AllPartitions().All() {
		for _, old := range s.partitions[p].spans.list {
			// Its ids have lapsed, or a compaction has moved them. Only reading shows whether all of those have arrived.
			if old.blocks[0].first < s.first {
				old.void, s.hasVoid = true, true
				s.touch(p, old)
			}
		}
	}
}

func (s *Sums) limits(r Reading) limits {
	return limits{ids: s.sizes.SpanIDs, width: engine.Uptime(max(r.Retention/spansPerRetention, leastSpanWidth))}
}

// Describes reports whether the sums can speak for a partition of a snapshot that is no newer than the last that they have followed.
// They can unless a file has been deleted since, or the partition has been dropped.
func (s *Sums) Describes(b Bounds, p cluster.Partition) bool {
	return s.first == b.First() && s.partitions[p].first == b.FirstOf(p)
}

// Between sums the distinct ids of a partition that lapse after one time, up to and with another. If it
// has to read some again first, it does a part of that and reports false. Follow must have reached the end.
//
// If the later time is only a limit, the sum may end before it, which saves a reading. The time at which it ends is returned.
func (s *Sums) Between(r Reading, p cluster.Partition, after, through engine.Uptime, isLimit bool) (sum wire.Sum, end engine.Uptime, done bool, err error) {
	for _, one := range s.partitions[p].spans.after(after) {
		if one.earliest > through {
			break
		}
		switch {
		case one.latest > through && isLimit:
			return sum, max(after, one.earliest-1), true, nil
		case one.earliest <= after:
			return wire.Sum{}, 0, false, s.split(r, p, after)
		case one.latest > through:
			return wire.Sum{}, 0, false, s.split(r, p, through)
		case one.void:
			return wire.Sum{}, 0, false, s.mendFrom(r, p, one.earliest)
		}
		sum.Count, sum.Hash = sum.Count+one.sum.Count, sum.Hash+one.sum.Hash
	}
	return sum, max(after, through), true, nil
}

// FirstBlockAfter returns a block before which a partition has no id that lapses after a time.
func (s *Sums) FirstBlockAfter(p cluster.Partition, t engine.Uptime) uint64 {
	first := s.next
	for _, one := range s.partitions[p].spans.after(t) {
		first = min(first, one.blocks[0].first)
	}
	return first
}

// Mend reads some of the void spans again, the oldest first. It reports whether there may be more.
func (s *Sums) Mend(r Reading) (more bool, err error) {
	if !s.hasVoid {
		return false, nil
	}
	p, oldest := s.oldest(func(all spans) []*span {
		if i := slices.IndexFunc(all.list, func(one *span) bool { return one.void }); i >= 0 {
			return all.list[i:]
		}
		return nil
	})
	if s.hasVoid = oldest != nil; !s.hasVoid {
		return false, nil
	}
	return true, s.mendFrom(r, p, oldest.earliest)
}

// oldest finds the span that begins first among each partition's candidates, or nil.
func (s *Sums) oldest(candidates func(spans) []*span) (of cluster.Partition, oldest *span) {
	for p := range cluster.AllPartitions().All() {
		if some := candidates(s.partitions[p].spans); len(some) > 0 && (oldest == nil || some[0].earliest < oldest.earliest) {
			of, oldest = p, some[0]
		}
	}
	return of, oldest
}
