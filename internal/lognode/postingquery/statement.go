package postingquery

import (
	"cmp"
	"math"
	"slices"

	"holdout/internal/cluster"
	"holdout/internal/posting"
	"holdout/internal/wire"
)

// STATEMENT and FIND are one search, for the postings that the index lists under the key of an account or of a reference.
//
// Invariant: a query that has a lower bound skips nothing silently. It is refused, or its page ends, where a posting may be missing.

// postingsPerRound bounds one round of a statement, and so the time for which it occupies a store's worker.
const postingsPerRound = 1000

// A window is the numbers from low up to, but without, high.
type window struct{ low, high uint64 }

// listedSpan is consecutive postings of the list.
type listedSpan struct {
	wire.PostingSpan
	leavesHeld bool // the account has money held after the last of them
	lost       bool // it is one posting that should be kept, and has no Block
}

// statement asks the key's store for numbers, and then the stripes' stores for those postings.
// It needs more than one such round only for a long page, or if the index has offered postings that have lapsed or are another key's.
func (s *search) statement() (*wire.PostingPage, error) {
	unread, refusal, err := s.windowOfStatement()
	if refusal != nil || err != nil {
		return refusal, err
	}
	page, left, size, backward := new(wire.PostingPage), s.query.Limit, 0, s.query.Backward
	rest := unread        // what lies beyond the page so far
	var below *listedSpan // going forward, the end of that page
	for sought := s.query.Since != nil; ; {
		limit := min(left, postingsPerRound)
		numbers, status, err := s.listed(unread, limit)
		if status != wire.PageOK || err != nil {
			return &wire.PostingPage{Status: status}, err
		}
		spans, kept, err := s.postingsListed(numbers)
		if err != nil {
			return nil, err
		}
		for i := range spans {
			span := &spans[i]
			if page.More = size >= wire.MaxPageBytes; page.More {
				return page, nil
			}
			passed, earlier := window{rest.low, span.First}, below
			if backward {
				passed, earlier, rest.high = window{span.Last + 1, rest.high}, span, span.First
			} else {
				rest.low, below = span.Last+1, span
			}
			if span.lost {
				return endWith(page, &wire.PostingPage{Status: wire.PageForked}), nil
			}
			if gap, err := s.gapThatHides(passed, earlier); gap != nil || err != nil {
				return endWith(page, gap), err
			}
			page.Spans, left, size = append(page.Spans, span.PostingSpan), left-int(span.Last-span.First+1), size+len(span.Block)
		}
		if left <= 0 {
			return page, nil
		}
		if len(numbers) < limit {
			break
		}
		if backward {
			unread.high = numbers[0]
		} else {
			unread.low = numbers[len(numbers)-1] + 1
		}
		// The index lets go of a posting up to an hour after its block has lapsed.
		if kept < len(numbers) && !sought {
			oldest, err := s.seek(0)
			if unread.low, sought = max(unread.low, oldest), true; err != nil {
				return nil, err
			}
		}
		if unread.low >= unread.high {
			break
		}
	}
	gap, err := s.gapThatHides(rest, below)
	return endWith(page, gap), err
}

// endWith gives the postings so far if there are any, and the next query then meets the refusal. That may be nil.
func endWith(page, refusal *wire.PostingPage) *wire.PostingPage {
	if refusal != nil && len(page.Spans) == 0 {
		return refusal
	}
	page.More = refusal != nil
	return page
}

// windowOfStatement places the two bounds. The newest page, which is the usual one, takes no step for that.
func (s *search) windowOfStatement() (w window, refusal *wire.PostingPage, err error) {
	w = window{1, math.MaxUint64}
	if s.query.Since != nil {
		lower := *s
		lower.bound, lower.query.Inclusive = *s.query.Since, false
		if err = lower.loadAroundBound(); err == nil {
			w.low, refusal, err = lower.firstAfterBound(false)
		}
		s.at, s.probed = lower.at, lower.probed
	}
	if refusal != nil && err == nil { // NOACCOUNT comes first
		var status wire.PageStatus
		if _, status, err = s.listed(window{}, 1); status != wire.PageOK {
			refusal = &wire.PostingPage{Status: status}
		}
	}
	if refusal != nil || err != nil || s.bound.Time == math.MaxInt64 {
		return w, refusal, err
	}
	if err = s.loadAroundBound(); err == nil {
		w.high, err = s.divide(!s.query.Inclusive)
	}
	return w, nil, err
}

// listed gives, rising, the first numbers that the index has in a window, from the end at which the query begins.
func (s *search) listed(w window, limit int) ([]uint64, wire.PageStatus, error) {
	key := s.query.Account
	step := &wire.PostingStep{Kind: wire.StepIndex, Partitions: only(cluster.PartitionOf(s.secret, key)), Account: key, Number: w.high, Limit: limit}
	if !s.query.Backward {
		step.Kind, step.Number = wire.StepNearest, w.low
	}
	answers, err := s.ask(step)
	if err != nil {
		return nil, wire.PageOK, err
	}
	numbers := slices.DeleteFunc(answers[0].Postings.Numbers, func(n uint64) bool { return n < w.low || n >= w.high })
	if s.query.Backward {
		slices.Reverse(numbers)
	}
	return numbers, answers[0].Postings.Status, nil
}

// postingsListed gives, in the order of the query, those of some postings that are kept and belong to the list. It also counts all that are kept.
func (s *search) postingsListed(numbers []uint64) (spans []listedSpan, kept int, err error) {
	if len(numbers) == 0 {
		return nil, 0, nil
	}
	key, found := s.query.Account, make([]bool, len(numbers))
	err = s.pick(numbers, func(span wire.PostingSpan) error {
		return decode(span, func(p *posting.Posting) {
			number, held := p.Cursor.Number, sideOf(p, key[1:]).Held
			if i, asked := slices.BinarySearch(numbers, number); asked {
				found[i], kept = true, kept+1
			}
			switch {
			case !p.ListedUnder(key):
			case number > span.First && len(spans) > 0 && spans[len(spans)-1].Last == number-1:
				spans[len(spans)-1].Last, spans[len(spans)-1].leavesHeld = number, held != 0
			default:
				spans = append(spans, listedSpan{PostingSpan: wire.PostingSpan{Block: span.Block, First: number, Last: number}, leavesHeld: held != 0})
			}
		})
	})
	for i, number := range numbers {
		if !found[i] && s.query.Since != nil && err == nil { // nothing after that bound has lapsed, so a recovery has lost it
			if _, inGap := s.gaps().Find(number); !inGap {
				spans = append(spans, listedSpan{PostingSpan: wire.PostingSpan{First: number, Last: number}, lost: true})
			}
		}
	}
	slices.SortFunc(spans, func(a, b listedSpan) int { return cmp.Compare(a.First, b.First) })
	if s.query.Backward {
		slices.Reverse(spans)
	}
	return spans, kept, err
}

// gapThatHides gives the refusal for a gap that may have had a posting of the list, within a window that has none otherwise.
// earlier is the list's last span before the window, if that is at hand.
//
// A gap has only expiries, so it concerns only an account that had money held before it. A hold can be older
// than every kept posting, so an account without one is concerned too, unless the window ends with its opening.
// Nothing tells which references the expired holds had. So FIND stops at every gap if it must skip nothing, and otherwise at none.
func (s *search) gapThatHides(w window, earlier *listedSpan) (*wire.PostingPage, error) {
	g, crosses := s.gapBetween(w.low-1, w.high)
	var err error
	switch {
	case !crosses:
	case posting.IsRefKey(s.query.Account):
		crosses = s.query.Since != nil
	case earlier != nil:
		crosses = earlier.leavesHeld
	case s.query.Since != nil:
		var before *posting.Posting
		if before, _, err = s.nearestPosting(w.low, true); before != nil {
			crosses = sideOf(before, s.query.Account[1:]).Held != 0
		} else if err == nil {
			crosses, err = s.existedBefore(w.high)
		}
	default:
		var oldest uint64
		oldest, err = s.seek(0)
		if g, crosses = s.gapBetween(oldest, w.high); crosses && err == nil {
			crosses, err = s.existedBefore(w.high)
		}
	}
	if !crosses || err != nil {
		return nil, err
	}
	return gapPage(g), nil
}

// existedBefore reports false if the posting with a number is the opening of the statement's account.
func (s *search) existedBefore(number uint64) (bool, error) {
	if number > s.times().Postings {
		return true, nil
	}
	var opens bool
	err := s.pick([]uint64{number}, func(span wire.PostingSpan) error {
		return decode(span, func(p *posting.Posting) { opens = p.Kind == posting.Open && p.Concerns(s.query.Account[1:]) })
	})
	return !opens, err
}
