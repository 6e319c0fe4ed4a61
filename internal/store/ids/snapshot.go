package ids

import (
	"bytes"
	"fmt"
	"math/bits"
	"slices"
	"sort"
	"sync"

	"holdout/internal/cluster"
)

// Snapshot is an archive at one moment. It pins memory and files until it is closed.
type Snapshot struct {
	shared
	archive     *Archive
	generations []generation
	runs        []run // of consecutive blocks, oldest first, up to the table's first
	table       *table
	end         uint64
}

// Snapshot gives the archive as it is now. It must not have been closed.
func (a *Archive) Snapshot() *Snapshot {
	a.mu.RLock()
	defer a.mu.RUnlock()
	a.current.users.Add(1)
	return a.current
}

// Close lets go of the snapshot.
func (s *Snapshot) Close() { s.release() }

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
	next := &Snapshot{archive: a, generations: slices.Clone(old.generations), runs: slices.Clone(old.runs), table: old.table, end: old.end}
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
		parts = append(parts, &f.shared)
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
		part.users.Add(1)
	}
	s.users.Store(1)
	s.free = func() {
		for _, part := range parts {
			part.release()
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

// readBlock visits the records of a block. One that has lapsed, or is later than the snapshot, has none.
func (s *Snapshot) readBlock(number uint64, buffer []byte, visit func(key, value []byte) bool) error {
	i := sort.Search(len(s.generations), func(i int) bool { return s.generations[i].end > number })
	if i == len(s.generations) || number < s.generations[i].first {
		return nil
	}
	g := &s.generations[i]
	if err := g.file.read(int64(number-g.first), buffer); err != nil {
		return err
	}
	if !visitRecords(buffer, visit) {
		return fmt.Errorf("block %d of %s is malformed", number-g.first, g.file.name)
	}
	return nil
}

// Query asks for the value of a key, whose cluster.KeyHash is Hash.
type Query struct {
	Key   []byte
	Hash  uint64
	Value []byte // the answer, or nil; it is the caller's to keep
}

// search is the scratch space of one Find.
type search struct {
	buffer [blockBytes]byte
	words  [64]uint64
	blocks []uint64
}

var searches = sync.Pool{New: func() any { return new(search) }}

// Find answers the queries that have no Value yet, from the records live at now.
func (s *Snapshot) Find(queries []Query, now int64) error {
	x := searches.Get().(*search)
	defer searches.Put(x)
	for some := range slices.Chunk(queries, len(x.words)) {
		if err := s.findInTable(x, some, now); err != nil {
			return err
		}
		for i := len(s.runs) - 1; i >= 0; i-- {
			if err := s.findInRun(x, &s.runs[i], some, now); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *Snapshot) findInTable(x *search, queries []Query, now int64) error {
	for i := range queries {
		s.table.touch(queries[i].Hash)
	}
	for i := range queries {
		x.blocks = s.table.candidates(x.blocks[:0], queries[i].Hash)
		if err := s.findInBlocks(x, &queries[i], now); err != nil {
			return err
		}
	}
	return nil
}

func (s *Snapshot) findInRun(x *search, r *run, queries []Query, now int64) (err error) {
	// Each load misses the cache. In a loop of their own they overlap.
	for i := range queries {
		x.words[i] = r.filter.word(r.rank(queries[i].Hash))
	}
	for i := range queries {
		q := &queries[i]
		if mask := bloomMask(q.Hash, r.filter.bits); x.words[i]&mask != mask || q.Value != nil || r.counts[partitionOf(q.Hash)] == 0 {
			continue
		}
		if x.blocks, err = r.candidates(x.blocks[:0], q.Hash, x.buffer[:]); err != nil {
			return err
		}
		if err = s.findInBlocks(x, q, now); err != nil {
			return err
		}
	}
	return nil
}

func (s *Snapshot) findInBlocks(x *search, q *Query, now int64) (err error) {
	for i := 0; i < len(x.blocks) && q.Value == nil && err == nil; i++ {
		err = s.readBlock(x.blocks[i], x.buffer[:], func(key, value []byte) bool {
			if bytes.Equal(key, q.Key) && s.archive.Until(value) > now {
				q.Value = bytes.Clone(value)
			}
			return q.Value == nil
		})
	}
	return err
}

// Walk visits the records of a partition that are live at now, oldest first,
// until visit returns false. What visit gets is valid only during the call.
func (s *Snapshot) Walk(p cluster.Partition, now int64, visit func(key, value []byte) bool) error {
	goOn, buffer := true, make([]byte, blockBytes)
	filtered := func(key, value []byte) bool {
		if partitionOf(hashOf(key)) == int(p) && s.archive.Until(value) > now {
			goOn = visit(key, value)
		}
		return goOn
	}
	// The index is in hash order, so it tells which blocks have some of the partition.
	walk := func(blocks extent, entries func(note func(entry) bool) error) error {
		wanted := make([]uint64, blocks.blocks()/64+1)
		err := entries(func(e entry) bool {
			if partitionOf(uint64(e)) == int(p) && e.offset() < blocks.blocks() {
				wanted[e.offset()/64] |= 1 << (e.offset() % 64)
			}
			return partitionOf(uint64(e)) <= int(p)
		})
		for i, word := range wanted {
			for ; word != 0 && goOn && err == nil; word &= word - 1 {
				err = s.readBlock(blocks.first+uint64(64*i+bits.TrailingZeros64(word)), buffer, filtered)
			}
		}
		return err
	}
	for _, r := range s.runs {
		c := cursor{run: r.runIndex, page: r.home(uint64(p) << 56)}
		if err := walk(r.extent, c.each); err != nil || !goOn {
			return err
		}
	}
	return walk(extent{s.table.first, max(s.table.first, s.end)}, func(note func(entry) bool) error {
		s.table.each(func(e entry) { note(e) })
		return nil
	})
}
