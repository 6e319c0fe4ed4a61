package engine

import (
	"fmt"
	"testing"

	"holdout/internal/format"
	"holdout/internal/lab/known"
)

func TestAFailoverJustAfterTheRaiseHoldsBackNoUnrelatedFreeze(t *testing.T) {
	w := newBankWithWaitingRent(t, format.Third)
	for i := range 2 * waitlistBytesPerEntry / 1000 {
		w.execute(mustParse(t, fmt.Sprintf("TRANSFER %01000d a b 200", i)))
	}
	w.expectCode("", "OPEN c 0")
	w.x.Activate(format.Fourth)
	w.commit()
	w.failOver()
	var seen error
	if code := w.send("ALTER freeze c STATE FROZEN"); code != "" {
		seen = fmt.Errorf("an unrelated freeze gets %s", code)
	}
	known.Bug(t, "raise-blocks-every-freeze", "gets UNAVAILABLE", seen)
}
