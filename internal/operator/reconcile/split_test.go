package reconcile

import (
	"strings"
	"testing"
)

func TestNoSuffixHidesThatACommaMayHaveSplitAnAmount(t *testing.T) {
	for cells, doubtful := range map[string]bool{
		"1,234円": true, "1,234/-": true, "1,234Kč": true, "1,234.00Dr": true, "1,234 /-": true, "1,234/- only": true, "1,234 د.إ": true,
		"1,x": false, "1,234 High Street": false, "1,234-A7": false,
	} {
		err := Layout{IDColumn: "id", AmountColumn: "amount"}.read(strings.NewReader("id,amount,note\na,"+cells+"\n"), func(payment) error { return nil })
		if (err != nil) != doubtful || err != nil && !strings.Contains(err.Error(), "could be two cells") {
			t.Errorf("%s gives %v", cells, err)
		}
	}
}
