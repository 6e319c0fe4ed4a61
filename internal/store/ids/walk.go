package ids

import (
	"math/bits"

	"holdout/internal/cluster"
)

// Walk visits the records of a partition, oldest first, until visit returns
// false. What visit gets is valid only during the call. Lapsed records that are
// still on disk come too, so that the caller hears of every block that is read.
func (s *Snapshot) Walk(p cluster.Partition, visit func(key, value []byte) bool) error {
	w := walk{snapshot: s, partition: int(p), visit: visit, buffer: make([]byte, blockBytes)}
	for _, r := range s.runs {
		w.begin(r.extent)
		c := cursor{run: r.runIndex, page: r.home(uint64(p) << 56)}
		if err := c.each(w.note); err != nil {
			return err
		}
		if err := w.read(); err != nil || w.stopped {
			return err
		}
	}
	w.begin(extent{s.table.first, max(s.table.first, s.end)})
	s.table.each(func(e entry) { w.note(e) })
	return w.read()
}

// walk goes through one run at a time. That is in hash order, so a short stretch
// of it tells which blocks have some of the partition.
type walk struct {
	snapshot  *Snapshot
	partition int
	visit     func(key, value []byte) bool
	stopped   bool
	buffer    []byte

	blocks extent
	wanted []uint64 // a bit for each of blocks
}

func (w *walk) begin(blocks extent) {
	w.blocks, w.wanted = blocks, make([]uint64, blocks.blocks()/64+1)
}

// note reports whether higher entries can be of the partition.
func (w *walk) note(e entry) bool {
	if partitionOf(uint64(e)) == w.partition && e.offset() < w.blocks.blocks() {
		w.wanted[e.offset()/64] |= 1 << (e.offset() % 64)
	}
	return partitionOf(uint64(e)) <= w.partition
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
		for _, number := range numbers {
			if err := w.snapshot.readBlock(number, w.buffer, w.filter); err != nil || w.stopped {
				return err
			}
		}
		numbers = numbers[:0]
	}
	return nil
}

func (w *walk) filter(key, value []byte) bool {
	w.stopped = partitionOf(hashOf(key)) == w.partition && !w.visit(key, value)
	return !w.stopped
}
