package ids

import (
	"cmp"
	"math"
	"slices"

	"holdout/internal/storage/datadir"
	"holdout/internal/store/pace"
)

// fanIn runs of one tier merge into one of the next. Each tier writes the index
// once more, and has up to fanIn-1 runs for a search to try.
const fanIn = 8

const smallMergeBlocks = 256 << 20 / blockBytes

func (a *Archive) nudge() {
	select {
	case a.wake <- struct{}{}:
	default:
	}
}

// tend is the only goroutine that removes generations and runs, or replaces filters.
func (a *Archive) tend() {
	defer close(a.tended)
	pacer := pace.NewPacer(a.closing, func() float64 { return backlog(a.head().runs, *a.durable.Load()) })
	for {
		worked, err := a.step(pacer, underWay{math.MaxUint64, math.MaxUint64})
		if a.closing.Err() != nil {
			return
		}
		if err != nil {
			a.Failed(err)
			return
		}
		if !worked {
			select {
			case <-a.wake:
			case <-a.closing.Done():
			}
		}
	}
}

// underWay is what the merges that have been begun leave to other work: the tiers below theirs, and the runs before their first block.
type underWay struct{ tier, first uint64 }

// step does one piece of work. It takes no snapshot, which would keep tables in
// memory for as long as a merge lasts: the runs that it reads only its goroutine can free.
func (a *Archive) step(pacer *pace.Pacer, begun underWay) (worked bool, err error) {
	durable := *a.durable.Load()
	if err := a.dropBefore(durable.first, begun); err != nil {
		return false, err
	}
	runs := a.head().runs
	if r, bytes, found := a.misfit(runs); found {
		return true, a.refilter(r, bytes)
	}
	if from, found := mergeable(runs, durable); found && runs[from].tier < begun.tier && a.hasRoomToMerge(runs[from:from+fanIn]) {
		return true, a.merge(pacer, runs, from, begun)
	}
	return false, nil
}

// backlog is how many more merges the runs would fill, beyond the first of each tier.
func backlog(runs []run, durable extent) (merges float64) {
	for len(runs) > 0 {
		n := 1
		for n < len(runs) && runs[n].tier == runs[0].tier {
			n++
		}
		if _, due := mergeable(runs[:n], durable); due {
			merges += float64(n-fanIn) / fanIn
		}
		runs = runs[n:]
	}
	return merges
}

func (a *Archive) dropBefore(first uint64, begun underWay) error {
	var names []string
	lapsed := func(e extent, f *file) bool {
		if e.end <= first {
			names = append(names, f.Name)
		}
		return e.end <= first
	}
	a.change(func(s *Snapshot) {
		s.generations = slices.DeleteFunc(s.generations, func(g generation) bool { return lapsed(g.extent, g.file) })
		s.runs = slices.DeleteFunc(s.runs, func(r run) bool { return r.end <= begun.first && lapsed(r.extent, r.file) })
	})
	return a.remove(names)
}

// refilter fails if the archive is closing. Work that was dropped must not pass for done, or a merge would ask for it for ever.
func (a *Archive) refilter(r run, bytes int64) error {
	defer a.draft(bytes)()
	f := newFilter(bytes, r.entries())
	if f.memory != nil {
		seen := 0
		err := (&cursor{run: r.runIndex}).each(func(e entry) bool {
			f.add(r.rank(uint64(e)), uint64(e))
			seen++
			return seen%(chunkPages*pageWords) != 0 || a.closing.Err() == nil
		})
		if err = cmp.Or(err, a.closing.Err()); err != nil {
			f.discard()
			return err
		}
	}
	a.change(func(s *Snapshot) { s.runs[s.numberOf(r)].filter = f })
	return nil
}

func (s *Snapshot) numberOf(r run) int {
	return slices.IndexFunc(s.runs, func(other run) bool { return other.runIndex == r.runIndex })
}

// mergeable finds the oldest fanIn neighbours in the lowest tier that has them.
// A run that has begun to lapse is left to finish. A large merge waits until its
// blocks are durable: a crash would take back the merged run, and all would be indexed again.
func mergeable(runs []run, durable extent) (from int, found bool) {
	for i := 0; i+fanIn <= len(runs); i++ {
		group := runs[i : i+fanIn]
		blocks, tier := extent{group[0].first, group[fanIn-1].end}, group[0].tier
		safe := blocks.end <= durable.end || blocks.blocks() <= smallMergeBlocks
		if safe && blocks.first >= durable.first && blocks.blocks() <= maxIndexedBlocks &&
			!slices.ContainsFunc(group, func(r run) bool { return r.tier != tier }) && (!found || tier < runs[from].tier) {
			from, found = i, true
		}
	}
	return from, found
}

// hasRoomToMerge is asked again after each flush. Meanwhile a search only has more runs to try.
func (a *Archive) hasRoomToMerge(parts []run) bool {
	const entryBytes = 8
	var entries uint64
	for _, r := range parts {
		entries += r.entries()
	}
	return datadir.Room(a.Files, a.Dir) >= int64(2*entries*entryBytes)
}

// merge may take an hour at its pace. Filters, deletions and the merges of lower tiers must not wait so long, so it does those in between.
func (a *Archive) merge(pacer *pace.Pacer, runs []run, from int, begun underWay) error {
	parts := runs[from : from+fanIn]
	shape := runShape{extent: extent{parts[0].first, parts[fanIn-1].end}, tier: parts[0].tier + 1, salt: parts[fanIn-1].salt}
	var names []string
	var entries uint64
	for _, r := range parts {
		names, entries = append(names, r.file.Name), entries+r.entries()
		for p, count := range r.counts {
			shape.counts[p] += count
		}
	}
	filterBytes := a.filterForMerge(runs, from, entries)
	defer a.draft(filterBytes)()
	w, err := a.createRun(shape, filterBytes)
	if err != nil {
		return err
	}
	err = a.interleave(parts, w, func(bytes int) error {
		more, err := pacer.Step(bytes)
		for more && err == nil {
			more, err = a.step(pacer, underWay{parts[0].tier, min(begun.first, parts[0].first)})
		}
		return cmp.Or(err, a.closing.Err())
	})
	w.err = cmp.Or(err, w.err)
	merged, err := w.finish()
	if err != nil {
		return err
	}
	a.change(func(s *Snapshot) {
		first := s.numberOf(parts[0])
		s.runs = slices.Replace(s.runs, first, first+fanIn, merged)
	})
	return a.remove(names)
}

// interleave writes the entries of all parts in order, counting their blocks from the first part's. It tells step of the bytes that it reads.
func (a *Archive) interleave(parts []run, w *runWriter, step func(bytes int) error) error {
	const exhausted = entry(math.MaxUint64) // above any entry: no offset is all ones
	var cursors [fanIn]cursor
	var waiting [fanIn][]entry
	var heads [fanIn]entry
	advance := func(i int) (err error) {
		if len(waiting[i]) == 0 {
			if waiting[i], err = cursors[i].next(); len(waiting[i]) == 0 {
				heads[i] = exhausted
				return err
			}
			err = step(len(waiting[i]) * pageBytes / homeWords)
		}
		heads[i], waiting[i] = waiting[i][0]+entry(parts[i].first-parts[0].first), waiting[i][1:]
		return err
	}
	for i, r := range parts {
		cursors[i].run = r.runIndex
		if err := advance(i); err != nil {
			return err
		}
	}
	for w.err == nil {
		least, lowest := 0, heads[0]
		for i, head := range &heads {
			if head < lowest {
				least = i
			}
			lowest = min(lowest, head)
		}
		if lowest == exhausted {
			break
		}
		w.add(lowest)
		if err := advance(least); err != nil {
			return err
		}
	}
	return w.err
}
