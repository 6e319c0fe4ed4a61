package postingquery

import (
	"holdout/internal/posting"
	"holdout/internal/wire"
)

// The stores may still have some of the postings in a gap, and lack others.
//
// Invariant: no page has one of them, and no page goes on behind a gap that may concern its reader.

func (s *search) gaps() posting.Gaps { return s.at.Gaps }

func gapPage(g posting.Gap) *wire.PostingPage {
	return &wire.PostingPage{Status: wire.PageForked, Numbers: []uint64{g.First.Number}}
}

// seekAmongGaps corrects the number that the stores have found for a time. A gap that begins at or after that time
// comes first, whether or not they have any of it. The oldest kept posting, which the time zero asks for, is never in one.
func (s *search) seekAmongGaps(time, found uint64) uint64 {
	for g := range s.gaps().All() {
		switch {
		case time == 0 && g.Has(found):
			found = g.Last.Number + 1
		case time != 0 && time <= g.First.Time && g.Has(found-1):
			return g.First.Number
		}
	}
	return found
}

// limitAtGap gives the most postings for a page that begins with a number, so that it ends before the next gap.
func (s *search) limitAtGap(start uint64) int {
	limit := uint64(s.query.Limit)
	for g := range s.gaps().All() {
		if s.query.Backward && g.Last.Number < start {
			limit = min(limit, start-g.Last.Number)
		} else if !s.query.Backward && g.First.Number > start {
			limit = min(limit, g.First.Number-start)
		}
	}
	return int(limit)
}

// gapBetween finds the oldest gap that begins between two numbers.
func (s *search) gapBetween(low, high uint64) (posting.Gap, bool) {
	for g := range s.gaps().All() {
		if low < g.First.Number && g.First.Number < high {
			return g, true
		}
	}
	return posting.Gap{}, false
}
