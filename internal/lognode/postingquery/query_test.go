package postingquery

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/keyhash"
	"holdout/internal/lab/postinggen"
	"holdout/internal/posting"
	"holdout/internal/posting/stored"
	"holdout/internal/wire"
)

// site plays three stores that have a history's postings in a list.
type site struct {
	*postinggen.History
	lost      func(number uint64) bool
	held      int64  // by every account, after every posting
	opening   uint64 // the number of the one posting that opens its payee, if any does
	disputed  cluster.PartitionSet
	rounds    int
	forwarded *wire.PostingPage
}

func newSite(seed, first uint64, entries int) *site {
	s := &site{History: postinggen.New(seed, keyhash.Secret{}, first, time.Minute), lost: func(uint64) bool { return false }}
	s.grow(entries)
	return s
}

func (s *site) grow(entries int) {
	for range entries {
		s.Pass(time.Second)
		s.Blocks(5, 2)
	}
}

func (s *site) kept() []postinggen.Posting {
	return slices.DeleteFunc(s.Kept(s.Times), func(p postinggen.Posting) bool { return s.lost(p.Number) })
}

func (s *site) Divide(set cluster.PartitionSet) (shares []cluster.PartitionSet) {
	for _, store := range []cluster.PartitionSet{{math.MaxUint64}, {1: math.MaxUint64, 2: math.MaxUint64}, {3: math.MaxUint64}} {
		if share := set.Intersect(store); share.Len() > 0 {
			shares = append(shares, share)
		}
	}
	return shares
}

func (s *site) Ask(steps []*wire.PostingStep) (answers []*wire.Fetched, err error) {
	s.rounds++
	for _, step := range steps {
		if step.Partitions.Intersect(s.disputed).Len() > 0 {
			return nil, ErrDisputed
		}
		answers = append(answers, &wire.Fetched{Times: s.Times, Postings: s.answer(step), Values: [][]byte{nil}})
	}
	return answers, nil
}

func (s *site) Forward(step *wire.PostingStep) error {
	s.forwarded = s.answer(step)
	return nil
}

func (s *site) spanOf(p postinggen.Posting) wire.PostingSpan {
	var e posting.Encoder
	if i := p.Number - s.All[0].Number; i > 0 {
		e.Follow(s.All[i-1].Time)
	}
	full := posting.Posting{Cursor: p.Cursor, StartsCommand: true, Kind: posting.Transfer, Amount: p.Amount}
	if full.From.Name, full.To.Name = []byte(p.From), []byte(p.To); p.From == "" {
		full.Kind = posting.Alter
	}
	if p.Number == s.opening {
		full.Kind, full.From.Name = posting.Open, nil
	}
	full.From.Held, full.To.Held, full.Ref = s.held, s.held, []byte(p.Ref)
	e.Add(&full)
	return wire.PostingSpan{Block: e.Finish(), First: p.Number, Last: p.Number}
}

func (s *site) answer(step *wire.PostingStep) *wire.PostingPage {
	page, kept := new(wire.PostingPage), s.kept()
	if step.Kind == wire.StepIndex || step.Kind == wire.StepNearest {
		if string(step.Account) == "anobody" {
			page.Status = wire.PageNoAccount
		}
		// The index also has postings that have lapsed, and those of an account with the same hash.
		backward, all := step.Kind == wire.StepIndex || step.Backward, slices.All(s.All)
		if backward {
			all = slices.Backward(s.All)
		}
		for _, p := range all {
			if p.Number < step.Number == backward && len(page.Numbers) < step.Limit && page.Status == wire.PageOK && (p.ListedUnder(step.Account) || p.Concerns(postinggen.Account(7))) {
				page.Numbers = append(page.Numbers, p.Number)
			}
		}
		return page
	}
	if step.Backward {
		slices.Reverse(kept)
	}
	next := step.Number
	for _, p := range kept {
		switch {
		case !step.Partitions.Has(cluster.PartitionOfPosting(p.Number)):
		case step.Kind == wire.StepSeek && p.Time >= step.Time && page.Numbers == nil:
			page.Numbers = []uint64{p.Number}
		case step.Kind == wire.StepPick && slices.Contains(step.Numbers, p.Number):
			page.Spans = append(page.Spans, s.spanOf(p))
		case step.Kind == wire.StepRange && p.Number == next && len(page.Spans) < step.Limit:
			if page.Spans, next = append(page.Spans, s.spanOf(p)), next+1; step.Backward {
				next -= 2
			}
		}
	}
	page.More = step.Kind == wire.StepRange && len(page.Spans) < step.Limit && next > 0 && next <= s.Times.Postings
	return page
}

// query goes on behind a page that was cut short, as a gateway does.
func (s *site) query(t *testing.T, q wire.PostingQuery) (all []postinggen.Posting, status wire.PageStatus) {
	t.Helper()
	for {
		s.forwarded = nil
		answer, err := Answer(s, keyhash.Secret{}, &q)
		if err != nil || (answer == nil) == (s.forwarded == nil) {
			t.Fatalf("%+v gave %v and %v, %v; want exactly one answer", q, answer, s.forwarded, err)
		}
		page := s.forwarded
		if answer != nil {
			page = answer.Postings
		}
		some, err := postinggen.Decode(page.Spans, q.Backward)
		if err != nil || page.More && len(some) == 0 {
			t.Fatalf("%+v gave an empty page with more to come, or %v", q, err)
		}
		if all = append(all, some...); !page.More {
			return all, page.Status
		}
		last := some[len(some)-1]
		if q.Limit -= len(some); q.Account != nil && !q.Backward {
			q.Since = &last.Cursor
		} else {
			q.Time, q.Number, q.Inclusive = int64(last.Time), last.Number, false
		}
	}
}

// naive answers a query by the words of the manual.
func (s *site) naive(q wire.PostingQuery) (want []postinggen.Posting, status wire.PageStatus) {
	bound, kept := posting.Cursor{Time: uint64(q.Time), Number: q.Number}, s.kept()
	if status := s.judgeCursor(q); status != wire.PageOK {
		return nil, status
	}
	for _, p := range s.All[:len(s.All)-len(kept)] {
		if !q.Backward && (p.Compare(bound) > 0 || p.Cursor == bound && q.Inclusive) && bound != (posting.Cursor{}) {
			return nil, wire.PageTrimmed
		}
	}
	if q.Backward {
		slices.Reverse(kept)
	}
	for _, p := range kept {
		order := p.Compare(bound)
		if (order == 0 && q.Inclusive || order != 0 && order < 0 == q.Backward) && (q.Account == nil || p.Concerns(string(q.Account[1:]))) {
			want = append(want, p)
		}
	}
	return want[:min(q.Limit, len(want))], wire.PageOK
}

// judgeCursor refuses to read forward from a time and a number that are neither a posting's cursor nor, for XRANGE, one past it.
func (s *site) judgeCursor(q wire.PostingQuery) wire.PageStatus {
	if q.Backward || q.Time == 0 || q.Number == 0 || q.Number == math.MaxUint64 {
		return wire.PageOK
	}
	oldestWithTime := s.Times.Postings - uint64(len(s.kept())) // each kept posting tells the time of the one before it
	isCursor := func(number uint64) bool {
		return number >= oldestWithTime && slices.ContainsFunc(s.All, func(p postinggen.Posting) bool { return p.Number == number && p.Time == uint64(q.Time) })
	}
	switch {
	case isCursor(q.Number) || q.Inclusive && isCursor(q.Number-1):
		return wire.PageOK
	case q.Number < oldestWithTime && (len(s.kept()) == 0 || s.kept()[0].Time >= uint64(q.Time)):
		return wire.PageTrimmed
	case q.Number == oldestWithTime && q.Inclusive && slices.ContainsFunc(s.All, func(p postinggen.Posting) bool { return p.Number == q.Number && p.Time > uint64(q.Time) }):
		return wire.PageTrimmed
	}
	return wire.PageForked
}

func TestEveryBoundGivesWhatANaiveSearchGives(t *testing.T) {
	seeds := uint64(8)
	if testing.Short() {
		seeds = 2
	}
	for seed := range seeds {
		random, s := rand.New(rand.NewPCG(seed, 3)), newSite(seed, 1, 1)
		if seed%2 == 1 {
			s = newSite(seed, stored.StripePostings-700, 70) // the first of these have lapsed, like all before them
		}
		for i := range 600 {
			if i%10 == 0 && i < 560 {
				s.grow(1 + int(seed)/4)
			} else if i == 580 {
				s.Pass(time.Hour)
			}
			near := s.All[1+random.IntN(len(s.All)-1)]
			q := wire.PostingQuery{
				Time:      []int64{int64(near.Time), int64(near.Time), int64(near.Time) + 1, 0, math.MaxInt64}[random.IntN(5)],
				Number:    []uint64{near.Number, near.Number, near.Number + 1, near.Number - 1, near.Number + 40, 1, 0, math.MaxUint64}[random.IntN(8)],
				Inclusive: random.IntN(2) == 0, Backward: random.IntN(2) == 0, Limit: 1 + random.IntN(200),
			}
			if q.Backward && random.IntN(2) == 0 {
				q.Account = postinggen.AccountKey(postinggen.Account(random.IntN(3)))
			}
			got, status := s.query(t, q)
			if want, wantStatus := s.naive(q); status != wantStatus || !slices.Equal(got, want) {
				t.Fatalf("seed %d: %+v gave status %d and\n%v, want %d and\n%v", seed, q, status, got, wantStatus, want)
			}
		}
	}
}

func after(c posting.Cursor) wire.PostingQuery {
	return wire.PostingQuery{Time: int64(c.Time), Number: c.Number, Limit: 1000}
}

func TestTheUsualQueriesTakeFewSteps(t *testing.T) {
	s := newSite(1, 1, 30)
	newest := wire.PostingQuery{Time: math.MaxInt64, Number: math.MaxUint64, Backward: true, Limit: 5, Account: postinggen.AccountKey(postinggen.Account(7))}
	for rounds, q := range map[int]wire.PostingQuery{1: after(s.All[20].Cursor), 2: newest} {
		s.rounds = 0
		if got, _ := s.query(t, q); len(got) == 0 || s.rounds != rounds {
			t.Errorf("%+v took %d rounds for %d postings, want %d rounds", q, s.rounds, len(got), rounds)
		}
	}
	newest.Account = []byte("anobody")
	if _, status := s.query(t, newest); status != wire.PageNoAccount {
		t.Errorf("the statement of an unknown account has the status %d", status)
	}
}

func TestEveryCursorThatARecoveryGaveUpIsForked(t *testing.T) {
	for _, clocksAhead := range []uint64{0, 1_000_000} {
		s := newSite(1, 1, 10)
		kept, times := len(s.All), s.Times
		s.Times.PostingTime += 1 + clocksAhead
		s.grow(10)
		lost := slices.Clone(s.All[kept:])
		s.All, s.Times = s.All[:kept], times
		s.Times.FirstFork, s.Times.LastFork = s.Times.Postings+1, s.Times.Postings+1
		for range 20 {
			for i, p := range lost {
				q := after(p.Cursor)
				q.Inclusive = i%2 == 0
				if _, status := s.query(t, q); status != wire.PageForked {
					t.Fatalf("the lost cursor %v has the status %d after %d postings", p.Cursor, status, s.Times.Postings)
				}
			}
			for _, i := range []int{0, kept - 1, len(s.All) - 1} {
				if got, status := s.query(t, after(s.All[i].Cursor)); status != wire.PageOK || len(got) != len(s.All)-1-i {
					t.Fatalf("the good cursor %v has the status %d, and %d postings after it", s.All[i].Cursor, status, len(got))
				}
			}
			s.Times.PostingTime += 1000
			s.grow(1)
			s.Times.PostingTime = s.All[len(s.All)-1].Time
		}
		for _, p := range s.All[kept : len(s.All)-1] {
			q := after(posting.Cursor{Time: p.Time, Number: p.Number + 1})
			q.Inclusive = true
			if got, status := s.query(t, q); status != wire.PageOK || got[0].Number != p.Number+1 {
				t.Fatalf("one past the cursor %v has the status %d", p.Cursor, status)
			}
		}
	}
}

func TestTheCursorsOfAnAbandonedRestoreAreForked(t *testing.T) {
	s := newSite(1, 1, 10)
	s.Times.FirstFork, s.Times.LastFork = s.Times.Postings+1, s.Times.Postings+1
	restored, meanwhile := slices.Clone(s.All), s.Times.PostingTime+1
	s.Times.PostingTime = meanwhile + 1
	s.grow(1)
	for _, p := range restored {
		if _, status := s.query(t, after(posting.Cursor{Time: meanwhile, Number: p.Number})); status != wire.PageForked {
			t.Fatalf("posting %d of the abandoned cluster has the status %d", p.Number, status)
		}
		for _, bound := range []posting.Cursor{p.Cursor, {Time: p.Time}, {Time: p.Time, Number: math.MaxUint64}} {
			if got, status := s.query(t, after(bound)); status != wire.PageOK || len(got) == 0 {
				t.Fatalf("the bound %v has the status %d, and %d postings after it", bound, status, len(got))
			}
		}
	}
}

func TestPostingsThatARecoveryLostInTheMiddleAreNoSilentGap(t *testing.T) {
	s := newSite(1, 1, 30)
	s.lost = func(number uint64) bool { return number >= 50 && number < 60 }
	for _, q := range []wire.PostingQuery{{Limit: 1000}, after(s.All[48].Cursor), after(s.All[52].Cursor), {Time: math.MaxInt64, Backward: true, Limit: 1000}} {
		if got, status := s.query(t, q); status != wire.PageForked {
			t.Errorf("%+v gave %d postings and the status %d", q, len(got), status)
		}
	}
	if got, status := s.query(t, after(s.All[58].Cursor)); status != wire.PageOK || got[0].Number != 60 {
		t.Errorf("the cursor before the first posting behind the gap has the status %d", status)
	}
}

func TestAQueryByNumberIgnoresTheTime(t *testing.T) {
	s := newSite(1, 1, 100)
	oldest := s.kept()[0].Number
	for number, want := range map[uint64]int{oldest - 1: 5, s.Times.Postings - 2: 2, s.Times.Postings: 0, math.MaxUint64: 0} {
		got, status := s.query(t, wire.PostingQuery{Time: 7, Number: number, ByNumber: true, Limit: 5})
		if status != wire.PageOK || len(got) != want || want > 0 && got[0].Number != number+1 {
			t.Errorf("after the number %d come %v, with the status %d", number, got, status)
		}
	}
	if _, status := s.query(t, wire.PostingQuery{Number: oldest - 2, ByNumber: true, Limit: 5}); status != wire.PageTrimmed {
		t.Errorf("a number whose successor has lapsed has the status %d", status)
	}
}

func TestNoPostingOfADisputedPartitionIsServed(t *testing.T) {
	s := newSite(1, 1, 10)
	s.disputed = only(cluster.PartitionOfPosting(1))
	statement := wire.PostingQuery{Time: math.MaxInt64, Backward: true, Limit: 5, Account: postinggen.AccountKey(postinggen.Account(0))}
	for _, q := range []wire.PostingQuery{{Limit: 5}, after(s.All[3].Cursor), statement} {
		if got, status := s.query(t, q); status != wire.PageDisputed || len(got) > 0 {
			t.Errorf("%+v gave %d postings and the status %d", q, len(got), status)
		}
	}
}

func TestTheOriginalClusterRefusesTheCursorsOfARestoredOne(t *testing.T) {
	s := newSite(1, 1, 10)
	meanwhile := s.Times.PostingTime + 1
	s.Times.PostingTime = meanwhile + 1
	s.grow(1)
	for number := range s.Times.Postings + 5 {
		if got, status := s.query(t, after(posting.Cursor{Time: meanwhile, Number: number + 1})); status != wire.PageForked {
			t.Fatalf("posting %d of the restored cluster has the status %d, and %d postings after it", number+1, status, len(got))
		}
	}
}

func TestAReaderThatGoesOnFromOnePastItsCursorIsToldOfEachLapsedPosting(t *testing.T) {
	s := newSite(1, 1, 70)
	for s.Pass(time.Hour); len(s.All) < 2000; s.Pass(time.Hour) {
		s.grow(1)
		lapsed := len(s.All) - len(s.kept())
		for i, p := range s.All[lapsed-3 : lapsed] {
			q, want := after(posting.Cursor{Time: p.Time, Number: p.Number + 1}), []wire.PageStatus{wire.PageTrimmed, wire.PageTrimmed, wire.PageOK}[i]
			q.Inclusive = true
			if _, status := s.query(t, q); status != want {
				t.Fatalf("one past %v has the status %d, want %d. The last posting that has lapsed is %v", p.Cursor, status, want, s.All[lapsed-1].Cursor)
			}
		}
	}
}

func TestPostingsThatBeginAfterABaseAreWholeAndNoLowerNumberIsTheirs(t *testing.T) {
	const base = 3*stored.StripePostings - 20
	s := newSite(1, base+1, 0)
	s.Times.PostingBase, s.Times.PostingTime = base, 0
	for _, entries := range []int{0, 10} {
		s.grow(entries)
		s.disputed = only(cluster.PartitionOfPosting(1)) // which has none of them
		for _, q := range []wire.PostingQuery{{}, {Time: 1}, {Number: base}, {Time: math.MaxInt64, Number: math.MaxUint64, Backward: true}} {
			if q.Limit = 1000; q.Number != base {
				q.Inclusive = true
			}
			if got, status := s.query(t, q); status != wire.PageOK || len(got) != len(s.All) {
				t.Errorf("%+v has the status %d, and %d of %d postings", q, status, len(got), len(s.All))
			}
		}
	}
	for _, number := range []uint64{base - 5, base, 2 * base} {
		if _, status := s.query(t, after(posting.Cursor{Time: s.All[0].Time, Number: number})); status != wire.PageForked {
			t.Errorf("a cursor with the number %d has the status %d", number, status)
		}
	}
}
