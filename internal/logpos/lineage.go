package logpos

import (
	"cmp"
	"slices"
	"sort"
)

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

// LineageAt is the lineage of a log of which only one position is known.
func LineageAt(p Position) Lineage { return Lineage{{p.Term, p.Mark, p.Index, p.Index}} }

// Find is where a term's span is, or would be.
func (l Lineage) Find(term Term) (k int, found bool) {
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
	if k, found := l.Find(p.Term); found {
		p.Mark = l[k].Mark
	}
	return p
}

// HasMarks reports whether the last term has a mark, as all later ones then will.
func (l Lineage) HasMarks() bool { return len(l) > 0 && l[len(l)-1].Mark != 0 }

// Since is the spans from that of an entry on.
func (l Lineage) Since(i Index) Lineage { return l[max(l.begunBy(i)-1, 0):] }

// UpTo is a copy that ends with an entry of the log.
func (l Lineage) UpTo(i Index) Lineage {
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
	l = l.UpTo(applied)
	if k, found := l.Find(first.Term); found && l[k].Mark == first.Mark {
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

// WellFormed reports whether the terms and the indexes rise from each span to the next.
func (l Lineage) WellFormed() bool {
	var before Span
	for _, s := range l {
		if s.Term <= before.Term || s.First <= before.Last || s.Last < s.First || s.Last >= Limit {
			return false
		}
		before = s
	}
	return true
}

// Clashes reports that the log has had entries of a position's term from another leader.
func (l Lineage) Clashes(p Position) bool { return l.Marked(p) != p }

// RecentSpans is how many terms a forced recovery records beside those in its founder's log. Whoever is further behind must be refilled anyway.
const RecentSpans = 64

// Recent is what a forced recovery keeps of a lineage with marks. Where the marks began is needed to judge a position without one.
func (l Lineage) Recent(base Index) Lineage {
	from := max(l.begunBy(base)-1-RecentSpans, 0)
	first := slices.IndexFunc(l, func(s Span) bool { return s.Mark != 0 })
	return slices.Concat(l[min(max(first-1, 0), from):min(first+1, from)], l[from:])
}
