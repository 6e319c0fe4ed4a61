package wal

import (
	"sort"

	pb "go.etcd.io/raft/v3/raftpb"

	"holdout/internal/voting"
)

// place says where an entry lies, and how to know it again: 16 bytes, and no
// pointer for the garbage collector to follow.
type place struct {
	segment  segmentNumber
	offset   uint32
	bytes    uint32
	checksum uint32
}

// within is the place of b[from:to], if b lies at p.
func (p place) within(b []byte, from, to int) place {
	return place{p.segment, p.offset + uint32(from), uint32(to - from), checksum(b[from:to])}
}

// index locates the entries that count. Replaced ones stay on disk, unindexed.
type index struct {
	base   voting.Position
	places []place           // of the entries after base; their segments never go down
	terms  []voting.Position // the first entry of each term, among those ever in places
}

func (x *index) lastIndex() voting.Index { return x.base.Index + voting.Index(len(x.places)) }

func (x *index) last() voting.Position { return x.position(x.lastIndex()) }

func (x *index) holds(i voting.Index) bool { return x.base.Index <= i && i <= x.lastIndex() }

// position requires that the index holds i.
func (x *index) position(i voting.Index) voting.Position {
	if i == x.base.Index {
		return x.base
	}
	return voting.Position{Term: x.terms[x.termsUpTo(i)-1].Term, Index: i}
}

// termsUpTo counts the terms that begin at or before i.
func (x *index) termsUpTo(i voting.Index) int {
	return sort.Search(len(x.terms), func(n int) bool { return x.terms[n].Index > i })
}

// apply requires a reset, or a change that follows an index that x holds.
func (x *index) apply(c change) {
	if c.reset {
		*x = index{base: c.after}
	}
	x.places = x.places[:c.after.Index-x.base.Index]
	x.terms = x.terms[:x.termsUpTo(c.after.Index)]
	for _, e := range c.entries {
		x.places = append(x.places, e.place)
		if len(x.terms) == 0 || x.terms[len(x.terms)-1].Term != e.term {
			x.terms = append(x.terms, voting.Position{Term: e.term, Index: x.lastIndex()})
		}
	}
}

// lastUpTo is the last index that would go if all segments up to s did.
func (x *index) lastUpTo(s segmentNumber) voting.Index {
	return x.base.Index + voting.Index(sort.Search(len(x.places), func(n int) bool { return x.places[n].segment > s }))
}

// trim makes i the base.
func (x *index) trim(i voting.Index) {
	x.base, x.places = x.position(i), x.places[i-x.base.Index:]
	x.terms = x.terms[max(x.termsUpTo(i)-1, 0):]
}

// cache holds the last entries of the log, so that replication and the stores'
// feed read the disk only for someone far behind.
type cache struct {
	limitBytes int64
	bytes      int64
	entries    []*pb.Entry
}

// cachedOverheadBytes is roughly what an entry takes beside its data.
const cachedOverheadBytes = 128

func cachedBytes(e *pb.Entry) int64 { return int64(len(e.GetData())) + cachedOverheadBytes }

// apply mirrors index.apply.
func (c *cache) apply(ch change, entries []*pb.Entry) {
	for n := len(c.entries) - 1; n >= 0 && (ch.reset || voting.Index(c.entries[n].GetIndex()) > ch.after.Index); n-- {
		c.bytes -= cachedBytes(c.entries[n])
		c.entries[n], c.entries = nil, c.entries[:n]
	}
	for _, e := range entries {
		c.bytes += cachedBytes(e)
	}
	c.entries = append(c.entries, entries...)
	for c.bytes > c.limitBytes {
		c.dropOldest()
	}
}

// keep drops all but the last n entries.
func (c *cache) keep(n int) {
	for len(c.entries) > n {
		c.dropOldest()
	}
}

func (c *cache) dropOldest() {
	c.bytes -= cachedBytes(c.entries[0])
	c.entries[0], c.entries = nil, c.entries[1:]
}
