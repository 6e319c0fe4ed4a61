package ledgerclient

import (
	"io"
	"strings"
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

func TestAPageIsReadExactlyOrRefused(t *testing.T) {
	const item = "*2\r\n$3\r\n5-1\r\n*6\r\n$2\r\nid\r\n$0\r\n\r\n$4\r\nmemo\r\n$4\r\n\r\n*1\r\n$6\r\namount\r\n$2\r\n-7\r\n"
	reply := "*2\r\n" + item + item
	for cut := range len(reply) {
		page, err := new(pageReader).read(io.MultiReader(strings.NewReader(reply[:cut]), strings.NewReader(reply[cut:])))
		if err != nil || len(page) != 2 || page[0].Reply != item || page[1].Reply != item || page[1].Memo != "\r\n*1" || *page[1].Amount != -7 {
			t.Fatalf("cut after %d bytes, the page is %+v, %v", cut, page, err)
		}
	}
	bad := []string{"+OK\r\n", "*-1\r\n", "*99999999999999999999999\r\n", reply + item, strings.Replace(reply, "-7", "x7", 1), strings.Replace(reply, "*6", "*5", 1)}
	for end := range len(reply) {
		bad = append(bad, reply[:end])
	}
	for _, text := range bad {
		if page, err := new(pageReader).read(strings.NewReader(text)); err == nil {
			t.Errorf("%q is read as %+v", text, page)
		}
	}
}
