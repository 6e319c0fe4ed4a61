package feed

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"holdout/internal/lab/postinggen"
	"holdout/internal/lab/simtest"
	"holdout/internal/posting"
	"holdout/internal/wire"
)

// Some follow a read of the feed that ended at their cursor, and must not be served from its cache.
func TestAListHasExactlyThePostingsBetweenItsMoments(t *testing.T) { simtest.Run(t, testEveryList) }

func testEveryList(t *testing.T) {
	const postings = 400
	r, random := newRig(t), rand.New(rand.NewPCG(1, 2))
	r.history.References = 3
	r.post(postings)
	c := r.connect()
	for range 600 {
		r.do(func() { r.pageSize = []int{0, 3}[random.IntN(2)] })
		count, backward := 1+random.IntN(40), random.IntN(2) == 0
		verb, key := "STATEMENT", postinggen.AccountKey(postinggen.Account(random.IntN(3)))
		if random.IntN(2) == 0 {
			verb, key = "FIND", postinggen.RefKey(random.IntN(4))
		}
		options := []string{fmt.Sprint("COUNT ", count), map[bool]string{false: "asc"}[backward]}
		moment := func(option string, otherwise posting.Cursor) posting.Cursor {
			switch at := r.cursor(1 + random.IntN(postings)); random.IntN(3) {
			case 0:
				c.read("XRANGE postings %v %[1]v", at)
				options = append(options, fmt.Sprint(option, " ", at))
				return at
			case 1:
				options = append(options, fmt.Sprint(option, " ", at.Time))
				return posting.Cursor{Time: at.Time}
			}
			if option == "AFTER" && random.IntN(4) == 0 {
				options = append(options, "AFTER 0")
			}
			return otherwise
		}
		after, before := moment("AFTER", posting.Cursor{}), moment("BEFORE", lastPossible)
		var want []posting.Cursor
		for _, p := range r.history.All {
			if p.ListedUnder(key) && p.Compare(after) > 0 && p.Compare(before) < 0 {
				want = append(want, p.Cursor)
			}
		}
		if backward {
			slices.Reverse(want)
		}
		random.Shuffle(len(options), func(i, j int) { options[i], options[j] = options[j], options[i] })
		if got := c.read("%s %s %s", verb, key[1:], strings.Join(options, " ")); !slices.Equal(got, want[:min(count, len(want))]) {
			t.Fatalf("%s %s %v gives\n%v, and not the first of\n%v", verb, key[1:], options, got, want)
		}
	}
	if len(r.errors) > 0 {
		t.Errorf("pages were refused: %v", r.errors)
	}
}

// Newest first, the postings so far would pass for all that there are since the moment.
func TestAListThatLosesItsOldestPostingsMidwayIsTrimmed(t *testing.T) {
	simtest.Run(t, testTrimmedMidway)
}

func testTrimmedMidway(t *testing.T) {
	r := newRig(t)
	r.post(100)
	r.do(func() { r.pageSize, r.tamper = 3, func(wire.PostingQuery, *wire.Fetched) { r.trimmed = 50 } })
	if got := words(r.connect().run("STATEMENT %s AFTER %v", postinggen.Account(0), r.cursor(1))); !strings.HasPrefix(got, "-TRIMMED") {
		t.Errorf("the reply is %.80s", got)
	}
}
