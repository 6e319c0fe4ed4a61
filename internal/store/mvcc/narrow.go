package mvcc

import (
	"cmp"
	"slices"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/keyhash"
	"holdout/internal/store/keyspace"
)

// Narrow replaces the snapshot's segments by copies that have only some partitions, and lets go of the buffer's own.
func (s *Snapshot) Narrow(partitions cluster.PartitionSet) {
	var narrow []*Segment
	for _, seg := range s.frozenSegments() {
		narrow = append(narrow, seg.only(s.buffer.Secret, partitions))
	}
	s.Close()
	s.segments, s.growing = narrow, nil
}

// only makes a segment of the same entries, with their effects on some partitions.
func (seg *Segment) only(secret keyhash.Secret, partitions cluster.PartitionSet) *Segment {
	var versions []*version
	var listed []int
	for p := range partitions.All() {
		versions = slices.AppendSeq(versions, seg.within(keyspace.PartitionSpan(p)))
		listed = slices.AppendSeq(listed, seg.listingsOf(p))
	}
	slices.Sort(listed)
	slices.SortFunc(versions, func(a, b *version) int { return cmp.Compare(a.offset, b.offset) })
	narrow := newSegment(seg.born, segmentSize{})
	narrow.followed = seg.followed.Intersect(partitions)
	for _, state := range seg.states {
		for narrow.states = append(narrow.states, state); len(versions) > 0 && seg.indexOf(versions[0]) == state.Index; versions = versions[1:] {
			key, r := keyspace.KeyOfPath(seg.path(versions[0])), seg.record(versions[0])
			narrow.add(engine.Effect{Key: key, Value: r.Value, Due: r.Due}, cluster.KeyHash(secret, key))
		}
		for ; len(listed) > 0 && seg.indexOfListing(listed[0]) == state.Index; listed = listed[1:] {
			narrow.list(seg.listings.entries[listed[0]])
		}
	}
	return narrow
}
