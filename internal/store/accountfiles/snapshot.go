package accountfiles

import (
	"slices"

	"holdout/internal/cluster"
	"holdout/internal/store/pagefile"
)

// A Snapshot is the files at one moment. It is for one goroutine, and keeps its files open until it is closed, even those that are deleted.
type Snapshot struct {
	version     *pagefile.Version[*state]
	filterBytes int64
	buffer      []byte
}

// Snapshot allocates nothing, since every read of a store takes one.
func (f *Files) Snapshot() Snapshot {
	return Snapshot{version: f.folder.Pin(), filterBytes: f.filterBytes}
}

// Close releases the files.
func (s *Snapshot) Close() { s.version.Release() }

// Converted is the partitions that have nothing in Pebble. In the others, Pebble decides a key that the files lack.
func (s *Snapshot) Converted() cluster.PartitionSet { return s.version.State.converted }

// Get reports whether the files have an entry for a key. The value is nil for a deletion, and is valid until the next Get.
//
// Each partition has an equal share of the memory for filters, and spends it on its newest runs. The others are read without.
func (s *Snapshot) Get(p cluster.Partition, key []byte) (value []byte, found bool, err error) {
	state, hash := s.version.State, hashOf(key)
	memory := s.filterBytes / int64(max(state.filled, 1))
	for _, r := range state.stacks[p] {
		mayHave := true
		if r.filterBytes > memory {
			r.filter.Store(nil)
		} else if memory -= r.filterBytes; r.filterBytes > 0 {
			mayHave, err = r.mayHave(hash)
		}
		if mayHave {
			value, found, err = r.find(key, &s.buffer)
		}
		if found || err != nil {
			break
		}
	}
	return value, found, err
}

// Seek returns a cursor at a partition's first entry from a key on.
func (s *Snapshot) Seek(p cluster.Partition, from []byte) *Cursor {
	return newCursor(s.version.State.stacks[p], from)
}

// SeekWithout is Seek as if the runs that have only writes of an epoch did not exist. A damaged store can
// thereby supply a peer that has those writes from its log. Other keys have their right values.
func (s *Snapshot) SeekWithout(later Epoch, p cluster.Partition, from []byte) *Cursor {
	return newCursor(slices.DeleteFunc(slices.Clone(s.version.State.stacks[p]), func(r *run) bool { return r.after.isWithin(later) }), from)
}
