package storedir

import (
	"slices"

	"holdout/internal/cluster"
	"holdout/internal/logpos"
)

// Invariant: a store deletes a database or a whole partition only if Unproved finds nothing in it. An offer, a layout
// or a higher index is no proof, and a history that cannot be compared is not taken to be the same.

// Contents is what some data that might be deleted consists of.
type Contents struct {
	At         logpos.Position // zero if it is not known
	Partitions cluster.PartitionSet
}

// A Successor is another database, of this store or of a peer.
type Successor struct {
	History    logpos.History
	Partitions cluster.PartitionSet // those that it has whole and on its disk, and is to keep
}

// Unproved returns those partitions of the contents that no successor is known to have with all their writes.
func (c Contents) Unproved(successors []Successor) cluster.PartitionSet {
	left := c.Partitions
	for _, next := range successors {
		if c.At.Index > 0 && slices.ContainsFunc(successors, func(witness Successor) bool { return connects(witness.History, c.At, next.History) }) {
			left = left.Without(next.Partitions)
		}
	}
	return left
}

// connects reports whether a witness shows that a history has passed through a position. The witness may be that history.
// Another is needed if that history has a gap, as that of a copy by release 1.2.0 does.
func connects(witness logpos.History, at logpos.Position, h logpos.History) bool {
	oneLine := witness.Compare(h.End) == logpos.Contained || h.Compare(witness.End) == logpos.Contained
	return oneLine && witness.Compare(at) == logpos.Contained && h.Compare(at) != logpos.Ahead
}

// DeleteIfSucceeded deletes the closed database at a path if all its contents have successors, and reports whether it did.
// It renames first, so that a crash cannot leave part of a database.
func (s Dir) DeleteIfSucceeded(path string, c Contents, successors []Successor) (deleted bool, err error) {
	if c.Unproved(successors).Len() > 0 {
		return false, nil
	}
	if err := s.EmptyTrash(); err != nil {
		return false, err
	}
	if err := s.Rename(path, s.trash()); err != nil {
		return false, err
	}
	return true, s.EmptyTrash()
}

func (s Dir) trash() string { return s.Files.PathJoin(s.Root, "trash") }

// EmptyTrash finishes a deletion that a crash has interrupted.
func (s Dir) EmptyTrash() error { return s.Files.RemoveAll(s.trash()) }
