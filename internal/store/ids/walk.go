package ids

import (
	"math/bits"

	"holdout/internal/cluster"
	"holdout/internal/store/damage"
)

// Walk visits the records of a partition, oldest first, until visit returns
// false. What visit gets is valid only during the call. Lapsed records that are
// still on disk come too, so that the caller hears of every block that is read.
func (s *Snapshot) Walk(p cluster.Partition, visit func(key, value []byte) bool) error {
	return s.WalkBlocks(p, 0, s.end, func(_ uint64, key, value []byte) bool { return visit(key, value) })
}

// WalkBlocks is Walk for the blocks from first up to, but without, end. While the
// archive stays open, a record that leaves a block goes to a later one, so a walk
// may go on in a later snapshot from the block where it stopped.
func (s *Snapshot) WalkBlocks(p cluster.Partition, first, end uint64, visit func(block uint64, key, value []byte) bool) error {
	return s.newWalk(p, first, end, visit).all()
}

func (s *Snapshot) newWalk(p cluster.Partition, first, end uint64, visit func(block uint64, key, value []byte) bool) *walk {
	return &walk{snapshot: s, partition: int(p), within: extent{max(first, s.firsts[p]), end}, visit: visit, buffer: make([]byte, blockBytes)}
}

func (w *walk) all() error {
	s := w.snapshot
	for _, r := range s.runs {
		if !w.begin(r.extent) {
			continue
		}
		if err := w.entries(r.runIndex, func(e entry) { w.want(e.offset()) }); err != nil {
			return err
		}
		if err := w.read(); err != nil || w.stopped {
			return err
		}
		if err := w.blameRun(r.runIndex); err != nil {
			return err
		}
	}
	if !w.begin(extent{s.table.first, max(s.table.first, s.end)}) {
		return nil
	}
	for _, offset := range s.table.offsetsOf(cluster.Partition(w.partition)) {
		w.want(uint64(offset))
	}
	err := w.read()
	w.blameTail()
	return err
}

// walk goes through one run at a time. That is in hash order, so a short stretch
// of it tells which blocks have some of the partition.
type walk struct {
	snapshot  *Snapshot
	partition int
	within    extent
	visit     func(block uint64, key, value []byte) bool
	block     uint64 // being read
	stopped   bool
	buffer    []byte
	losses    *losses // nil if damage ends the walk

	blocks extent
	wanted []uint64 // a bit for each of blocks
	bad    []uint64 // the numbers of some of those, rising
}

// begin reports whether any of the blocks are within the walk.
func (w *walk) begin(blocks extent) bool {
	if max(blocks.first, w.within.first) >= min(blocks.end, w.within.end) {
		return false
	}
	w.blocks, w.wanted, w.bad = blocks, make([]uint64, blocks.blocks()/64+1), nil
	return true
}

// entries visits what a run has of the partition.
func (w *walk) entries(r *runIndex, visit func(entry)) error {
	c := cursor{run: r, page: r.home(cluster.Partition(w.partition).FirstHash())}
	return c.each(func(e entry) bool {
		if partitionOf(uint64(e)) == w.partition {
			visit(e)
		}
		return partitionOf(uint64(e)) <= w.partition
	})
}

func (w *walk) want(offset uint64) {
	if block := w.blocks.first + offset; block >= w.within.first && block < min(w.blocks.end, w.within.end) {
		w.wanted[offset/64] |= 1 << (offset % 64)
	}
}

func (w *walk) read() error {
	var numbers []uint64
	for i, word := range w.wanted {
		for ; word != 0; word &= word - 1 {
			numbers = append(numbers, w.blocks.first+uint64(64*i+bits.TrailingZeros64(word)))
		}
		if len(numbers) < readsAtOnce && i < len(w.wanted)-1 {
			continue
		}
		w.snapshot.announceBlocks(numbers)
		for _, w.block = range numbers {
			if err := w.snapshot.readBlock(w.block, w.buffer, w.filter); w.losses != nil && damage.Is(err) {
				w.bad = append(w.bad, w.block)
			} else if err != nil || w.stopped {
				return err
			}
		}
		numbers = numbers[:0]
	}
	return nil
}

func (w *walk) filter(key, value []byte) bool {
	w.stopped = partitionOf(w.snapshot.archive.Secret.Hash(key)) == w.partition && !w.visit(w.block, key, value)
	return !w.stopped
}
