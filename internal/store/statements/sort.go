package statements

import (
	"slices"

	"holdout/internal/posting/stored"
)

const (
	radixBits = 11
	// minRadixEntries is how many it takes for the counting to pay.
	minRadixEntries = 256
)

// sortEntries puts entries in the order of compare. It uses spare as scratch, and returns that for the next call.
//
// Hashes are even, so two counting passes over their top bits leave little but each account's own entries to be
// compared. The passes are stable, so those stay in the log's order, which slices.SortFunc only has to reverse.
func sortEntries(entries, spare []stored.Entry) []stored.Entry {
	if len(entries) < minRadixEntries {
		slices.SortFunc(entries, compare)
		return spare
	}
	spare = slices.Grow(spare[:0], len(entries))[:len(entries)]
	const shift = 64 - 2*radixBits
	distribute(spare, entries, shift)
	distribute(entries, spare, shift+radixBits)
	for len(entries) > 0 {
		n := 1
		for n < len(entries) && entries[n].Account>>shift == entries[0].Account>>shift {
			n++
		}
		if n > 1 {
			slices.SortFunc(entries[:n], compare)
		}
		entries = entries[n:]
	}
	return spare
}

// distribute copies entries in the order of one digit of their accounts.
func distribute(to, from []stored.Entry, shift int) {
	const mask = 1<<radixBits - 1
	var places [1 << radixBits]int
	for _, e := range from {
		places[e.Account>>shift&mask]++
	}
	place := 0
	for digit, count := range &places {
		places[digit], place = place, place+count
	}
	for _, e := range from {
		place := &places[e.Account>>shift&mask]
		to[*place] = e
		*place++
	}
}
