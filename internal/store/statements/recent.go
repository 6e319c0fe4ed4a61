package statements

import (
	"holdout/internal/engine"
	"holdout/internal/posting/stored"
)

// MayFollow goes by the number of the entry's posting, and is exact.
func (kind) MayFollow(key, value []byte, at engine.Times) bool {
	e, ok := stored.ParseEntry(key, value)
	return !ok || e.Number > at.Postings
}

// recency picks from a run the entries whose numbers are above some. A merge may have joined the few that a
// peer has missed with hundreds of millions of older ones, and a third of those may be one merchant's.
type recency struct {
	after  uint64
	fences []fence // of the run
}

// keep moves the wanted entries of a page to its front, and counts them. It always keeps the last, by which the caller paces a walk.
func (r *recency) keep(entries []stored.Entry) (kept int) {
	for i := range entries {
		if entries[i].Number > r.after || i == len(entries)-1 {
			entries[kept] = entries[i]
			kept++
		}
	}
	return kept
}

// nextPage gives the first page, from one on that is not the run's first, that may have a wanted entry. An account's entries
// begin with its newest. So if a page begins with one that is too old, the next wanted one is in the page where that account ends, or later.
func (r *recency) nextPage(page int64) int64 {
	if page >= int64(len(r.fences)) {
		return page
	}
	first := r.fences[page-1]
	if first.number > r.after || first.account != r.fences[page].account {
		return page
	}
	return pageOf(r.fences, stored.Entry{Account: first.account})
}
