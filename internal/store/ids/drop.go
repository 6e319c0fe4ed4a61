package ids

import (
	"bytes"
	"math"

	"holdout/internal/cluster"
)

// Partitions share blocks, so one cannot be cut out. It is dropped by raising the
// number of the first block that counts for it. Once enough of the archive is waste,
// it is compacted: what still counts is appended again, and the old generations go.
//
// Calls of the methods in this file must not overlap with each other, Append or
// Seal, except as Compact says. Their effects are durable with the next manifest.

// firstBlocks gives, for each partition, the block before which its records are void.
type firstBlocks [cluster.Partitions]uint64

const (
	// dropped is the first block of a partition that takes no records.
	dropped = math.MaxUint64

	// A compaction begins when one record in so many is void. A larger number would
	// free the disk sooner, and write the rest more often while a store shrinks.
	compactAtOneIn   = 5
	compactionBlocks = 256
)

func (s *Snapshot) isVoid(hash, block uint64) bool { return block < s.firsts[partitionOf(hash)] }

// End is the number of the next block.
func (a *Archive) End() uint64 { return a.head().end }

// Drop voids all records of some partitions, for snapshots taken from here on.
func (a *Archive) Drop(partitions cluster.PartitionSet) {
	a.appender.voidEnd = a.End()
	a.setFirsts(partitions, func(uint64) uint64 { return dropped })
}

// Admit lets those of the partitions that were dropped take records again.
func (a *Archive) Admit(partitions cluster.PartitionSet) {
	end := a.End()
	a.setFirsts(partitions, func(first uint64) uint64 { return min(first, end) })
}

func (a *Archive) setFirsts(partitions cluster.PartitionSet, to func(uint64) uint64) {
	firsts := *a.head().firsts
	for p := range partitions.All() {
		firsts[p] = to(firsts[p])
	}
	a.change(func(s *Snapshot) { s.firsts = &firsts })
}

// Wasteful reports whether Compact has work to do.
func (a *Archive) Wasteful() bool {
	w, s := &a.appender, a.head()
	if w.compacting.blocks() > 0 {
		return true
	}
	live := w.live(s)
	if len(live) == 0 || live[0].first >= w.voidEnd {
		return false
	}
	blocks := extent{live[0].first, s.end}
	if void, all := s.waste(blocks); void == 0 || void*compactAtOneIn < all {
		return false
	}
	w.compacting = blocks
	return true
}

// waste estimates how many records there are in some blocks, and how many are void.
func (s *Snapshot) waste(blocks extent) (void, all float64) {
	add := func(part extent, counts *[cluster.Partitions]uint64) {
		for p, count := range counts {
			if from := max(part.first, blocks.first); from < part.end {
				perBlock := float64(count) / float64(part.blocks())
				all += perBlock * float64(part.end-from)
				void += perBlock * float64(min(max(s.firsts[p], from), part.end)-from)
			}
		}
	}
	for _, r := range s.runs {
		add(r.extent, &r.counts)
	}
	add(extent{s.table.first, s.end}, &s.table.counts)
	return void, all
}

// Compact reads the next blocks of a wasteful archive, and gives the records in
// them that still count. It may overlap with Append and Seal. The caller appends
// those records and then calls done, with no Drop in between.
func (a *Archive) Compact() (records []Record, bytesRead int, done func(), err error) {
	s := a.Snapshot()
	defer s.Close()
	left := a.appender.compacting
	step := extent{left.first, min(left.first+compactionBlocks, left.end)}
	buffer := make([]byte, step.blocks()*blockBytes)
	for number := step.first; number < step.end && err == nil; number++ {
		err = s.readBlock(number, buffer[(number-step.first)*blockBytes:][:blockBytes], func(key, value []byte) bool {
			if !s.isVoid(a.Secret.Hash(key), number) {
				records = append(records, Record{Key: bytes.Clone(key), Value: value})
			}
			return true
		})
	}
	return records, len(buffer), func() { a.appender.compacting.first = step.end }, err
}
