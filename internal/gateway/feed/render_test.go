package feed

import (
	"math"
	"testing"

	"holdout/internal/lab/respclient"
	"holdout/internal/posting"
)

func TestAPostingIsSpelledAsItsFieldsAre(t *testing.T) {
	numbers := []int64{0, 9, 10, -1, -1e8 + 1, -1e8, 1e9 - 1, 1e9, math.MinInt64, math.MaxInt64}
	for _, kind := range []posting.Kind{posting.Open, posting.Alter, posting.Transfer, posting.Hold, posting.Capture, posting.Release, posting.Expire} {
		for _, link := range []posting.Link{0, posting.LinkHold, posting.LinkRefund} {
			for i := range numbers {
				number := func(n int) int64 { return numbers[(i+n)%len(numbers)] }
				p := &posting.Posting{Kind: kind, Amount: number(0)}
				p.Link, p.ID, p.User, p.Memo, p.Other = link, []byte("id"), []byte("user"), make([]byte, 20*i), []byte("other")
				p.Cursor = posting.Cursor{Time: uint64(number(1)), Number: uint64(number(2))}
				p.From.Name, p.From.Available, p.From.Held = []byte("payer"), number(3), number(4)
				p.To.Name, p.To.Available, p.To.Held, p.To.Terms.Floor = []byte("payee"), number(5), number(6), number(7)
				p.Ref, p.Part, p.Parts, p.Origin = make([]byte, i%3*32), uint32(i/2), uint32(i/2*1000), uint64(i%4)
				var words []string
				for _, f := range new(posting.Fields).Of(p) {
					words = append(words, f.Name, string(f.Value))
				}
				want := respclient.AppendCommand(respclient.AppendCommand(nil, p.Cursor), words...)
				want[1] = '2' // the entry is the cursor and the list
				if got := appendPosting(nil, p, ""); string(got) != string(want) {
					t.Fatalf("got %q, want %q", got, want)
				}
			}
		}
	}
}
