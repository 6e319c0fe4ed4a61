package ids

import (
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/cluster"
	"holdout/internal/store/damage"
	"holdout/internal/store/dataset"
)

// losses is what a walk has learnt of the bad blocks so far.
type losses struct {
	unknown      bool
	fingerprints []uint64
}

// WalkPastDamage is Walk, but it goes on behind a bad block, and says what those held.
func (s *Snapshot) WalkPastDamage(p cluster.Partition, visit func(key, value []byte) bool) (dataset.Losses, error) {
	w := s.newWalk(p, 0, s.end, func(_ uint64, key, value []byte) bool { return visit(key, value) })
	w.losses = new(losses)
	if err := w.all(); damage.Is(err) || w.stopped {
		return dataset.Losses{Unknown: true}, nil // it is the index that is damaged
	} else if err != nil {
		return dataset.Losses{Unknown: true}, err
	}
	found := dataset.Lost(w.losses.fingerprints)
	found.Unknown = w.losses.unknown
	return found, nil
}

// blameRun enters into the losses what a run says of the bad blocks.
func (w *walk) blameRun(r *runIndex) error {
	if len(w.bad) == 0 {
		return nil
	}
	return w.entries(r, func(e entry) { w.blame(r.first, e) })
}

func (w *walk) blame(first uint64, e entry) {
	if _, bad := slices.BinarySearch(w.bad, first+e.offset()); bad {
		w.losses.fingerprints = append(w.losses.fingerprints, e.fingerprint())
	}
}

// blameTail does the same for the blocks of the table. That of a damaged archive has no entries, so the file must tell.
func (w *walk) blameTail() {
	if len(w.bad) == 0 {
		return
	}
	if s := w.snapshot; !s.archive.damaged {
		s.table.each(func(e entry) {
			if partitionOf(uint64(e)) == w.partition {
				w.blame(s.table.first, e)
			}
		})
		return
	}
	listed := w.snapshot.readTail()
	for _, block := range w.bad {
		w.losses.unknown = w.losses.unknown || listed[block] == nil
		for _, hash := range listed[block] {
			if partitionOf(hash) == w.partition {
				w.losses.fingerprints = append(w.losses.fingerprints, fingerprintOf(hash))
			}
		}
	}
}

// OpenDamaged opens an archive that Open refuses, and changes no file. It is good for walks alone.
func OpenDamaged(o Options, manifest []byte) (*Archive, error) {
	a, generations, live, err := newArchive(o, manifest)
	if err != nil {
		return nil, err
	}
	a.damaged = true
	close(a.tended)
	if err := a.loadDamaged(generations, live); err != nil {
		a.Close()
		return nil, err
	}
	return a, nil
}

func (a *Archive) loadDamaged(generations []generation, live extent) error {
	for _, g := range generations {
		name := generationName(g.first)
		handle, err := a.Files.Open(a.path(name), vfs.RandomReadsOption)
		if damage.Is(err) {
			handle = vfs.NewMemFile(nil) // so that each of its blocks is bad
		} else if err != nil {
			return err
		}
		g.file = newFile(handle, name, blockBytes, g.salt)
		a.change(func(s *Snapshot) { s.generations = append(s.generations, g) })
	}
	names, err := a.Files.List(a.Dir)
	if err != nil {
		return err
	}
	indexed, err := a.openRuns(names, live)
	if err != nil {
		return err
	}
	t, listed, buffer := newTable(indexed, minTableSlots), a.head().readTail(), make([]byte, blockBytes)
	a.change(func(s *Snapshot) { s.table = t })
	for number := indexed; number < live.end; number++ {
		hashes, err := a.head().appendHashes(nil, number, buffer)
		if err != nil && !damage.Is(err) {
			return err
		} else if err != nil {
			hashes = listed[number]
		}
		if err != nil && hashes == nil { // it may have held any partition
			for p := range cluster.Partitions {
				hashes = append(hashes, cluster.Partition(p).FirstHash())
			}
		}
		t.addOffsets(number, hashes)
	}
	return nil
}
