package db

import (
	"cmp"
	"slices"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/keyhash"
)

// Narrow makes the view one of only some partitions. Whoever keeps a view for longer than a read should call it.
//
// A view keeps the buffer's segments in memory, while the buffer fills with new ones. A full buffer is half of the
// heap's limit, so a single old view brings the live heap to that limit, and the collector then runs without a
// pause. A narrow view has its own copy of the few versions that it needs. See journal/bug-views-pin-the-buffer.md.
func (v *View) Narrow(partitions cluster.PartitionSet) {
	if v.Partitions.Followed().Without(partitions).Len() == 0 {
		return
	}
	var narrow []*Segment
	for _, seg := range v.snapshots() {
		narrow = append(narrow, seg.only(v.DB.Secret, partitions))
	}
	parts := *v.Partitions
	parts.Held, parts.Arriving = parts.Held.Intersect(partitions), parts.Arriving.Intersect(partitions)
	v.DB.buffer.unpin(v.pinned)
	v.segments, v.pinned, v.growing, v.Partitions = narrow, nil, nil, &parts
}

// only makes a segment of the same entries, with their effects on some partitions.
func (seg *Segment) only(secret keyhash.Secret, partitions cluster.PartitionSet) *Segment {
	var versions []*version
	for p := range partitions.All() {
		versions = slices.AppendSeq(versions, seg.within(PartitionSpan(p)))
	}
	slices.SortFunc(versions, func(a, b *version) int { return cmp.Compare(a.offset, b.offset) })
	narrow := newSegment(seg.born, segmentSize{})
	narrow.followed = seg.followed.Intersect(partitions)
	for _, state := range seg.states {
		for narrow.states = append(narrow.states, state); len(versions) > 0 && seg.indexOf(versions[0]) == state.Index; versions = versions[1:] {
			key, r := KeyOfPath(seg.path(versions[0])), seg.record(versions[0])
			narrow.add(engine.Effect{Key: key, Value: r.Value, Due: r.Due}, cluster.KeyHash(secret, key))
		}
	}
	return narrow
}
