package oracle

import "testing"

func TestAReceiptIsComparedByItsBalance(t *testing.T) {
	receipt := []any{"cursor", "5-7", "time", "5", "balance", "981", "amount", "19", "replayed", "1"}
	for _, answer := range []any{receipt, int64(981)} {
		if got := shown(balanceIn(answer)); got != "981" {
			t.Errorf("%v counts as %s", answer, got)
		}
	}
}
