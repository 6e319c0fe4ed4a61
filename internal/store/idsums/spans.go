package idsums

import (
	"slices"
	"sort"

	"holdout/internal/engine"
	"holdout/internal/wire"
)

// An id is one record of the archive.
type id struct {
	lapses engine.Uptime
	hash   uint64
	block  uint64
}

// A span is all ids of one partition that lapse from its earliest time to its latest.
type span struct {
	earliest, latest engine.Uptime
	sum              wire.Sum // of a void span only the count is used, and it includes repeats
	blocks           extents
	void             bool
	// newest has the hashes of the ids that lapse at the latest time, so that more can be added. It is nil if they are not known.
	newest *hashSet
}

// spans are in the order of their times, which do not overlap.
type spans struct {
	list []*span
	hint int // of the span that was added to last
}

// limits say when a span ends.
type limits struct {
	ids   uint64
	width engine.Uptime
	cut   engine.Uptime // no span has ids from both up to this time and after it
}

// after lists the spans that have ids which lapse after a time.
func (all spans) after(t engine.Uptime) []*span {
	return all.list[sort.Search(len(all.list), func(i int) bool { return all.list[i].latest > t }):]
}

// begunBy finds the last span that begins no later than a time, or returns -1.
func (all *spans) begunBy(t engine.Uptime) int {
	list, i := all.list, all.hint
	if i >= len(list) || list[i].earliest > t || i+1 < len(list) && list[i+1].earliest <= t {
		i = sort.Search(len(list), func(i int) bool { return list[i].earliest > t }) - 1
	}
	all.hint = max(i, 0)
	return i
}

// add returns the span that has taken the id. The log and a copy each bring ids in the order of
// their times, so each goes on at the end of some span. Any other id makes its span void.
func (all *spans) add(next id, l limits) *span {
	i := all.begunBy(next.lapses)
	if i < 0 || all.list[i].endsBefore(next.lapses, l) {
		begun := &span{earliest: next.lapses, latest: next.lapses - 1}
		if i >= 0 {
			begun.newest, all.list[i].newest = all.list[i].newest, nil
		}
		i++
		all.list = slices.Insert(all.list, i, begun)
	}
	all.list[i].add(next)
	return all.list[i]
}

func (s *span) endsBefore(t engine.Uptime, l limits) bool {
	return t > s.latest && (s.sum.Count >= l.ids || t-s.earliest >= l.width || s.latest <= l.cut && l.cut < t)
}

func (s *span) add(next id) {
	s.blocks.add(next.block)
	if next.lapses > s.latest {
		s.latest = next.lapses
		if s.newest == nil {
			s.newest = new(hashSet)
		}
		s.newest.empty()
	}
	if s.void = s.void || next.lapses < s.latest || s.newest == nil; s.void {
		s.sum.Count++
		return
	}
	if s.newest.add(next.hash) {
		s.sum.Add(next.hash)
	}
}

// An extent is the blocks from first up to, but without, end.
type extent struct{ first, end uint64 }

// extents cover some blocks, and are in order. There are several if a span's ids were written twice, far apart.
type extents []extent

const (
	maxExtents = 4
	// nearBlocks of other ids are read rather than skipped.
	nearBlocks = 256
)

func (e *extents) add(block uint64) {
	all := *e
	i := len(all)
	for i > 0 && all[i-1].first > block {
		i--
	}
	if i > 0 && block < all[i-1].end {
		return
	}
	all = slices.Insert(all, i, extent{block, block + 1})
	for len(all) > 1 {
		gap, nearest := func(i int) uint64 { return all[i].first - all[i-1].end }, 1
		for i := 2; i < len(all); i++ {
			if gap(i) < gap(nearest) {
				nearest = i
			}
		}
		if gap(nearest) > nearBlocks && len(all) <= maxExtents {
			break
		}
		all[nearest-1].end = all[nearest].end
		all = slices.Delete(all, nearest, nearest+1)
	}
	*e = all
}
