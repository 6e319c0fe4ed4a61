package engine

import (
	"fmt"
	"strings"
	"testing"

	"holdout/internal/engine/schema"
	"holdout/internal/format"
	"holdout/internal/keyhash"
)

// sweepOf moves what a has left after its first leg to and fro, in so many legs with ALL.
func sweepOf(alls int) (line, amounts string) {
	return "POST sweep LEGS a b 1" + strings.Repeat(" a c ALL c a ALL", alls/2) + strings.Repeat(" a c ALL", alls%2), strings.TrimSpace(strings.Repeat("99 ", alls))
}

func TestEveryReceiptOfASweepTellsWhatEachALLMoved(t *testing.T) {
	for _, alls := range []int{schema.MostLaterAlls, schema.MostLaterAlls + 1, 200, MaxWeight - 1} {
		line, amounts := sweepOf(alls)
		forms := []Command{mustParse(t, line), Transaction([]Command{mustParse(t, line)}, nil)}
		if script, err := Script([]byte(line), words("sweep a b c"), nil, false); err == nil && alls <= 200 {
			forms = append(forms, script)
		}
		for _, c := range forms {
			w := newCardBank(t)
			expectReceipt := func(reply Reply, replayed int) {
				t.Helper()
				if got := show(reply); !strings.Contains(got, fmt.Sprintf(`"replayed" "%d" "all" %q}`, replayed, amounts)) {
					t.Fatalf("with %d legs of ALL, opcode %d gets %.200s", alls, c.Code(), got)
				}
			}
			expectReceipt(w.execute(c), 0)
			expectReceipt(w.do(c), 1) // in the same entry
			w.expectCode("", "POST back REFUND sweep LEGS b a 1")
			w.expectPairs("LOOKUP sweep", "refunded=1")
			w = w.restored()
			w.wait(testRetention / 2)
			w.sweep()
			expectReceipt(w.do(c), 1)
			w.x.ResumeExpiry()
			w.wait(testRetention)
			if w.sweep(); w.stored["fsweep"].Value != nil {
				t.Errorf("%d amounts outlast their id", alls)
			}
		}
	}
}

// A leader lists the keys of a lone POST on a path of its own, which world does not take.
func TestAPreparedRepeatOfASweepFetchesItsAmounts(t *testing.T) {
	line, _ := sweepOf(schema.MostLaterAlls + 1)
	table := Batch{Stream: 1, Number: 1, Commands: []Command{mustParse(t, line)}}.Prepare(keyhash.Secret{1, 2})
	if !table.wanted.Has([]byte("fsweep")) {
		t.Errorf("it fetches only %q", table.Keys())
	}
	newBank(t, format.Fourth).expectCode("", "OPEN c 0", line, line) // that format keeps no amounts, and reads none
}
