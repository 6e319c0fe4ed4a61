package logpos

import (
	"math/rand/v2"
	"testing"
)

// randomLog lists every entry of a log. It shares its first entries with the given one, and each later term has a new mark.
func randomLog(random *rand.Rand, shared []Position) []Position {
	log := append([]Position{}, shared...)
	last := log[len(log)-1]
	for i := range 1 + random.IntN(8) {
		if last.Index++; i == 0 || random.IntN(3) == 0 {
			last.Term, last.Mark = last.Term+1+Term(random.IntN(2)), Mark(random.Uint64()|1)
		}
		log = append(log, last)
	}
	return log
}

func lineageOf(log []Position) (l Lineage) {
	for _, p := range log {
		if k := len(l) - 1; k >= 0 && l[k].Term == p.Term {
			l[k].Last = p.Index
		} else {
			l = append(l, LineageAt(p)...)
		}
	}
	return l
}

// The naive twin of Compare looks the entry up in the whole log.
func TestCompareAgreesWithLookingTheEntryUp(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	seen := map[Relation]bool{}
	for range 5000 {
		mine := randomLog(random, []Position{{Term: 1, Index: 1}})
		theirs := randomLog(random, mine[:1+random.IntN(len(mine))])
		end, terms := mine[len(mine)-1], lineageOf(mine)
		for _, p := range theirs {
			want := Ahead
			if p.Index <= end.Index {
				if want = Diverged; mine[p.Index-1] == p {
					want = Contained
				}
			}
			if got := (History{end, terms}).Compare(p); got != want {
				t.Fatalf("%v is %v in %v, want %v", p, got, terms, want)
			}
			// With less to go by, it may not know, but it must not be wrong about whether the log has the entry.
			for _, h := range []History{{End: end}, {end, terms[random.IntN(len(terms)):]}} {
				got := h.Compare(p)
				if seen[got] = true; got != Unknown && (got == Contained) != (want == Contained) && p.Mark != 0 {
					t.Fatalf("%v is %v in %+v, but %v in the whole log %v", p, got, h, want, terms)
				}
			}
		}
	}
	if len(seen) != 4 {
		t.Errorf("only %v came up", seen)
	}
}
