package wal

import (
	"holdout/internal/logpos"
	"slices"
	"sort"
)

// spot says where an entry lies, and how to know it again: 16 bytes, and no
// pointer for the garbage collector to follow.
type spot struct {
	segment  segmentNumber
	offset   uint32
	bytes    uint32
	checksum uint32
}

// within is the spot of b[from:to], if b lies at p.
func (p spot) within(b []byte, from, to int) spot {
	return spot{p.segment, p.offset + uint32(from), uint32(to - from), checksum(b[from:to])}
}

// overlaps reports whether p reaches into one of some blocks, whose offsets are in rising order.
func (p spot) overlaps(blocks []int64) bool {
	n, _ := slices.BinarySearch(blocks, int64(p.offset-p.offset%blockBytes))
	return n < len(blocks) && blocks[n] < int64(p.offset+p.bytes)
}

// index locates the entries that count. Replaced ones stay on disk, unindexed.
type index struct {
	base  logpos.Position
	spots []spot            // of the entries after base; their segments never go down
	terms []logpos.Position // the first entry of each term, among those ever in spots
}

func (x *index) lastIndex() logpos.Index { return x.base.Index + logpos.Index(len(x.spots)) }

func (x *index) last() logpos.Position { return x.position(x.lastIndex()) }

func (x *index) holds(i logpos.Index) bool { return x.base.Index <= i && i <= x.lastIndex() }

func (x *index) has(p logpos.Position) bool { return x.holds(p.Index) && x.position(p.Index) == p }

// resuming fits a change that comes after lost ones. Logs that share a position share
// all before it, so if x has the one that the change follows, no entry was lost.
func (x *index) resuming(c change) change {
	c.reset = c.reset || !x.has(c.after)
	return c
}

// position requires that the index holds i.
func (x *index) position(i logpos.Index) logpos.Position {
	if i == x.base.Index {
		return x.base
	}
	return logpos.Position{Term: x.terms[x.termsUpTo(i)-1].Term, Index: i}
}

// termsUpTo counts the terms that begin at or before i.
func (x *index) termsUpTo(i logpos.Index) int {
	return sort.Search(len(x.terms), func(n int) bool { return x.terms[n].Index > i })
}

// apply requires a reset, or a change that follows an index that x holds.
func (x *index) apply(c change) {
	if c.reset {
		*x = index{base: c.after}
	}
	x.spots = x.spots[:c.after.Index-x.base.Index]
	x.terms = x.terms[:x.termsUpTo(c.after.Index)]
	for _, e := range c.entries {
		x.spots = append(x.spots, e.spot)
		if len(x.terms) == 0 || x.terms[len(x.terms)-1].Term != e.term {
			x.terms = append(x.terms, logpos.Position{Term: e.term, Index: x.lastIndex()})
		}
	}
}

// lastUpTo is the last index that would go if all segments up to s did.
func (x *index) lastUpTo(s segmentNumber) logpos.Index {
	return x.base.Index + logpos.Index(sort.Search(len(x.spots), func(n int) bool { return x.spots[n].segment > s }))
}

// trim makes i the base.
func (x *index) trim(i logpos.Index) {
	x.base, x.spots = x.position(i), x.spots[i-x.base.Index:]
	x.terms = x.terms[max(x.termsUpTo(i)-1, 0):]
}
