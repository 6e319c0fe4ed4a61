package ids

import (
	"slices"
	"sort"

	"holdout/internal/store/damage"
)

// Snapshot is an archive at one moment. It pins memory and files until it is closed.
type Snapshot struct {
	shared
	archive     *Archive
	generations []generation
	runs        []run // of consecutive blocks, oldest first, up to the table's first
	table       *table
	firsts      *firstBlocks // replaced, never changed
	end         uint64
}

// Snapshot gives the archive as it is now. It must not have been closed.
func (a *Archive) Snapshot() *Snapshot {
	a.mu.RLock()
	defer a.mu.RUnlock()
	a.current.Acquire()
	return a.current
}

// Close lets go of the snapshot.
func (s *Snapshot) Close() { s.Release() }

// End is the number of the first block that the snapshot lacks.
func (s *Snapshot) End() uint64 { return s.end }

// head is the current snapshot, unpinned: good for its numbers, and for what only the caller can free.
func (a *Archive) head() *Snapshot {
	a.mu.RLock()
	defer a.mu.RUnlock()
	return a.current
}

// change replaces the current snapshot by an edited copy.
func (a *Archive) change(edit func(*Snapshot)) {
	a.mu.Lock()
	old := a.current
	next := &Snapshot{archive: a, generations: slices.Clone(old.generations), runs: slices.Clone(old.runs), table: old.table, firsts: old.firsts, end: old.end}
	edit(next)
	next.publish()
	a.current = next
	a.mu.Unlock()
	old.Close()
}

// publish makes the snapshot a user of its parts, and the archive its own first user.
func (s *Snapshot) publish() {
	var parts []*shared
	for _, f := range s.files() {
		parts = append(parts, &f.Shared)
	}
	for _, r := range s.runs {
		if r.filter.memory != nil {
			parts = append(parts, &r.filter.shared)
		}
	}
	if s.table != nil {
		parts = append(parts, &s.table.shared)
	}
	for _, part := range parts {
		part.Acquire()
	}
	s.Acquire()
	s.Free = func() {
		for _, part := range parts {
			part.Release()
		}
	}
}

// usedFile is a file, and how many of its units count.
type usedFile struct {
	*file
	units int64
}

func (s *Snapshot) files() (files []usedFile) {
	for _, g := range s.generations {
		files = append(files, usedFile{g.file, int64(g.blocks())})
	}
	for _, r := range s.runs {
		files = append(files, usedFile{r.file, r.pages + summaryPages})
	}
	return files
}

// generationOf is nil for a block that has lapsed, or is later than the snapshot.
func (s *Snapshot) generationOf(block uint64) *generation {
	i := sort.Search(len(s.generations), func(i int) bool { return s.generations[i].end > block })
	if i == len(s.generations) || block < s.generations[i].first {
		return nil
	}
	return &s.generations[i]
}

func (s *Snapshot) announceBlocks(numbers []uint64) {
	for i := 0; i < len(numbers) && len(numbers) >= minAnnounced; i++ {
		if g := s.generationOf(numbers[i]); g != nil {
			g.file.announce(int64(numbers[i] - g.first))
		}
	}
}

// readBlock visits the records of a block, if the snapshot has it.
func (s *Snapshot) readBlock(number uint64, buffer []byte, visit func(key, value []byte) bool) error {
	g := s.generationOf(number)
	if g == nil {
		return nil
	}
	if err := g.file.read(int64(number-g.first), buffer); err != nil {
		return err
	}
	if !visitRecords(buffer, visit) {
		return damage.Errorf("block %d of %s is malformed", number-g.first, g.file.Name)
	}
	return nil
}
