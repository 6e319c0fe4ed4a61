package voting

import (
	"cmp"
	"slices"
	"sort"
)

// appliedTerms is where each term ended, among the entries applied since the start or the last snapshot. A log that has gone
// back has restarted, so this tells where it left the true history, even once that part has been trimmed.
type appliedTerms struct {
	since Position
	ends  []Position
}

// mostTerms bounds the memory that elections can cost.
const mostTerms = 1 << 16

func (t *appliedTerms) note(before, next Position) {
	if next.Term == before.Term {
		return
	}
	if t.ends = append(t.ends, before); len(t.ends) > mostTerms {
		t.since, t.ends = t.ends[0], t.ends[1:]
	}
}

// mostStarts bounds TermStarts.
const mostStarts = 256

// TermStarts is the earliest applied position that this site knows in each of the last terms. Its owner keeps them for the next start:
// they rule out the positions of a history that this log has left, when the entries that would show it are long gone.
func (n *Node) TermStarts() []Position { return slices.Clone(n.starts) }

// RecallTermStarts adds those of an earlier start, or of a snapshot's sender, as far as this log can have them.
func (n *Node) RecallTermStarts(starts []Position) {
	all := slices.DeleteFunc(slices.Clone(starts), func(at Position) bool { return !n.hasApplied(at) })
	all = append(all, take(&n.starts)...)
	slices.SortFunc(all, func(a, b Position) int { return cmp.Or(cmp.Compare(a.Term, b.Term), cmp.Compare(a.Index, b.Index)) })
	for _, at := range all {
		n.noteStart(at)
	}
}

func (n *Node) noteStart(at Position) {
	if k := len(n.starts); at.Index != 0 && (k == 0 || n.starts[k-1].Term < at.Term) {
		if k == mostStarts {
			i := leastTelling(n.starts[:k/2])
			n.starts = slices.Delete(n.starts, i, i+1)
		}
		n.starts = append(n.starts, at)
	}
}

// leastTelling picks the oldest start that is no leap, or else the oldest. A history can split off only by a leap: see skipTerms.
func leastTelling(starts []Position) int {
	for i := 1; i < len(starts); i++ {
		if starts[i].Term-starts[i-1].Term < leastLeap {
			return i
		}
	}
	return 0
}

// termApplied is the term of an applied entry, or, if that is not known exactly, the latest that it can be.
func (n *Node) termApplied(i Index) (term Term, exact bool) {
	t := &n.terms
	if i < t.since.Index {
		if at, ok := n.positionAt(i); ok {
			return at.Term, true
		}
		if base := n.log.Base(); i < base.Index && !n.inDoubt(i) {
			return min(base.Term, t.since.Term), false
		}
		return t.since.Term, false
	}
	if k := sort.Search(len(t.ends), func(k int) bool { return t.ends[k].Index >= i }); k < len(t.ends) {
		return t.ends[k].Term, true
	}
	return n.applied.Term, true
}

// LastOf is the last entry that this log has of a term, or zero. If that is no longer known, it is the last that it can be.
func (n *Node) LastOf(term Term) Position {
	if term == 0 {
		return Position{}
	}
	termAt := func(i Index) (Term, bool) {
		if i <= n.applied.Index {
			return n.termApplied(i)
		}
		if at, ok := n.positionAt(i); ok {
			return at.Term, true
		}
		return term + 1, true // not synced, so it proves nothing yet
	}
	end := Index(sort.Search(int(n.last.Index), func(k int) bool {
		next, exact := termAt(Index(k + 1))
		return exact && next > term
	}))
	if found, exact := termAt(end); end == 0 || found != term && (exact || found < term) {
		return Position{}
	}
	return Position{term, end}
}
