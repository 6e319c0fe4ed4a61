package resident

import (
	"slices"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/wire"
)

// A scan that loads ids makes a series of the filter for its partitions alone. Nobody else sees the generation
// that it is filling, so that takes no lock, and the stores' ids are loaded on as many cores as there are stores.
// It needs no list of changes either: a filter only gains ids, and the log adds those that settle after request.At.
//
// Invariant: a partition gets hasIDs only in the step that gives the filter the scan's last generation.

// filling is the state of such a scan.
type filling struct {
	series *series
	open   generation // without memory if the next id begins another
	taken  int        // how many ids the pages so far have had
}

// beginSeries is for the holder of both locks.
func (s *Scan) beginSeries() {
	f := &s.cache.filter
	s.filling.series = new(series)
	f.loaded = append(f.loaded, s.filling.series)
	for number := range s.request.Partitions.All() {
		f.loadedOf[number] = s.filling.series
	}
}

func (s *Scan) loadIDs(page *wire.Preloaded) error {
	c, open := s.cache, &s.filling.open
	var after engine.Uptime
	err := s.step(func() error {
		if page.CeilingOfAll != nil {
			for number := range s.request.Partitions.All() {
				c.partitions[number].ceiling = page.CeilingOfAll
			}
		}
		c.filter.lostCeiling.Merge(&page.Ceiling)
		after = c.keepsIDsAfter()
		return nil
	})
	if err != nil {
		return err
	}
	s.filling.taken += len(page.IDs)
	toCome := len(page.IDs) + s.idsAfter(page)
	var lines prefetcher
	for ids := range slices.Chunk(page.IDs, keysPerLock) {
		for i := 0; i < len(ids) && open.lines != nil; i++ {
			open.prefetch(ids[i].Hash, &lines)
		}
		lines.flush()
		for i, id := range ids {
			if id.ForgetAt <= after {
				continue
			}
			if open.full() {
				if err := s.nextGeneration(toCome - i); err != nil {
					return err
				}
			}
			open.add(id.Hash, id.ForgetAt)
		}
		toCome -= len(ids)
	}
	if len(page.Cursor) > 0 {
		return nil
	}
	return s.step(func() error {
		s.publishGeneration()
		return s.endIDs()
	})
}

// idsAfter estimates how many ids the later pages have. It errs on the high side, since each
// generation costs every payment a cache miss. A store tells its own estimate from format.Sixth on.
func (s *Scan) idsAfter(page *wire.Preloaded) int {
	switch {
	case len(page.Cursor) == 0:
		return 0
	case page.IDsLeft == 0:
		return generationGrowth * s.filling.taken
	}
	return int(min(page.IDsLeft, uint64(s.cache.budget))) * 33 / 32
}

// nextGeneration gives the filter the open generation, and opens one for so many ids. Those of
// all scans together are no larger than one of the log's, and so are forgotten in equally small steps.
func (s *Scan) nextGeneration(ids int) error {
	c := s.cache
	most := c.budget / generationsInBudget * int64(s.request.Partitions.Len()) / cluster.Partitions
	bytes := wholeLines(min(int64(ids)*bitsPerID/8+lineBytes, most))
	err := s.step(func() error {
		s.publishGeneration()
		c.makeRoom(bytes)
		c.fillingBytes += int64(bytes)
		return nil
	})
	if err == nil {
		s.filling.open = newGeneration(allocateAlone(bytes))
	}
	return err
}

func (s *Scan) publishGeneration() {
	if g := s.endGeneration(); g.lines != nil {
		s.filling.series.generations = append(s.filling.series.generations, g)
	}
}

// endGeneration gives up the open generation, which is empty if there is none. It is for the holder of both locks.
func (s *Scan) endGeneration() (g generation) {
	g, s.filling.open = s.filling.open, generation{}
	s.cache.fillingBytes -= int64(len(g.memory.bytes))
	return g
}
