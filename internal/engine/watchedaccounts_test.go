package engine

import (
	"strings"
	"testing"
	"time"

	"holdout/internal/format"
)

func TestExecFailsExactlyIfAWatchedAccountHasChanged(t *testing.T) {
	for between, conflicts := range map[string]bool{
		"TRANSFER t a b 1":                      true,
		"TRANSFER t c a 1":                      true,
		"TRANSFER t a b 1; TRANSFER back b a 1": true,
		"HOLD other a b 1; RELEASE other":       true,
		"CAPTURE h":                             true,
		"expiry":                                true,
		"OPEN new 0":                            true,
		"SET a 1":                               true,
		"TRANSFER t c b 1":                      false,
		"TRANSFER t a b 1 a b 1000":             false,
		"HOLD h a b 10 EX 1":                    false,
		"OPEN a 5":                              false,
	} {
		for _, body := range []string{"INCR n", "BALANCE a"} { // run by the leader, and evaluated by a gateway
			w := newBank(t, format.Oldest)
			w.expect("OPEN c 100", "1")
			w.expect("HOLD h a b 10 EX 1", "90")
			reply := w.do(mustParse(t, "WATCH new a").WatchingAccounts())
			watches := []Watch{{Key: []byte("c"), Since: w.last.Time}} // from before the upgrade
			for i, name := range words("new a") {
				watch, _ := WatchOf(reply, i, name)
				watches = append(watches, watch)
			}
			for line := range strings.SplitSeq(between, "; ") {
				if line == "expiry" {
					w.wait(2 * time.Second)
					w.sweep()
				} else {
					w.do(mustParse(t, line))
				}
			}
			got := w.do(Transaction([]Command{mustParse(t, body)}, watches))
			if (got.Kind == KindNilArray) != conflicts {
				t.Errorf("after %s, EXEC of %s gives %s", between, body, show(got))
			}
		}
	}
}
