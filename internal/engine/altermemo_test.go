package engine

import (
	"strings"
	"testing"

	"holdout/internal/format"
	"holdout/internal/posting"
)

func TestTheMemoOfAnALTERStandsInItsPostingAndInLOOKUP(t *testing.T) {
	longest := strings.Repeat("m", posting.MaxMemoBytes)
	// MONTHLY and CEILING have the flags that stand for REF and AT in a POST.
	for _, options := range []string{"STATE FROZEN", "MONTHLY 5", "CEILING 5", "FLOOR NONE DAILY 1 MONTHLY 2 CEILING 3 ZONE +01:00"} {
		w := newBank(t, format.Sixth)
		next := w.last.Postings + 1
		w.expectCode("", "ALTER x a MEMO "+longest+" "+options)
		var memos []string
		w.eachPosting(next, func(p *posting.Posting) { memos = append(memos, string(p.Memo)) })
		if len(memos) != 1 || memos[0] != longest {
			t.Errorf("with %s, the postings have the memos %q", options, memos)
		}
		w.expectPairs("LOOKUP x", "state=posted ref memo="+longest)
		w.expectPairs("ALTER x a "+options+" memo "+longest, "replayed=1")
		w.expectCode("IDCONFLICT", "ALTER x a "+options, "ALTER x a MEMO other "+options)
	}
}

func TestARefusedALTERKeepsItsMemo(t *testing.T) {
	w := newBank(t, format.Sixth)
	w.expectCode("NOTEMPTY", "ALTER x a STATE CLOSED MEMO fraud")
	w.expectPairs("LOOKUP x", "reason=NOTEMPTY memo=fraud")
}

func TestAMemoAloneIsNoALTERAndAMemoWaitsForFormat10(t *testing.T) {
	w := newBank(t, format.Sixth)
	w.expectBadInput("needs FLOOR", "ALTER x a MEMO why")
	w.expectBadInput("memo", "ALTER x a FLOOR 1 MEMO "+strings.Repeat("m", posting.MaxMemoBytes+1))
	w.expectBadInput("MEMO", "ALTER x a FLOOR 1 MEMO", "ALTER x a MEMO a FLOOR 1 MEMO b")
	expectToWaitFor(t, format.Sixth, "MEMO", "ALTER x a FLOOR 1 MEMO why")
}
