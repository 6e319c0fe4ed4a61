package posting

import (
	"iter"
	"strings"
)

// A Gap is a run of postings that were given up when stores were joined at different positions. Each was
// the expiry of a hold, which may have reached that hold's store or not. Their numbers are never used again.
type Gap struct {
	// First has the first one's number, and a time before which none of them was made.
	First Cursor
	// Last is the last one's cursor. Every later posting has a later time.
	Last Cursor
}

// Has reports whether the posting with a number lies in the gap.
func (g Gap) Has(number uint64) bool { return g.First.Number <= number && number <= g.Last.Number }

// Gaps lists a history's gaps, oldest first. Nearly every history has none.
// It is text, such as "5-1..7-9 20-30..20-31", so that a struct which holds it can be compared.
type Gaps string

// With adds a gap that follows the others.
func (all Gaps) With(g Gap) Gaps {
	return Gaps(strings.TrimSpace(string(all) + " " + g.First.String() + ".." + g.Last.String()))
}

// All yields the gaps, oldest first.
func (all Gaps) All() iter.Seq[Gap] {
	return func(yield func(Gap) bool) {
		for text := range strings.FieldsSeq(string(all)) {
			var g Gap
			first, last, _ := strings.Cut(text, "..")
			g.First, _ = ParseCursor([]byte(first), 0)
			g.Last, _ = ParseCursor([]byte(last), 0)
			if !yield(g) {
				return
			}
		}
	}
}

// Find gives the gap in which the posting with a number lies.
func (all Gaps) Find(number uint64) (Gap, bool) {
	for g := range all.All() {
		if g.Has(number) {
			return g, true
		}
	}
	return Gap{}, false
}
