package db

import (
	"errors"
	"fmt"
	"holdout/internal/logpos"
	"slices"

	"holdout/internal/cluster"
	"holdout/internal/codec"
)

// After several old disks, a peer may be of another history than this store's log. Since format.Second each chunk names
// the position that it was read at, which may be behind this store or ahead of it.
//
// Invariant: a partition is read only once the store has itself applied every position that its chunks named.

// ErrOtherHistory says that a peer has applied entries which this store's log does not have.
var ErrOtherHistory = errors.New("its records are of another history than this store's log")

// positionChecks is what a store keeps for that. Like the partition state that it is part of, it is never changed in place.
type positionChecks struct {
	ends    []logpos.Position // of the terms that it has left while partitions were arriving, if the next had a mark
	awaited []logpos.Position // that chunks have named, and that a crash may leave it short of
}

// append ends an encoding with lists that format.First lacks.
func (c positionChecks) append(b []byte) []byte {
	if len(c.ends)+len(c.awaited) == 0 {
		return b
	}
	for _, list := range [][]logpos.Position{c.ends, c.awaited} {
		b = codec.AppendUint(b, len(list))
		for _, at := range list {
			b = logpos.AppendPosition(b, at)
		}
	}
	return b
}

func readPositionChecks(r *codec.Reader) (c positionChecks) {
	if r.Len() == 0 {
		return c
	}
	for _, list := range []*[]logpos.Position{&c.ends, &c.awaited} {
		for left := r.Count(); left > 0 && r.Err() == nil; left-- {
			*list = append(*list, logpos.ReadPosition(r))
		}
	}
	return c
}

// had reports whether a store that is now at applied has been at a position, since its partitions began to arrive.
func (c positionChecks) had(at, applied logpos.Position) bool {
	end := applied
	if k := slices.IndexFunc(c.ends, func(end logpos.Position) bool { return end.Index >= at.Index }); k >= 0 {
		end = c.ends[k]
	}
	return at.Mark == end.Mark && (at.Term == end.Term || at.Mark == 0 && at.Term < end.Term)
}

// CheckChunkPosition checks the position of a chunk that is about to be written, or leaves that to checkNextEntry.
func (d *DB) CheckChunkPosition(at logpos.Position) error {
	if at.Term == 0 {
		return nil
	}
	d.checkingPosition.Lock()
	defer d.checkingPosition.Unlock()
	applied, c := d.Applied().Position, d.Partitions().positionChecks
	if at.Index <= applied.Index && !c.had(at, applied) || applied.RulesOut(at) {
		return fmt.Errorf("%w, which lacks %v", ErrOtherHistory, at)
	}
	if flushed := d.FlushedIndex(); at.Index > applied.Index && !slices.Contains(c.awaited, at) {
		d.Amend(func(parts *PartitionState) {
			parts.awaited = append(slices.DeleteFunc(slices.Clone(parts.awaited), func(p logpos.Position) bool { return p.Index <= flushed }), at)
		})
	}
	return nil
}

// checkNextEntry comes before an entry is applied, under the lock. It drops all that is not yet exact if a chunk has named
// another entry there, and returns those partitions.
func (d *DB) checkNextEntry(next logpos.Position) (dropped cluster.PartitionSet) {
	parts := d.Partitions()
	if parts.Arriving.Len() == 0 && len(parts.awaited) == 0 {
		return dropped
	}
	applied := d.Applied().Position
	if slices.ContainsFunc(parts.awaited, func(at logpos.Position) bool { return at.Index == next.Index && at != next }) {
		d.Amend(func(parts *PartitionState) {
			dropped = parts.Followed().Without(parts.Readable(applied.Index))
			parts.Drop(dropped, applied.Index)
			parts.positionChecks = positionChecks{}
		})
	} else if parts.Arriving.Len() > 0 && next.Term != applied.Term && next.Mark != 0 && !slices.Contains(parts.ends, applied) {
		d.Amend(func(parts *PartitionState) { parts.ends = append(slices.Clip(parts.ends), applied) })
	} else if flushed := d.FlushedIndex(); len(parts.awaited) > 0 && !slices.ContainsFunc(parts.awaited, func(at logpos.Position) bool { return at.Index > flushed }) {
		d.Amend(func(parts *PartitionState) { parts.awaited = nil })
	}
	return dropped
}
