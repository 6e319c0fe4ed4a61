package postingquery

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"holdout/internal/lab/postinggen"
	"holdout/internal/posting"
	"holdout/internal/posting/stored"
	"holdout/internal/wire"
)

func listOf(key []byte, since *posting.Cursor, backward bool) wire.PostingQuery {
	return wire.PostingQuery{Time: math.MaxInt64, Number: math.MaxUint64, Account: key, Since: since, Backward: backward, Limit: 1000}
}

// naiveList answers STATEMENT and FIND by the words of the manual: AFTER is refused exactly where XRANGE is.
func (s *site) naiveList(q wire.PostingQuery) (want []postinggen.Posting, status wire.PageStatus) {
	kept := s.kept()
	if q.Since != nil {
		if _, status = s.naive(after(*q.Since)); *q.Since == (posting.Cursor{}) && uint64(len(kept)) < s.Times.Postings {
			status = wire.PageTrimmed
		}
	}
	if status != wire.PageOK {
		return nil, status
	}
	for _, p := range kept {
		if p.ListedUnder(q.Account) && p.Compare(posting.Cursor{Time: uint64(q.Time), Number: q.Number}) < 0 && (q.Since == nil || p.Compare(*q.Since) > 0) {
			want = append(want, p)
		}
	}
	if q.Backward {
		slices.Reverse(want)
	}
	return want[:min(q.Limit, len(want))], wire.PageOK
}

func TestAListHasWhatANaiveSearchGivesInEitherOrder(t *testing.T) {
	seen := map[string]int{}
	for seed := range uint64(4) {
		random, s := rand.New(rand.NewPCG(seed, 4)), newSite(seed, 1, 0)
		if seed%2 == 1 {
			s = newSite(seed, stored.StripePostings-700, 70)
		}
		s.References = 6
		s.grow(1)
		for i := range 500 {
			if i%5 == 0 && i < 460 {
				s.grow(1)
			} else if i == 480 {
				s.Pass(time.Hour)
			}
			moment := func() posting.Cursor {
				near := s.All[1+random.IntN(len(s.All)-1)]
				return []posting.Cursor{near.Cursor, near.Cursor, {Time: near.Time}, {Time: near.Time + 1}, {Time: near.Time, Number: near.Number + 40}, {}}[random.IntN(6)]
			}
			q := listOf([][]byte{postinggen.AccountKey(postinggen.Account(random.IntN(3))), postinggen.RefKey(random.IntN(7))}[random.IntN(2)], nil, random.IntN(2) == 0)
			if q.Limit = 1 + random.IntN(60); random.IntN(3) > 0 {
				q.Since = new(moment())
			}
			if before := moment(); random.IntN(2) == 0 {
				q.Time, q.Number = int64(before.Time), before.Number
			}
			got, status := s.query(t, q)
			if want, wantStatus := s.naiveList(q); status != wantStatus || !slices.Equal(got, want) {
				t.Fatalf("seed %d: %+v since %v gave status %d and\n%v, want %d and\n%v", seed, q, q.Since, status, got, wantStatus, want)
			}
			seen[fmt.Sprint(q.Account[0], q.Backward, status, len(got) > 0)]++
		}
	}
	if len(seen) != 2*2*4 {
		t.Errorf("not every kind of list was empty, filled, TRIMMED and FORKED in each order: %v", seen)
	}
}

func TestAnUnknownAccountOutranksABadMoment(t *testing.T) {
	s := newSite(1, 1, 100)
	for _, since := range []posting.Cursor{s.All[0].Cursor, {Time: 5, Number: s.Times.Postings}, s.Times.LastPosting()} {
		if _, status := s.query(t, listOf([]byte("anobody"), &since, false)); status != wire.PageNoAccount {
			t.Errorf("after %v, the status is %d", since, status)
		}
	}
}

func TestFindingAReferenceTakesTwoSteps(t *testing.T) {
	s := newSite(1, 1, 0)
	s.References = 6
	s.grow(30)
	for _, backward := range []bool{true, false} {
		s.rounds = 0
		if got, _ := s.query(t, listOf(postinggen.RefKey(1), nil, backward)); len(got) == 0 || s.rounds != 2 {
			t.Errorf("it took %d rounds for %d postings", s.rounds, len(got))
		}
	}
}

func TestAListStopsAtAGapThatMayHideOneOfItsPostings(t *testing.T) {
	account, ref := postinggen.AccountKey(postinggen.Account(0)), postinggen.RefKey(1)
	eachSiteWithAGap(5, func(s *site, gap posting.Gap) {
		for i := range s.All {
			s.All[i].Ref = string(postinggen.RefKey(i % 3)[1:])
		}
		early, lastBefore := &s.All[2].Cursor, &s.All[gap.First.Number-3].Cursor
		s.All[gap.First.Number-2].From, s.All[gap.First.Number-2].To = "some", "other" // so the account's last posting lies before that bound
		for _, c := range []struct {
			key   []byte
			since *posting.Cursor
			held  int64
			stops bool
		}{
			{account, nil, 0, false}, {account, nil, 1, true}, {account, early, 0, false}, {account, early, 1, true}, {account, lastBefore, 0, false}, {account, lastBefore, 1, true},
			{account, &posting.Cursor{Time: gap.Last.Time + 1}, 1, false}, {ref, nil, 1, false}, {ref, early, 0, true}, {ref, &posting.Cursor{Time: gap.Last.Time + 1}, 1, false},
		} {
			for _, backward := range []bool{true, false} {
				s.held = c.held
				want := slices.DeleteFunc(slices.Clone(s.All), func(p postinggen.Posting) bool {
					return !p.ListedUnder(c.key) || gap.Has(p.Number) || c.since != nil && p.Compare(*c.since) <= 0 || c.stops && p.Number < gap.First.Number == backward
				})
				if backward {
					slices.Reverse(want)
				}
				got, status := s.query(t, listOf(c.key, c.since, backward))
				if (status == wire.PageForked) != c.stops || !slices.EqualFunc(got, want, func(a, b postinggen.Posting) bool { return a.Cursor == b.Cursor }) {
					t.Errorf("%+v, backward %v: %d postings and the status %d; want %d", c, backward, len(got), status, len(want))
				}
			}
		}
		if _, status := s.query(t, listOf(account, &gap.Last, true)); status != wire.PageForked {
			t.Errorf("a cursor in the gap has the status %d", status)
		}
	})
}

func TestAPostingThatARecoveryLostIsNotSkippedAfterAMoment(t *testing.T) {
	s, account := newSite(1, 1, 30), postinggen.AccountKey(postinggen.Account(0))
	s.lost = func(number uint64) bool { return number >= 50 && number < 70 }
	for _, backward := range []bool{true, false} {
		got, status := s.query(t, listOf(account, &s.All[2].Cursor, backward))
		if status != wire.PageForked || len(got) == 0 || got[len(got)-1].Number < 50 == backward {
			t.Errorf("backward %v: the status is %d after %v", backward, status, got)
		}
	}
}
