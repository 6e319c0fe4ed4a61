package engine

import (
	"strings"
	"testing"

	"holdout/internal/format"
)

// A script gets LOOKUP's pairs as a list, and may well read them by their places.
func TestLookupKeepsItsOlderFieldsInTheirPlaces(t *testing.T) {
	before, after := newBank(t, format.Oldest), newBank(t, format.Oldest)
	for _, command := range []string{
		"TRANSFER paid a b 1", "TRANSFER poor a b 1000", "TRANSFER stranger a nobody 1", "HOLD large a b 1000",
		"HOLD taken a b 5", "CAPTURE taken 3", "HOLD dropped a b 5", "RELEASE dropped", "RELEASE early",
	} {
		before.do(mustParse(t, command))
		after.do(mustParse(t, command))
		lookUp := func(w *world) string {
			return strings.TrimRight(show(w.do(mustParse(t, "LOOKUP "+strings.Fields(command)[1]))), "]}")
		}
		old, now := lookUp(before.beforeTheLedger()), lookUp(after)
		old, lastPairIsNew := strings.CutSuffix(old, ` "captured" "0"`)
		if !strings.HasPrefix(now, old) || lastPairIsNew != strings.HasSuffix(now, ` "captured" "0"`) {
			t.Errorf("after %s, LOOKUP gave %s, and now gives %s", command, old, now)
		}
	}
}
