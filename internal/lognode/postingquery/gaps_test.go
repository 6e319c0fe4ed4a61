package postingquery

import (
	"math"
	"slices"
	"testing"

	"holdout/internal/lab/postinggen"
	"holdout/internal/posting"
	"holdout/internal/wire"
)

// eachSiteWithAGap runs a test on stores that still have the postings of a gap, and on stores that lack them.
func eachSiteWithAGap(entriesAfter int, test func(*site, posting.Gap)) {
	for _, lacking := range []bool{false, true} {
		s := newSite(1, 1, 10)
		behind := s.Times
		behind.PostingFloor = behind.PostingTime + 50
		s.Times.PostingTime += 100
		s.grow(3)
		s.Times = s.Times.JoinedWith(behind)
		gap, _ := s.Times.Gaps.Find(s.Times.Postings)
		s.lost = func(number uint64) bool { return lacking && gap.Has(number) }
		if entriesAfter > 0 {
			s.Times.PostingTime += 100
			s.grow(entriesAfter)
		}
		s.Times.FirstFork, s.Times.LastFork = gap.Last.Number+1, gap.Last.Number+1
		test(s, gap)
	}
}

func TestNoReaderOfTheFeedSeesOrPassesAGap(t *testing.T) {
	for _, entriesAfter := range []int{0, 5} {
		eachSiteWithAGap(entriesAfter, func(s *site, gap posting.Gap) {
			expect := func(q wire.PostingQuery, count uint64, want wire.PageStatus) {
				t.Helper()
				q.Limit = 1000
				if got, status := s.query(t, q); uint64(len(got)) != count || status != want {
					t.Errorf("with the gap %v, %+v gave %d postings and the status %d; want %d and %d", gap, q, len(got), status, count, want)
				}
			}
			// A page that ends at a gap is whole, so it takes another query to meet the refusal.
			for _, p := range s.All {
				switch n := p.Number; {
				case n+1 < gap.First.Number:
					expect(after(p.Cursor), gap.First.Number-1-n, wire.PageOK)
				case n <= gap.Last.Number:
					expect(after(p.Cursor), 0, wire.PageForked)
				default:
					expect(after(p.Cursor), s.Times.Postings-n, wire.PageOK)
					expect(wire.PostingQuery{Time: int64(p.Time), Number: n, Inclusive: true, Backward: true}, n-gap.Last.Number, wire.PageOK)
				}
				if gap.Has(p.Number) {
					expect(wire.PostingQuery{Number: p.Number - 1, ByNumber: true}, 0, wire.PageForked)
					expect(wire.PostingQuery{Time: int64(p.Time), Inclusive: true}, 0, wire.PageForked)
					expect(wire.PostingQuery{Time: int64(p.Time), Number: math.MaxUint64, Backward: true}, 0, wire.PageForked)
				}
			}
			expect(wire.PostingQuery{Time: int64(gap.Last.Time + 1)}, s.Times.Postings-gap.Last.Number, wire.PageOK)
			expect(wire.PostingQuery{Time: int64(gap.Last.Time), Number: math.MaxUint64}, s.Times.Postings-gap.Last.Number, wire.PageOK)
			expect(wire.PostingQuery{Time: int64(gap.First.Time), Backward: true}, gap.First.Number-1, wire.PageOK)
		})
	}
}

func TestAGapLapsesWithThePostingsBeforeIt(t *testing.T) {
	eachSiteWithAGap(5, func(s *site, gap posting.Gap) {
		lost := s.lost
		s.lost = func(number uint64) bool { return number < gap.First.Number || lost(number) }
		if got, status := s.query(t, wire.PostingQuery{Limit: 1}); status != wire.PageOK || len(got) != 1 || got[0].Number != gap.Last.Number+1 {
			t.Errorf("the oldest posting behind the gap %v is %v, with the status %d", gap, got, status)
		}
	})
}

func TestAStatementPassesAGapOnlyIfNothingWasHeld(t *testing.T) {
	account := postinggen.Account(0)
	for held, wantStatus := range []wire.PageStatus{wire.PageOK, wire.PageForked} {
		eachSiteWithAGap(5, func(s *site, gap posting.Gap) {
			s.held = int64(held)
			want := slices.DeleteFunc(slices.Clone(s.All), func(p postinggen.Posting) bool {
				return !p.Concerns(account) || gap.Has(p.Number) || held > 0 && p.Number < gap.First.Number
			})
			slices.Reverse(want)
			got, status := s.query(t, wire.PostingQuery{Time: math.MaxInt64, Backward: true, Limit: 1000, Account: postinggen.AccountKey(account)})
			if status != wantStatus || !slices.EqualFunc(got, want, func(a, b postinggen.Posting) bool { return a.Cursor == b.Cursor }) {
				t.Errorf("with %d held, the statement has %d postings and the status %d; want %d and %d", held, len(got), status, len(want), wantStatus)
			}
		})
	}
}

// Such an account may have a hold from before the upgrade, or one whose posting has lapsed.
func TestAnAccountWithNoPostingBeforeAGapMeetsItUnlessItWasOpenedLater(t *testing.T) {
	const account = "dormant"
	eachSiteWithAGap(5, func(s *site, gap posting.Gap) {
		expect := func(when, name string, count int, want wire.PageStatus) {
			t.Helper()
			got, status := s.query(t, wire.PostingQuery{Time: math.MaxInt64, Backward: true, Limit: 1000, Account: postinggen.AccountKey(name)})
			if len(got) != count || status != want {
				t.Errorf("%s, the statement has %d postings and the status %d; want %d and %d", when, len(got), status, count, want)
			}
		}
		expect("with no account", "nobody", 0, wire.PageNoAccount)
		expect("with no posting", account, 0, wire.PageForked)
		last := &s.All[len(s.All)-1]
		last.To = account
		expect("with a payment after the gap", account, 1, wire.PageForked)
		s.opening = last.Number
		expect("with its opening after the gap", account, 1, wire.PageOK)
		s.opening, s.lost = 0, func(number uint64) bool { return number <= gap.Last.Number }
		expect("once the gap has lapsed", account, 1, wire.PageOK)
	})
}
