package engine

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"holdout/internal/format"
	"holdout/internal/posting"
)

// expectNewPairs compares the id, and any reference and part, of each posting from a number on.
func (w *world) expectNewPairs(first uint64, want string) {
	w.t.Helper()
	var all []string
	w.eachPosting(first, func(p *posting.Posting) {
		text := string(p.ID)
		for _, f := range new(posting.Fields).Of(p) {
			if before, isNew := map[string]string{"ref": "#", "part": " ", "parts": "/"}[f.Name]; isNew {
				text += before + string(f.Value)
			}
		}
		all = append(all, text)
	})
	if got := strings.Join(all, ", "); got != want {
		w.t.Errorf("\n got %s\nwant %s", got, want)
	}
}

func TestAReferenceIsInheritedUnlessACommandHasItsOwnOrIsRefused(t *testing.T) {
	w := newCardBank(t)
	first := w.last.Postings + 1
	w.expectCode("", "HOLD h a b 50 REF ride", "ADJUST more h BY 5", "POST own HOLD h KEEP REF tip LEGS a b 1", "CAPTURE h 30", "POST late HOLD h LATE LEGS a b 2",
		"POST r1 REFUND h LEGS b a 1", "POST r2 REFUND own LEGS b a 1", "POST r3 REFUND late LEGS b a 1", "POST r4 REFUND h DRAWS REF goodwill LEGS b a 1",
		"HOLD dropped a b 1 REF x", "RELEASE dropped", "HOLD lapsed a b 1 EX 1 REF y")
	w.wait(2 * time.Second)
	w.expectCode("SETTLED", "CAPTURE lapsed")
	w.expectNewPairs(first, "h#ride, more#ride, own#tip, h#ride 1/2, h#ride 2/2, late#ride, r1#ride, r2#tip, r3#ride, r4#goodwill, dropped#x, dropped#x, lapsed#y, lapsed#y")

	w.expectCode("EXCEEDS", "POST bare REFUND h LEGS b a 99", "POST named REFUND h REF mine LEGS b a 99")
	w.expectCode("NOFUNDS", "POST poor HOLD h LATE LEGS a b 999")
	for id, pair := range map[string]string{"h": "ref=ride", "more": "ref=ride", "own": "ref=tip", "r3": "ref=ride", "lapsed": "ref=y", "bare": "ref", "poor": "ref", "named": "ref=mine"} {
		w.expectPairs("LOOKUP "+id, pair)
	}
}

func TestAReferenceIsAnArgument(t *testing.T) {
	w := newCardBank(t, "POST p REF x LEGS a b 1", "POST p ref x LEGS a b 1", "HOLD h a b 1 MEMO m REF x", "HOLD h a b 1 REF x MEMO m")
	w.expectCode("IDCONFLICT", "POST p LEGS a b 1", "POST p REF y LEGS a b 1", "POST p MEMO x LEGS a b 1", "HOLD h a b 1 MEMO x REF m")
	w.expectBadInput("REF", `POST q REF "" LEGS a b 1`, "POST q REF LEGS a b 1 a b 1", "POST q REF x REF x LEGS a b 1", "POST q REF "+strings.Repeat("r", 65)+" LEGS a b 1",
		`HOLD q a b 1 REF ""`, "HOLD q a b 1 REF", "HOLD q a b UPTO 1 REF x REF y", "HOLD q a b 1 REF "+strings.Repeat("r", 65))
	w.expectCode("", "POST q REF LEGS LEGS a b 1")
	w.expectPairs("LOOKUP q", "ref=LEGS memo=")
	expectToWaitForFormat9(t, "REF", "POST x REF r LEGS a b 1")
	expectToWaitForFormat9(t, "REF", "HOLD x a b 1 REF r")
}

func TestAResentPaymentKeepsItsReference(t *testing.T) {
	w := newCardBank(t)
	first := w.last.Postings + 1
	var parts []Command
	for _, line := range []string{"RESEND", "HOLD h a b 500 REF ride", "RELEASE h", "POST p HOLD h LEGS a b 400 a c 1"} {
		parts = append(parts, mustParse(t, line))
	}
	w.do(Transaction(parts, nil))
	w.expectNewPairs(first, "h#ride, h#ride, p#ride 1/2, p#ride 2/2")
}

func TestOnlyPostingsOfFormat9HaveParts(t *testing.T) {
	w := newBank(t, format.Fourth)
	first := w.last.Postings + 1
	for i := range 2 {
		w.expectCode("", fmt.Sprintf("TRANSFER t%d a b 1 b a 1", i), fmt.Sprintf("HOLD h%d a b 5", i), fmt.Sprintf("POST p%d HOLD h%[1]d LEGS a b 3 a b 3", i))
		w.failOverIn(format.Fifth)
	}
	w.expectNewPairs(first, "t0, t0, h0, p0, p0, p0, t1 1/2, t1 2/2, h1, p1 1/3, p1 2/3, p1 3/3")
}
