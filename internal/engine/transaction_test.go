package engine

import (
	"fmt"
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
