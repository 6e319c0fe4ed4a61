package idsums

import (
	"cmp"
	"slices"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/engine/schema"
)

// Partitions share blocks, and their spans of one time lie in the same ones. So whatever makes
// one span be read again is done for the other partitions too, in a single pass over those blocks.

// piecesOfASplit makes the next split near the same time cheap. The horizon moves on between any two questions.
const piecesOfASplit = 16

// A batch is the spans that are read again together. Each partition's are in order.
type batch struct {
	spans [cluster.Partitions][]*span
	ids   uint64
	room  uint64
}

// take reports false if the batch is full.
func (b *batch) take(p cluster.Partition, one *span) bool {
	if b.ids > 0 && b.ids+one.sum.Count > b.room {
		return false
	}
	b.spans[p], b.ids = append(b.spans[p], one), b.ids+one.sum.Count
	return true
}

// gather makes a batch of the first span of each partition that ends after a time, if that is wanted. It begins with one partition.
func (s *Sums) gather(first cluster.Partition, after engine.Uptime, wanted func(*span) bool) *batch {
	b := &batch{room: s.sizes.BatchIDs}
	for i := range cluster.Partitions {
		p := cluster.Partition((int(first) + i) % cluster.Partitions)
		if some := s.partitions[p].spans.after(after); len(some) > 0 && wanted(some[0]) && !b.take(p, some[0]) {
			break
		}
	}
	return b
}

// split ends a span at a time.
func (s *Sums) split(r Reading, p cluster.Partition, at engine.Uptime) error {
	l := s.limits(r)
	l.cut = at
	_, err := s.reread(r, s.gather(p, at, func(one *span) bool { return one.earliest <= at }), l, piecesOfASplit)
	return err
}

// mendFrom reads the void span of a partition that begins at a time.
func (s *Sums) mendFrom(r Reading, p cluster.Partition, from engine.Uptime) error {
	l := s.limits(r)
	b := s.gather(p, from-1, func(one *span) bool { return one.void && one.earliest < from+l.width })
	for _, later := range s.partitions[p].spans.after(from - 1)[1:] { // a copy leaves many in one partition, one after another
		if !later.void || !b.take(p, later) {
			break
		}
	}
	_, err := s.reread(r, b, l, 1)
	return err
}

// Rotate reads the spans again that have waited longest. It returns which share of all ids those have, and how many of their sums were wrong.
func (s *Sums) Rotate(r Reading) (share float64, wrong int, err error) {
	untouched := func(all spans) []*span { return all.after(s.turn) }
	_, oldest := s.oldest(untouched)
	if oldest == nil {
		s.turn, s.unsavedHead = 0, true
		return 0, 0, nil
	}
	// A step takes all spans that end in one stretch of time, which is long enough for most partitions to have one.
	through := oldest.latest
	for p := range cluster.AllPartitions().All() {
		if some := untouched(s.partitions[p].spans); len(some) > 0 && some[0].earliest <= oldest.latest {
			through = max(through, some[0].latest)
		}
	}
	batches := []*batch{{room: s.sizes.BatchIDs}}
	for p := range cluster.AllPartitions().All() {
		for _, one := range untouched(s.partitions[p].spans) {
			if one.latest > through {
				break
			}
			if !batches[len(batches)-1].take(p, one) {
				batches = append(batches, &batch{room: s.sizes.BatchIDs})
				batches[len(batches)-1].take(p, one)
			}
		}
	}
	all := float64(s.count())
	for _, b := range batches {
		share += float64(b.ids) / all
		some, err := s.reread(r, b, s.limits(r), 1)
		if wrong += some; err != nil {
			return share, wrong, err
		}
	}
	s.turn, s.unsavedHead = through, true
	return share, wrong, nil
}

func (s *Sums) count() (ids uint64) {
	for p := range s.partitions {
		for _, one := range s.partitions[p].spans.list {
			ids += one.sum.Count
		}
	}
	return ids
}

// reread replaces each span of a batch by about so many that are not void. It returns how many had a sum, and a wrong one.
func (s *Sums) reread(r Reading, b *batch, l limits, pieces uint64) (wrong int, err error) {
	found, err := s.read(r, b)
	if err != nil {
		return 0, err
	}
	for p := range cluster.AllPartitions().All() {
		all, ids := &s.partitions[p].spans, found[p]
		slices.SortFunc(ids, func(a, b id) int { return cmp.Compare(a.lapses, b.lapses) })
		for _, old := range b.spans[p] {
			var made spans
			l.ids = min(s.sizes.SpanIDs, old.sum.Count/pieces+1)
			for ; len(ids) > 0 && ids[0].lapses <= old.latest; ids = ids[1:] {
				made.add(ids[0], l)
			}
			left := old.sum
			for _, one := range made.list {
				left.Count, left.Hash = left.Count-one.sum.Count, left.Hash-one.sum.Hash
				s.touch(p, one)
			}
			if !old.void && (left.Count != 0 || left.Hash != 0) {
				wrong++
			}
			s.touch(p, old)
			i := all.begunBy(old.earliest)
			// A span that is still taking ids keeps its newest hashes. Otherwise the next id would void it again, for ever.
			if isOpen := old.newest != nil || i == len(all.list)-1; !isOpen && len(made.list) > 0 {
				made.list[len(made.list)-1].newest = nil
			}
			all.list = slices.Replace(all.list, i, i+1, made.list...)
		}
	}
	return wrong, nil
}

// read finds the ids of a batch's spans.
func (s *Sums) read(r Reading, b *batch) (found [cluster.Partitions][]id, err error) {
	var wanted []extent
	for _, some := range b.spans {
		for _, one := range some {
			wanted = append(wanted, one.blocks...)
		}
	}
	slices.SortFunc(wanted, func(a, b extent) int { return cmp.Compare(a.first, b.first) })
	visit := func(block uint64, p cluster.Partition, key, value []byte) {
		if len(b.spans[p]) == 0 {
			return
		}
		lapses := schema.ForgetAt(value)
		if some := (spans{list: b.spans[p]}).after(lapses - 1); len(some) > 0 && some[0].earliest <= lapses {
			found[p] = append(found[p], id{lapses, s.hasher.Hash(key, value, 0), block})
		}
	}
	next := r.First()
	for _, e := range wanted {
		for next = max(next, e.first); next < e.end && err == nil; {
			end := min(e.end, next+blocksPerPause)
			if err = r.ReadBlocks(next, end, visit); err == nil {
				next, err = end, r.Pause()
			}
		}
	}
	return found, err
}
