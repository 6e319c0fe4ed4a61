package ids

import (
	"bytes"
	"slices"
	"sync"

	"holdout/internal/store/dataset"
)

// Query asks for the value of a key, with its Hash under the archive's Secret.
type Query = dataset.Query

// search takes some queries through each step together: the table, the filters, the pages of all runs, and the
// blocks. So their waits overlap, for memory and for the disk alike, and a search waits for the disk twice at most.
type search struct {
	buffer [blockBytes]byte
	words  [readsAtOnce]uint64
	masks  [readsAtOnce]uint64
	bits   int // in each of masks; most filters have the same
	probes []probe
	blocks []uint64 // that may have an answer
	askers []int    // for each of blocks, the query
}

// probe is a query that a run's filter has let through.
type probe struct{ run, query int }

var searches = sync.Pool{New: func() any { return new(search) }}

// Find answers the queries that have no Value yet, from the records live at now.
func (s *Snapshot) Find(queries []Query, now int64) (err error) {
	x := searches.Get().(*search)
	defer searches.Put(x)
	for some := range slices.Chunk(queries, readsAtOnce) {
		x.probes, x.blocks, x.askers, x.bits = x.probes[:0], x.blocks[:0], x.askers[:0], -1
		x.inTable(s.table, some)
		for number := range s.runs {
			x.filter(number, &s.runs[number], some)
		}
		if err = x.inRuns(s.runs, some); err == nil {
			err = x.inBlocks(s, some, now)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// claim gives the blocks that were just appended to a query.
func (x *search) claim(query int) {
	for len(x.askers) < len(x.blocks) {
		x.askers = append(x.askers, query)
	}
}

func (x *search) inTable(t *table, queries []Query) {
	for i := range queries {
		t.touch(queries[i].Hash)
	}
	for i := range queries {
		x.blocks = t.candidates(x.blocks, queries[i].Hash)
		x.claim(i)
	}
}

func (x *search) filter(number int, r *run, queries []Query) {
	for i := range queries {
		x.words[i] = r.filter.word(r.rank(queries[i].Hash))
	}
	for i := 0; i < len(queries) && x.bits != r.filter.bits; i++ {
		x.masks[i] = bloomMask(queries[i].Hash, r.filter.bits)
	}
	x.bits = r.filter.bits
	for i := range queries {
		if x.words[i]&x.masks[i] == x.masks[i] && r.counts[partitionOf(queries[i].Hash)] > 0 {
			x.probes = append(x.probes, probe{number, i})
		}
	}
}

func (x *search) inRuns(runs []run, queries []Query) (err error) {
	for i := 0; i < len(x.probes) && len(x.probes) >= minAnnounced; i++ {
		r := &runs[x.probes[i].run]
		r.file.announce(r.home(queries[x.probes[i].query].Hash))
	}
	for _, p := range x.probes {
		if x.blocks, err = runs[p.run].candidates(x.blocks, queries[p.query].Hash, x.buffer[:]); err != nil {
			return err
		}
		x.claim(p.query)
	}
	return nil
}

func (x *search) inBlocks(s *Snapshot, queries []Query, now int64) (err error) {
	s.announceBlocks(x.blocks)
	for i := 0; i < len(x.blocks) && err == nil; i++ {
		if q := &queries[x.askers[i]]; q.Value == nil && !s.isVoid(q.Hash, x.blocks[i]) {
			err = s.readBlock(x.blocks[i], x.buffer[:], func(key, value []byte) bool {
				if bytes.Equal(key, q.Key) && s.archive.Until(value) > now {
					q.Value = bytes.Clone(value)
				}
				return q.Value == nil
			})
		}
	}
	return err
}
