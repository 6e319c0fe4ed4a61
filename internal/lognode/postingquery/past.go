package postingquery

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"holdout/internal/cluster"
	"holdout/internal/engine/money"
	"holdout/internal/engine/schema"
	"holdout/internal/posting"
	"holdout/internal/wire"
)

// An account's balances at a moment follow from any one of three things: its last posting before the moment, its next
// posting with the amount taken back, or its record if it has had no posting since. Each takes a fixed number of steps.
//
// Invariant: none of them counts across a gap that may have changed the account. A gap has only expiries, so it
// cannot have changed an account that held nothing before it. The record's last posting does not tell whether
// one has, since a recovery may correct the held money without a posting.

// A place is where a moment lies among the postings. Those below first are before it, and those from end on are after it.
// The two differ only for a time within a gap.
type place struct{ first, end uint64 }

// pastAccount answers ACCOUNT with AT. With PageOK it also gives the account's record, with the balances of the moment.
// It leaves to the gateway whether the moment has passed.
func (s *search) pastAccount() (*wire.PostingPage, []byte, error) {
	at, refusal, err := s.placeMoment()
	if refusal != nil || err != nil {
		return refusal, nil, err
	}
	record, _, err := s.askIndex(0, true)
	if record == nil || err != nil {
		return &wire.PostingPage{Status: wire.PageNoAccount}, nil, err
	}
	account, lastPosting := schema.AccountOf(s.query.Account, record)
	if account.Terms.Predates && at.end == s.firstNumber() {
		return &wire.PostingPage{Status: wire.PageTrimmed}, nil, nil
	}
	account.Balances, refusal, err = s.balancesAt(at, account.Balances, lastPosting)
	if refusal != nil || err != nil {
		return refusal, nil, err
	}
	return new(wire.PostingPage), schema.AccountRecord(account.Balances, account.Terms, lastPosting), nil
}

// balancesAt needs the account's present balances, and the number of its last posting.
func (s *search) balancesAt(at place, present posting.Balances, lastPosting uint64) (b posting.Balances, refusal *wire.PostingPage, err error) {
	future := s.times().Postings + 1
	if _, hidden := s.gapBetween(at.first-1, future); lastPosting < at.first && !hidden {
		return present, nil, nil
	}
	name := s.query.Account[1:]
	earlier, _, err := s.nearestPosting(at.first, true)
	if err != nil {
		return b, nil, err
	}
	if earlier != nil {
		b = sideOf(earlier, name).Balances
		if _, hidden := s.gapBetween(earlier.Cursor.Number, at.end); !hidden || b.Held == 0 {
			return b, nil, nil
		}
	}
	later, lost, err := s.nearestPosting(at.end, false)
	if err != nil {
		return b, nil, err
	}
	until := future
	if later != nil {
		until = later.Cursor.Number
	}
	switch g, hidden := s.gapBetween(at.first-1, until); {
	case later != nil && later.Kind == posting.Open:
		return b, &wire.PostingPage{Status: wire.PageNoAccount}, nil
	case hidden:
		return b, gapPage(g), nil
	case lost:
		return b, &wire.PostingPage{Status: wire.PageForked}, nil
	case later == nil:
		return b, nil, fmt.Errorf("the index of statements lacks posting %d", lastPosting)
	}
	money.Undo(later)
	return sideOf(later, name).Balances, nil, nil
}

// sideOf gives an account's side of one of its postings.
func sideOf(p *posting.Posting, name []byte) *posting.Side {
	if p.Kind.ChangesFrom() && bytes.Equal(p.From.Name, name) {
		return &p.From
	}
	return &p.To
}

// placeMoment refuses a moment that is no posting's cursor, or after which a posting is no longer kept.
func (s *search) placeMoment() (at place, refusal *wire.PostingPage, err error) {
	if s.bound.Number != 0 {
		return s.placeCursor()
	}
	if err := s.load(); err != nil {
		return at, nil, err
	}
	gaps := slices.Collect(s.gaps().All())
	for _, g := range gaps {
		if g.First.Time < s.bound.Time && s.bound.Time <= g.Last.Time {
			return s.placeWithin(g)
		}
	}
	first, err := s.seek(s.bound.Time)
	for _, g := range slices.Backward(gaps) { // the stores may lack several gaps in a row
		if s.bound.Time <= g.First.Time && g.Has(first-1) {
			first = g.First.Number
		}
	}
	if err == nil {
		err = s.load(first-1, first)
	}
	// The stores have found the first posting among those that are kept. The one before it must be before the moment too.
	time, known := s.timeOf(first - 1)
	if g, inGap := s.gaps().Find(first - 1); inGap {
		time, known = g.Last.Time, true
	}
	if err == nil && first > s.firstNumber() && (!known || time >= s.bound.Time) {
		refusal, err = s.explainGap(first, wire.PageTrimmed)
	}
	return place{first, first}, refusal, err
}

func (s *search) placeCursor() (at place, refusal *wire.PostingPage, err error) {
	if err := s.loadAroundBound(); err != nil {
		return at, nil, err
	}
	number := s.bound.Number
	_, known := s.timeOf(number)
	switch g, inGap := s.gaps().Find(number); {
	case inGap:
		refusal = gapPage(g)
	case !s.wasMade(number) || known && !s.isCursor(number):
		refusal = &wire.PostingPage{Status: wire.PageForked}
	case !known:
		refusal, err = s.explainGap(number+1, wire.PageTrimmed)
	}
	return place{number + 1, number + 1}, refusal, err
}

func (s *search) placeWithin(gap posting.Gap) (at place, refusal *wire.PostingPage, err error) {
	next := gap.Last.Number + 1
	for g := range s.gaps().All() {
		if g.Has(next) {
			next = g.Last.Number + 1
		}
	}
	err = s.load(next)
	if err == nil && next <= s.times().Postings && s.probed[next] == nil {
		refusal, err = s.explainGap(next, wire.PageTrimmed)
	}
	return place{gap.First.Number, gap.Last.Number + 1}, refusal, err
}

// nearestPosting gives the account's last posting below a number or, going forward, its first from that number on.
// It passes over gaps. It gives nil if there is none, or if that posting is not kept, which it reports as lost.
func (s *search) nearestPosting(from uint64, backward bool) (found *posting.Posting, lost bool, err error) {
	for {
		_, number, err := s.askIndex(from, backward)
		if number == 0 || err != nil {
			return nil, false, err
		}
		passed, inGap := s.gaps().Find(number)
		if !inGap {
			err := s.pick([]uint64{number}, func(span wire.PostingSpan) error {
				return decode(span, func(p *posting.Posting) { found = new(*p) })
			})
			if found == nil || err != nil {
				return nil, true, err
			}
			if found.Concerns(s.query.Account[1:]) { // and not another account with its hash
				return found, false, nil
			}
			passed, found = posting.Gap{First: found.Cursor, Last: found.Cursor}, nil
		}
		if from = passed.Last.Number + 1; backward {
			from = passed.First.Number
		}
	}
}

// askIndex takes a wire.StepNearest. The record is nil if the account does not exist, and the number is zero if there is none.
func (s *search) askIndex(from uint64, backward bool) (record []byte, number uint64, err error) {
	key := s.query.Account
	answers, err := s.ask(&wire.PostingStep{
		Kind: wire.StepNearest, Partitions: only(cluster.PartitionOf(s.secret, key)), Account: key, Number: from, Backward: backward, Limit: 1,
	})
	if err != nil {
		return nil, 0, err
	}
	answer := answers[0]
	for _, found := range answer.Postings.Numbers {
		number = found
	}
	if len(answer.Values) != 1 || !schema.Sound(key, answer.Values[0]) || number != 0 && number < from != backward {
		return nil, 0, errors.New("a store has sent a malformed answer about an account")
	}
	return answer.Values[0], number, nil
}
