package storedir

import (
	"testing"

	"holdout/internal/cluster"
	"holdout/internal/logpos"
)

func TestOnlyASuccessorOfTheSameHistoryIsProof(t *testing.T) {
	at := func(term logpos.Term, index logpos.Index) logpos.Position {
		return logpos.Position{Term: term, Index: index, Mark: logpos.Mark(term)}
	}
	all := cluster.AllPartitions()
	holder := func(end logpos.Position, passed ...logpos.Position) Successor {
		return Successor{logpos.HistoryThrough(end, passed), all}
	}
	witness := Successor{History: logpos.HistoryThrough(at(5, 80), []logpos.Position{at(3, 60)})}
	for name, test := range map[string]struct {
		successors []Successor
		proved     bool
	}{
		"nobody":                         {nil, false},
		"at the same position":           {[]Successor{holder(at(3, 50))}, true},
		"behind":                         {[]Successor{holder(at(3, 49)), witness}, false},
		"it has passed the position":     {[]Successor{holder(at(5, 90), at(3, 50))}, true},
		"its term ended earlier":         {[]Successor{holder(at(5, 90), at(3, 49))}, false},
		"its history is unknown":         {[]Successor{holder(at(5, 90))}, false},
		"a witness knows its history":    {[]Successor{holder(at(5, 90)), witness}, true},
		"the witness does not know it":   {[]Successor{holder(at(4, 70)), witness}, false},
		"only a witness with no records": {[]Successor{witness}, false},
	} {
		if left := (Contents{at(3, 50), all}).Unproved(test.successors); (left.Len() == 0) != test.proved {
			t.Errorf("%s: %d partitions are unproved", name, left.Len())
		}
	}
	if left := (Contents{Partitions: all}).Unproved([]Successor{holder(at(5, 90))}); left != all {
		t.Errorf("of a database whose position is unknown, only %d partitions are unproved", left.Len())
	}
}
