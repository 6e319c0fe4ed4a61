package engine

import (
	"fmt"
	"strings"
	"testing"

	"holdout/internal/format"
)

// Only the leader can tell that these are forbidden, since that depends on records.
func TestAMULTIInWhichACommandGetsNOPERMHasNoEffect(t *testing.T) {
	app := NewLogin("app", true)
	script, _ := Script([]byte("TRANSFER x mint b 1"), words("x mint b"), nil, false)
	for i, forbidden := range []Command{
		mustParse(t, "TRANSFER x mint b 1"), mustParse(t, "POST x LEGS a b 1 mint b 1"), mustParse(t, "HOLD x mint b 1"), mustParse(t, "HOLD x mint b UPTO 1"),
		mustParse(t, "ADJUST x open BY 1"), mustParse(t, "POST x HOLD ended LATE LEGS mint b 1"), script,
	} {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			w := newBank(t, format.Fifth)
			w.expectCode("", "OPEN mint 0 UNLIMITED", "HOLD open mint b 5", "HOLD ended mint b 5", "RELEASE ended")
			c := Transaction([]Command{mustParse(t, "TRANSFER fee a b 30"), mustParse(t, "TRANSFER dear a b 500"), forbidden, mustParse(t, "SET done yes")}, nil).By(app, format.Fifth)
			w.expectUndone(c, "NOPERM", "command 3 of its MULTI got: NOPERM the role payments")
			if culprit := Culprit(c, new(w.do(c))); string(culprit.Body) != string(forbidden.Body) {
				t.Errorf("the error blames opcode %d", culprit.Code())
			}
			if culprit := Culprit(c, &replyMakesMoney); culprit.Code() != c.Code() {
				t.Errorf("an error that names no command blames opcode %d", culprit.Code())
			}
		})
	}
}

func TestAScriptChangesNothingForTheCommandsBehindIt(t *testing.T) {
	script, _ := Script([]byte("GET k"), words("k"), nil, false)
	w := newBank(t, format.Fifth)
	w.expectCode("", "OPEN firm 0 UNLIMITED", "POST payroll LEGS"+strings.Repeat(" firm b 1", MaxWeight), "HOLD h a b 1")
	parts := []Command{script}
	for i := range 20 { // they read more than scripts may
		parts = append(parts, mustParse(t, fmt.Sprint("POST back", i, " REFUND payroll LEGS b firm 1")))
	}
	c := Transaction(parts, nil).Limited(1 << 10)
	reply := w.do(c)
	for tries := 0; reply.Kind == KindDeferred && tries < 3; tries++ {
		reply = w.do(c.Limited(min(2*reply.Need().Longest, MaxValueBytes)))
	}
	if reply.Kind != KindArray {
		t.Errorf("the refunds get %s", show(reply))
	}
	w.expect("BALANCE b", "[[9980, 0]]")

	w.x.SetHoldsOverdue(true)
	if got := show(w.do(Transaction([]Command{script, mustParse(t, "BALANCE a")}, nil))); got != "[nil, [[99, 1]]]" {
		t.Errorf("a BALANCE, which waits for overdue holds only in a script, gets %s", got)
	}
}
