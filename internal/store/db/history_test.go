package db

import (
	"holdout/internal/logpos"
	"reflect"
	"testing"

	"holdout/internal/codec"
)

func TestAStoreKnowsTheTermsThatItHasCrossed(t *testing.T) {
	c := positionChecks{ends: []logpos.Position{{Term: 3, Index: 10}, {Term: 4, Index: 20, Mark: 8}}, awaited: []logpos.Position{{Term: 6, Index: 40, Mark: 9}}}
	if got := readPositionChecks(codec.NewReader(c.append(nil))); !reflect.DeepEqual(got, c) {
		t.Errorf("it reads back as %+v", got)
	}
	for at, want := range map[logpos.Position]bool{
		{Term: 2, Index: 5}: true, {Term: 3, Index: 10}: true, {Term: 4, Index: 11, Mark: 8}: true, {Term: 6, Index: 30, Mark: 9}: true,
		{Term: 3, Index: 11}: false, {Term: 4, Index: 11, Mark: 1}: false, {Term: 4, Index: 21, Mark: 8}: false, {Term: 6, Index: 30}: false,
	} {
		if c.had(at, logpos.Position{Term: 6, Index: 30, Mark: 9}) != want {
			t.Errorf("that it had %d@%d with mark %d is not %v", at.Index, at.Term, at.Mark, want)
		}
	}
}
