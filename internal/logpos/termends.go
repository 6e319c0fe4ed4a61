package logpos

import (
	"cmp"
	"slices"
)

// HistoryThrough is the history of a store that stands at end, and has passed through some other positions.
// Those may come in any order, and are usually the last of their terms. If they contradict each other, they prove nothing.
func HistoryThrough(end Position, passed []Position) History {
	known := slices.DeleteFunc(slices.Clone(passed), func(p Position) bool { return p.Term >= end.Term || p.Term == 0 })
	slices.SortFunc(known, func(p, q Position) int { return cmp.Or(cmp.Compare(p.Term, q.Term), cmp.Compare(q.Index, p.Index)) })
	known = slices.CompactFunc(known, func(p, q Position) bool { return p.Term == q.Term && p.Mark == q.Mark })
	var terms Lineage
	for _, p := range append(known, end) {
		terms = append(terms, LineageAt(p)...)
	}
	if !terms.WellFormed() {
		terms = LineageAt(end)
	}
	return History{End: end, Terms: terms}
}
