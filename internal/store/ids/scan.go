package ids

import (
	"sync"

	"golang.org/x/sync/errgroup"

	"holdout/internal/cluster"
	"holdout/internal/store/damage"
)

// Scanner is a snapshot that can be read from end to end. That reads each block once, whereas
// partitions share blocks, so a walk through one after another would read each dozens of times.
type Scanner interface {
	Scan(first uint64, blocks int, visitors ...Visitor) (next uint64, more bool, err error)
}

// A Visitor is given a record's key and hash, and the time at which it lapses.
type Visitor func(key []byte, hash uint64, until int64)

// Scan visits the key of each record in so many blocks from first on. Each visitor gets a share of them, on a goroutine of its own.
// While the archive stays open, a scan may go on from next in a later snapshot, as a walk may.
// So it announces as many blocks again, which the disk then reads while the caller is busy with these.
func (s *Snapshot) Scan(first uint64, blocks int, visitors ...Visitor) (next uint64, more bool, err error) {
	first = max(first, s.First())
	next = max(first, min(first+uint64(blocks), s.end))
	var readers errgroup.Group
	for i, visit := range visitors {
		edge := func(i int) uint64 { return first + (next-first)*uint64(i)/uint64(len(visitors)) }
		readers.Go(func() error {
			s.announceExtent(extent{edge(i), edge(i + 1)})
			s.announceExtent(extent{edge(i) + uint64(blocks), min(edge(i+1)+uint64(blocks), s.end)})
			return s.readBlocks(edge(i), edge(i+1), func(_, hash uint64, key, value []byte) { visit(key, hash, s.archive.Until(value)) })
		})
	}
	return next, next < s.end, readers.Wait()
}

// announceExtent goes in small steps, since the kernel cuts a long announcement short.
func (s *Snapshot) announceExtent(e extent) {
	const stepBlocks = 128 << 10 / blockBytes
	for e.first < e.end {
		g := s.generationOf(e.first)
		step := min(e.blocks(), g.end-e.first, stepBlocks)
		g.file.Announce(int64(e.first-g.first), int64(step))
		e.first += step
	}
}

// First is the number of the oldest block that the snapshot has.
func (s *Snapshot) First() uint64 {
	if len(s.generations) == 0 {
		return s.end
	}
	return s.generations[0].first
}

// FirstOf is the block before which a partition's records are void.
func (s *Snapshot) FirstOf(p cluster.Partition) uint64 { return s.firsts[p] }

var readBuffers = sync.Pool{New: func() any { return new([readsAtOnce * blockBytes]byte) }}

// ReadBlocks visits the records that are not void in the blocks from first up to, but without, end. It does not use the index.
func (s *Snapshot) ReadBlocks(first, end uint64, visit func(block uint64, p cluster.Partition, key, value []byte)) error {
	return s.readBlocks(first, end, func(block, hash uint64, key, value []byte) { visit(block, cluster.PartitionOfHash(hash), key, value) })
}

func (s *Snapshot) readBlocks(first, end uint64, visit func(block, hash uint64, key, value []byte)) error {
	buffer := readBuffers.Get().(*[readsAtOnce * blockBytes]byte)
	defer readBuffers.Put(buffer)
	number := max(first, s.First())
	visitRecord := func(key, value []byte) bool {
		if hash := s.archive.Secret.Hash(key); !s.isVoid(hash, number) {
			visit(number, hash, key, value)
		}
		return true
	}
	for number < min(end, s.end) {
		g := s.generationOf(number)
		blocks := buffer[:min(end-number, g.end-number, readsAtOnce)*blockBytes]
		if err := g.file.read(int64(number-g.first), blocks); err != nil {
			return err
		}
		for ; len(blocks) > 0; number, blocks = number+1, blocks[blockBytes:] {
			if !visitRecords(blocks, visitRecord) {
				return damage.Errorf("block %d of %s is malformed", number-g.first, g.file.Name)
			}
		}
	}
	return nil
}
