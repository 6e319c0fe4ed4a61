package ledgerclient

import (
	"testing"

	"holdout/internal/posting"
)

func numbered(numbers ...uint64) (page []Posting) {
	for _, n := range numbers {
		page = append(page, Posting{Cursor: posting.Cursor{Time: 5, Number: n}})
	}
	return page
}

func TestASpanFromTheOldestOutlivesItsFirstPostings(t *testing.T) {
	start := Span{From: fromOldest, Next: 3, Last: posting.Cursor{Time: 5, Number: 9}}
	if s := start; s.pass(numbered(6, 7)) != nil || s.From != "(5-7" || s.Left() != 2 {
		t.Errorf("after postings 3 to 5 lapsed, the span is %+v", s)
	}
	if s := start; s.pass(nil) != nil || s.From != "(5-9" || s.Left() != 0 {
		t.Errorf("after all its postings lapsed, the span is %+v", s)
	}
}

func TestASpanTakesNoPageWithAGap(t *testing.T) {
	for _, page := range [][]Posting{numbered(4, 5), numbered(3, 5), nil} {
		if s := (Span{From: "(5-2", Next: 3, Last: posting.Cursor{Time: 5, Number: 9}}); s.pass(page) == nil {
			t.Errorf("it took %v", page)
		}
	}
}
