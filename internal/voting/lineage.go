package voting

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"strconv"

	pb "go.etcd.io/raft/v3/raftpb"

	"holdout/internal/format"
)

// Raft takes a term and an index to name an entry and all before it, because a term has one leader. Several old disks can
// elect a second. So each leader draws a mark, which is part of every position of its term, and a log keeps its Lineage.
//
// Invariant: two logs, or a log and a store, that share a marked position share all before it. And a log
// takes a marked position for its own only if its lineage has it, however long ago that entry was trimmed.

// A Mark tells apart the leaders of one term. It is zero for a term that began before format.Second.
type Mark uint64

// MarshalText gives hexadecimal, since neither JSON nor TOML has numbers of 64 bits.
func (m Mark) MarshalText() ([]byte, error) { return fmt.Appendf(nil, "%016x", uint64(m)), nil }

// UnmarshalText reads what MarshalText wrote.
func (m *Mark) UnmarshalText(text []byte) error {
	n, err := strconv.ParseUint(string(text), 16, 64)
	*m = Mark(n)
	return err
}

// A Span is the entries that a log is known to have had of one term.
type Span struct {
	Term        Term
	Mark        Mark
	First, Last Index
}

// A Lineage is the terms of a log, oldest first, with those that it has trimmed. The last span runs to the log's end,
// whatever its Last. No term is ever dropped, since a host that is away may be at any. Damage or a recovery can leave
// gaps, but only before the log's base. A Lineage is shared, and never changed in place.
type Lineage []Span

func lineageAt(p Position) Lineage { return Lineage{{p.Term, p.Mark, p.Index, p.Index}} }

// lineageOf is what the entries of a log show, for one that has kept no Lineage.
func lineageOf(log Log) (l Lineage) {
	for first, end := max(log.Base().Index, 1), log.Last().Index+1; first < end; {
		term, _ := log.Term(first)
		count := Index(sort.Search(int(end-first), func(k int) bool {
			next, _ := log.Term(first + Index(k))
			return next > term
		}))
		l, first = append(l, Span{term, 0, first, first + count - 1}), first+count
	}
	return l
}

// find is where a term's span is, or would be.
func (l Lineage) find(term Term) (k int, found bool) {
	if k = len(l) - 1; k >= 0 && l[k].Term == term {
		return k, true
	}
	return slices.BinarySearchFunc(l, term, func(s Span, term Term) int { return cmp.Compare(s.Term, term) })
}

// begunBy counts the spans that begin at or before i.
func (l Lineage) begunBy(i Index) int {
	return sort.Search(len(l), func(k int) bool { return l[k].First > i })
}

// Marked gives a position of the log the mark of its term.
func (l Lineage) Marked(p Position) Position {
	if k, found := l.find(p.Term); found {
		p.Mark = l[k].Mark
	}
	return p
}

func (l Lineage) hasMarks() bool { return len(l) > 0 && l[len(l)-1].Mark != 0 }

// Since is the spans from that of an entry on.
func (l Lineage) Since(i Index) Lineage { return l[max(l.begunBy(i)-1, 0):] }

// upTo is a copy that ends with an entry of the log.
func (l Lineage) upTo(i Index) Lineage {
	if l = slices.Clone(l[:l.begunBy(i)]); len(l) > 0 {
		l[len(l)-1].Last = i
	}
	return l
}

// Then is a later lineage of the same history, after what only l knows of the entries up to an applied one.
func (l Lineage) Then(applied Index, later Lineage) Lineage {
	if len(later) == 0 {
		return nil
	}
	if len(later) <= len(l) && slices.Equal(l[len(l)-len(later):], later) {
		return l
	}
	first := later[0]
	l = l.upTo(applied)
	if k, found := l.find(first.Term); found && l[k].Mark == first.Mark {
		first.First = min(first.First, l[k].First)
	}
	l = slices.DeleteFunc(l, func(s Span) bool { return s.Term >= first.Term || s.Last >= first.First })
	return append(append(l, first), later[1:]...)
}

// Unbroken is the first index that no gap follows.
func (l Lineage) Unbroken() Index {
	for k := len(l) - 1; k > 0; k-- {
		if l[k-1].Last+1 != l[k].First {
			return l[k].First
		}
	}
	return 0
}

func (l Lineage) wellFormed() bool {
	var before Span
	for _, s := range l {
		if s.Term <= before.Term || s.First <= before.Last || s.Last < s.First || s.Last >= countLimit {
			return false
		}
		before = s
	}
	return true
}

// A finding is what a lineage makes of a position that is not beyond the log's end.
type finding int

const (
	ownEntry finding = iota
	otherEntry
	// unprovable is a marked position in a gap. It is no agreement, and no evidence either.
	unprovable
)

// judge gives the benefit of the doubt only to a position without a mark, of whose term no log need have kept a record.
func (l Lineage) judge(p Position) finding {
	k, found := l.find(p.Term)
	next := k
	if found {
		next++
	}
	switch {
	case k == len(l), l.clashes(p), k > 0 && p.Index <= l[k-1].Last, next < len(l) && p.Index >= l[next].First:
		return otherEntry
	case found && (next == len(l) || p.Index <= l[k].Last):
		return ownEntry
	case p.Mark == 0 && k > 0 && l[k-1].Mark != 0, p.Mark != 0 && l[k].Mark == 0: // once a term has a mark, all later ones do
		return otherEntry
	case p.Mark == 0:
		return ownEntry
	}
	return unprovable
}

// clashes reports that the log has had entries of a position's term from another leader.
func (l Lineage) clashes(p Position) bool { return l.Marked(p) != p }

// recentSpans is how many terms an Era names beside those in its founder's log. Whoever is further behind must be refilled anyway.
const recentSpans = 64

// recent is what an Era keeps of a lineage with marks. Where the marks began is needed to judge a position without one.
func (l Lineage) recent(base Index) Lineage {
	from := max(l.begunBy(base)-1-recentSpans, 0)
	first := slices.IndexFunc(l, func(s Span) bool { return s.Mark != 0 })
	return slices.Concat(l[min(max(first-1, 0), from):min(first+1, from)], l[from:])
}

// keepsLineage reports whether the lineage may be written and sent. A mark shows that some site has seen the format active.
func (n *Node) keepsLineage() bool {
	return n.cfg.Format >= format.Second || n.lineage.hasMarks() || len(n.synced.Lineage) > 0
}

// position names an entry of this log, or one that this leader is adding to it.
func (n *Node) position(term Term, i Index) Position {
	if _, found := n.lineage.find(term); !found && term == n.stood.Term {
		return Position{Term: term, Index: i, Mark: n.stood.Mark}
	}
	return n.lineage.Marked(Position{Term: term, Index: i})
}

// drawFor readies the mark of a term that this site is about to stand in.
func (n *Node) drawFor(term Term) {
	if n.stood = (Position{Term: term}); n.cfg.Format >= format.Second || n.lineage.hasMarks() {
		n.stood.Mark = max(1, Mark(rand.NewPCG(n.cfg.MarkSeed, n.cfg.Seed^uint64(term)).Uint64()))
	}
}

// openings is Append.Openings.
func (n *Node) openings(prev Position, entries []*pb.Entry) (all []Position) {
	for _, e := range entries {
		if at := positionOf(e); at.Term != prev.Term {
			if prev = n.position(at.Term, at.Index); prev.Mark != 0 {
				all = append(all, prev)
			}
		}
	}
	return all
}

// named gives a position of an Append the mark that its sender has for that term.
func (m *Append) named(p Position) Position {
	if p.Term == m.Prev.Term {
		p.Mark = m.Prev.Mark
	} else if k := slices.IndexFunc(m.Openings, func(first Position) bool { return first.Term == p.Term }); k >= 0 {
		p.Mark = m.Openings[k].Mark
	}
	return p
}

// splices reports that an Append's sender has another leader's entries of a term than this log has. Raft would take them for the same.
func (l Lineage) splices(m *Append) bool {
	term := m.Prev.Term
	for _, e := range m.Entries {
		if at := positionOf(e); at.Term != term {
			if term = at.Term; l.clashes(m.named(at)) {
				return true
			}
		}
	}
	return l.clashes(m.Prev)
}

// extendLineage takes note of entries that replace the log from the first one's index on.
func (n *Node) extendLineage(entries []*pb.Entry) {
	first, last := positionOf(entries[0]), positionOf(entries[len(entries)-1])
	if first.Index == n.last.Index+1 && last.Term == n.last.Term {
		return
	}
	l := n.lineage.upTo(first.Index - 1)
	for _, e := range entries {
		at := positionOf(e)
		if k := len(l) - 1; k >= 0 && l[k].Term == at.Term {
			l[k].Last = at.Index
		} else if m, told := n.offered.(*Append); told {
			l = append(l, lineageAt(m.named(at))...)
		} else {
			l = append(l, lineageAt(n.position(at.Term, at.Index))...)
		}
	}
	n.lineage = l
}

// lineage is all that a Snapshot tells of its history.
func (m *Snapshot) lineage() Lineage {
	if len(m.Lineage) == 0 {
		return lineageAt(m.At)
	}
	return m.Lineage
}

// LastOf is the last entry that this log has synced of a term, or zero. Of a forgotten term without a mark, it is the last that it can be.
func (n *Node) LastOf(term Term) Position {
	l, end := n.lineage, n.last.Index
	k, found := l.find(term)
	at := n.lineage.Marked(Position{Term: term})
	if found {
		k++
	}
	if k < len(l) {
		end = l[k].First - 1
	}
	if found && k < len(l) && at.Mark != 0 {
		end = l[k-1].Last
	}
	for _, p := range n.pending {
		end = min(end, max(p.alters, n.applied.Index+1)-1)
	}
	if at.Index = end; term == 0 || end == 0 || l.judge(at) != ownEntry {
		return Position{}
	}
	return at
}
