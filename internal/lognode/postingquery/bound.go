package postingquery

import (
	"slices"

	"holdout/internal/cluster"
	"holdout/internal/posting"
	"holdout/internal/posting/stored"
	"holdout/internal/wire"
)

// partitionsOf gives the partitions that have had any of the postings from one number up to another.
func partitionsOf(first, last uint64) (set cluster.PartitionSet) {
	for stripe := range min((last-stored.StripeStart(first))/stored.StripePostings+1, cluster.Partitions) {
		set.Add(cluster.PartitionOfPosting(first + stripe*stored.StripePostings))
	}
	return set
}

// firstNumber is that of the cluster's first posting, whether or not that has been made, or is still kept.
func (s *search) firstNumber() uint64 { return s.times().PostingBase + 1 }

// wasMade reports whether this history has had a posting with a number.
func (s *search) wasMade(number uint64) bool {
	return s.firstNumber() <= number && number <= s.times().Postings
}

// load finds out about some postings, in one step. It leaves out what is known already, and so may take no step.
func (s *search) load(numbers ...uint64) error {
	numbers = slices.DeleteFunc(numbers, func(number uint64) bool {
		_, known := s.probed[number]
		return known || number == 0 || number > highestNumber || s.at != nil && !s.wasMade(number)
	})
	if len(numbers) == 0 && s.at != nil {
		return nil
	}
	if s.probed == nil {
		s.probed = map[uint64]*probe{}
	}
	for _, number := range numbers {
		s.probed[number] = nil
	}
	return s.pick(numbers, func(span wire.PostingSpan) error {
		h, _ := posting.ReadHeader(span.Block) // decode reports an error
		previous := h.PreviousTime
		return decode(span, func(p *posting.Posting) {
			s.probed[p.Cursor.Number], previous = &probe{p.Cursor.Time, previous}, p.Cursor.Time
		})
	})
}

// timeOf gives the time of a posting, if that posting or the next one has been loaded and is kept, or if it is the last.
func (s *search) timeOf(number uint64) (time uint64, known bool) {
	switch {
	case number < s.firstNumber():
		return 0, false
	case number == s.times().Postings:
		return s.times().PostingTime, true
	case s.probed[number] != nil:
		return s.probed[number].time, true
	case s.probed[number+1] != nil:
		return s.probed[number+1].previous, true
	}
	return 0, false
}

// isCursor reports whether a loaded posting has the bound's time.
func (s *search) isCursor(number uint64) bool {
	time, known := s.timeOf(number)
	return known && time == s.bound.Time
}

// loadAroundBound takes the one step that tells whether the bound is a posting's cursor, as it nearly always is.
func (s *search) loadAroundBound() error {
	if n := s.bound.Number; n > 0 && n <= highestNumber {
		return s.load(n-1, n, n+1)
	}
	return s.load()
}

// divide gives the number at which the bound divides the postings: every kept one
// below it is before the bound, and every other one is after it. If the bound is itself
// a posting's cursor, boundIsAfter tells to which side that posting belongs.
func (s *search) divide(boundIsAfter bool) (uint64, error) {
	switch n := s.bound.Number; {
	case s.isCursor(n) && boundIsAfter:
		return n, nil
	case s.isCursor(n):
		return n + 1, nil
	case s.bound.Time > s.times().PostingTime:
		return s.times().Postings + 1, nil
	case n <= s.times().Postings:
		// The postings of the bound's millisecond have either all higher numbers than it, or all lower ones.
		if first, err := s.seek(s.bound.Time); err != nil || n < first {
			return first, err
		}
	}
	return s.seek(s.bound.Time + 1)
}

// givenUp reports whether the bound may be the cursor of a posting that a forced recovery or a restore has lost.
//
// The postings after such a fork use the lost ones' numbers again, with other times. So a bound is suspect if its number
// may be one of those, and yet it is no posting's cursor. The time cannot clear it, since the lost history's clocks may have
// been ahead. Only the habit of adding one to a cursor is recognized, and not among the numbers between two known forks.
func (s *search) givenUp() bool {
	n, t := s.bound.Number, s.times()
	if !s.mayBeOfAnotherHistory() || s.isCursor(n) {
		return false
	}
	if (n < t.FirstFork || n > t.LastFork) && s.isCursor(n-1) && s.query.Inclusive {
		return false
	}
	time, known := s.timeOf(n)
	if known && s.query.Inclusive && s.probed[n] == nil && s.bound.Time < time {
		return false // it may be one past a cursor that is too old to tell, and then its reader has missed posting n
	}
	return known || !s.wasMade(n) // otherwise it is too old to tell, and its successor is not kept
}

// mayBeOfAnotherHistory reports whether the bound has the form of a cursor. It does not matter whether or where
// this history has forked, since it knows nothing of the clusters that were restored from its backups.
func (s *search) mayBeOfAnotherHistory() bool {
	return s.bound.Time != 0 && s.bound.Number != 0 && s.bound.Number <= highestNumber
}

// forward answers XREAD and XRANGE.
func (s *search) forward() (*wire.PostingPage, error) {
	if err := s.loadAroundBound(); err != nil || s.query.Limit == 0 {
		return new(wire.PostingPage), err
	}
	start, refusal, err := s.firstAfterBound(s.bound == posting.Cursor{})
	if refusal != nil || err != nil {
		return refusal, err
	}
	if start > s.times().Postings {
		return new(wire.PostingPage), nil
	}
	return nil, s.forwardRange(start)
}

// firstAfterBound gives the number with which the postings after a loaded bound begin. It refuses a bound
// that was given up and, unless the oldest kept posting is all that is wanted, one whose next posting is missing.
func (s *search) firstAfterBound(oldestServes bool) (start uint64, refusal *wire.PostingPage, err error) {
	if g, inGap := s.gaps().Find(s.bound.Number); inGap && s.bound.Time != 0 {
		return 0, gapPage(g), nil
	}
	if s.givenUp() {
		return 0, &wire.PostingPage{Status: wire.PageForked}, nil
	}
	if start, err = s.divide(s.query.Inclusive); err != nil {
		return 0, nil, err
	}
	if err = s.load(start-1, start); err == nil && !oldestServes && s.gapAt(start) {
		refusal, err = s.explainGap(start, wire.PageTrimmed)
	}
	return start, refusal, err
}

// afterNumber answers a query that is ByNumber.
func (s *search) afterNumber() (*wire.PostingPage, error) {
	start := min(s.bound.Number, highestNumber) + 1
	switch err := s.load(start); {
	case err != nil || s.query.Limit == 0 || start > s.times().Postings:
		return new(wire.PostingPage), err
	case s.probed[start] == nil:
		return s.explainGap(start, wire.PageTrimmed)
	}
	s.query.Backward = false
	return nil, s.forwardRange(start)
}

// gapAt reports whether a posting after the bound would be missed by a page that began with a number.
func (s *search) gapAt(start uint64) bool {
	if start <= s.times().Postings && s.probed[start] == nil {
		return true
	}
	time, known := s.timeOf(start - 1)
	return known && posting.Cursor{Time: time, Number: start - 1}.Compare(s.bound) > 0 || s.lostCursor(start)
}

// lostCursor reports whether the bound's number is that of a posting which is not kept, nor is its successor,
// and may have been used twice. Its time then proves nothing about what came after it.
func (s *search) lostCursor(start uint64) bool {
	n, t := s.bound.Number, s.times()
	return s.mayBeOfAnotherHistory() && n < t.Postings && n+1 < start && s.probed[n+1] == nil
}

// explainGap gives one status if postings are missing before a number for their age. If older ones are
// still kept, then a forced recovery has gone on from stores that stood at different positions, and has lost them.
func (s *search) explainGap(number uint64, ifOld wire.PageStatus) (*wire.PostingPage, error) {
	oldest, err := s.seek(0)
	if oldest >= number {
		return &wire.PostingPage{Status: ifOld}, err
	}
	for g := range s.gaps().All() {
		if g.Has(number) || g.Has(number-1) {
			return gapPage(g), err
		}
	}
	return &wire.PostingPage{Status: wire.PageForked}, err
}

func (s *search) forwardRange(start uint64) error {
	return s.stores.Forward(&wire.PostingStep{
		Kind: wire.StepRange, Partitions: only(cluster.PartitionOfPosting(start)),
		Number: start, Backward: s.query.Backward, Limit: s.limitAtGap(start),
	})
}

// backward answers XREVRANGE.
func (s *search) backward() (*wire.PostingPage, error) {
	if err := s.loadAroundBound(); err != nil || s.query.Limit == 0 {
		return new(wire.PostingPage), err
	}
	end, err := s.divide(!s.query.Inclusive)
	if err == nil {
		err = s.load(end - 1)
	}
	switch {
	case err != nil:
		return nil, err
	case end == s.firstNumber():
		return new(wire.PostingPage), nil
	case s.probed[end-1] == nil:
		return s.explainGap(end-1, wire.PageOK)
	}
	return nil, s.forwardRange(end - 1)
}
