package engine

import (
	"testing"
	"time"

	"holdout/internal/format"
)

func TestAnEmptyIDIsRefusedUnlessItIsRemembered(t *testing.T) {
	w, refusal := newBank(t, format.Oldest), show(replyEmptyID)
	expectRefusals := func(balances string) {
		t.Helper()
		for _, line := range []string{`TRANSFER "" a b 1`, `HOLD "" a b 1`, `CAPTURE ""`, `RELEASE ""`, `LOOKUP ""`} {
			w.expect(line, refusal)
			script, _ := Script([]byte(line), words(`"" a b`), nil, false)
			inMulti := w.do(Transaction([]Command{mustParse(t, line)}, nil)).Items[0]
			if inScript := w.do(script); show(inMulti) != refusal || show(inScript) != refusal {
				t.Fatalf("%s gives %s in a MULTI, and %s in a script", line, show(inMulti), show(inScript))
			}
		}
		w.expect("BALANCE a b", balances)
	}
	expectRefusals("[[100, 0], [0, 0]]")

	w.expect("HOLD h a b 10", "90")
	w.stored["i"] = w.stored["ih"] // as release 1.1.0 could have granted it
	delete(w.stored, "ih")
	w.expect(`CAPTURE ""`, "10")
	w.expect(`CAPTURE ""`, "10")
	w.expect(`TRANSFER "" a b 1`, show(replyIDConflict))
	w.wait(testRetention + time.Second)
	expectRefusals("[[90, 0], [10, 0]]")
}
