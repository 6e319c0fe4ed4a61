package reconcile

import (
	"errors"
	"fmt"
	"testing"

	"holdout/internal/lab/known"
)

func TestAnAmountThatLooksLikeATitleOrAReferenceIsSeen(t *testing.T) {
	var seen error
	for _, text := range []string{
		"z,Rupees 700\nid,amount\na,200\n",
		"id,balance,amount,note\na,euro1,200,7.50\n",
		"id,amount,note\na,200,２３４円\n",
	} {
		if readAll(text, AmountStyle{Decimals: 2}) == "a=20000" {
			seen = errors.Join(seen, fmt.Errorf("%q passes as one payment of 200", text))
		}
	}
	known.Bug(t, "reconcile-misses-a-unit-in-front", "passes as one payment", seen)
}
