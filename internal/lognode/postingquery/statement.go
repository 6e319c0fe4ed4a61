package postingquery

import (
	"cmp"
	"math"
	"slices"

	"holdout/internal/cluster"
	"holdout/internal/posting"
	"holdout/internal/wire"
)

// postingsPerRound bounds one round of a statement, and so the time for which it occupies a store's worker.
const postingsPerRound = 1000

// statement asks the account's store for numbers, and then the stripes' stores for those postings.
// It needs more than one such round only for a long page, or if the index has offered postings of another account.
func (s *search) statement() (*wire.PostingPage, error) {
	before, err := s.endOfStatement()
	if err != nil {
		return nil, err
	}
	page, left, size, oldest := new(wire.PostingPage), s.query.Limit, 0, uint64(0)
	for newer := before; ; {
		limit := min(left, postingsPerRound)
		answers, err := s.ask(&wire.PostingStep{
			Kind: wire.StepIndex, Partitions: only(cluster.PartitionOf(s.secret, s.query.Account)),
			Account: s.query.Account, Number: before, Limit: limit,
		})
		if err != nil {
			return nil, err
		}
		numbers := answers[0].Postings.Numbers
		if page.Status = answers[0].Postings.Status; len(numbers) == 0 {
			return s.lastPage(page, newer)
		}
		slices.Reverse(numbers)
		spans, kept, err := s.postingsOfAccount(numbers)
		if err != nil {
			return nil, err
		}
		for _, span := range spans {
			if page.More = size >= wire.MaxPageBytes; page.More {
				return page, nil
			}
			// Only an account that had money held before a gap can have had an expiry in it.
			if g, crosses := s.gapBetween(span.Last, newer); crosses && span.leavesHeld {
				return stopAtGap(page, g), nil
			}
			newer = span.First
			page.Spans, left, size = append(page.Spans, span.PostingSpan), left-int(span.Last-span.First+1), size+len(span.Block)
		}
		if left <= 0 {
			return page, nil
		}
		if len(numbers) < limit {
			return s.lastPage(page, newer)
		}
		// The index lets go of a posting up to an hour after its block has lapsed.
		if kept < len(numbers) && oldest == 0 {
			if oldest, err = s.seek(0); err != nil {
				return nil, err
			}
		}
		if before = numbers[0]; before <= oldest {
			return s.lastPage(page, newer)
		}
	}
}

// lastPage ends a statement whose account has no kept posting below a number. A hold can be older than every
// kept posting, so a gap below that number may have its expiry, unless that number's posting opens the account.
func (s *search) lastPage(page *wire.PostingPage, number uint64) (*wire.PostingPage, error) {
	if _, found := s.gapBetween(0, number); !found || page.Status != wire.PageOK {
		return page, nil
	}
	oldest, err := s.seek(0)
	g, crosses := s.gapBetween(oldest, number)
	if err != nil || !crosses {
		return page, err
	}
	if opens, err := s.opensAccount(number); err != nil || opens {
		return page, err
	}
	return stopAtGap(page, g), nil
}

// opensAccount reports whether the posting with a number is the opening of the statement's account.
func (s *search) opensAccount(number uint64) (opens bool, err error) {
	if number > s.times().Postings {
		return false, nil
	}
	err = s.pick([]uint64{number}, func(span wire.PostingSpan) error {
		return decode(span, func(p *posting.Posting) { opens = p.Kind == posting.Open && p.Concerns(s.query.Account[1:]) })
	})
	return opens, err
}

// stopAtGap gives the postings so far, if there are any. The next query then meets the refusal.
func stopAtGap(page *wire.PostingPage, g posting.Gap) *wire.PostingPage {
	if page.More = len(page.Spans) > 0; page.More {
		return page
	}
	return gapPage(g)
}

// endOfStatement gives the number below which the statement's postings lie. The newest page, which is the usual one, takes no step for that.
func (s *search) endOfStatement() (uint64, error) {
	if s.bound.Time == math.MaxInt64 {
		return math.MaxUint64, nil
	}
	if err := s.loadAroundBound(); err != nil {
		return 0, err
	}
	return s.divide(!s.query.Inclusive)
}

// accountSpan is consecutive postings of one account.
type accountSpan struct {
	wire.PostingSpan
	leavesHeld bool // the account has money held after the last of them
}

// postingsOfAccount gives, newest first, those of some postings that are kept and concern the account. It also counts all that are kept.
func (s *search) postingsOfAccount(numbers []uint64) (spans []accountSpan, kept int, err error) {
	name := s.query.Account[1:]
	err = s.pick(numbers, func(span wire.PostingSpan) error {
		return decode(span, func(p *posting.Posting) {
			number, held := p.Cursor.Number, sideOf(p, name).Held
			switch kept++; {
			case !p.Concerns(name):
			case number > span.First && len(spans) > 0 && spans[len(spans)-1].Last == number-1:
				spans[len(spans)-1].Last, spans[len(spans)-1].leavesHeld = number, held != 0
			default:
				spans = append(spans, accountSpan{wire.PostingSpan{Block: span.Block, First: number, Last: number}, held != 0})
			}
		})
	})
	slices.SortFunc(spans, func(a, b accountSpan) int { return cmp.Compare(b.First, a.First) })
	return spans, kept, err
}
