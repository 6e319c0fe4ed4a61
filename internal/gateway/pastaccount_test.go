package gateway

import (
	"testing"

	"holdout/internal/format"
	"holdout/internal/wire"
)

// A log of release 1.3.0 would take the query for a bad frame.
func TestAPastBalanceWaitsForFormat9(t *testing.T) {
	w := startInFormat(t, format.Fourth)
	w.connect().send("ACCOUNT a AT 1000000000000").expect("-ERR ACCOUNT with AT needs format 9...")
	if reads := seen[*wire.Read](w); len(reads) > 0 {
		t.Errorf("the leader was sent %+v", reads[0])
	}
}

func TestABadMomentIsRefused(t *testing.T) {
	converse(newLedgerWorld(t).connect(), `
		account a at 1000000000000 => [available 1000 held 0 asset ]
		ACCOUNT a AT 0 => [available...
		ACCOUNT a AT 1799366400 => -ERR a moment is...
		ACCOUNT a AT yesterday => -ERR a moment is...
		ACCOUNT a AT -1 => -ERR a moment is...
		ACCOUNT a AT 9223372036854775808 => -ERR a moment is...
		ACCOUNT a AT 9223372036854775807 => -ERR postings may yet be made...
		ACCOUNT a AT 1000000000000-0 => -FORKED...
		ACCOUNT a AT 1000000000000-3 => -FORKED...
		ACCOUNT a AT 18446744073709551615-1 => -FORKED...
		ACCOUNT a AT => -ERR wrong number of arguments...
		ACCOUNT a BEFORE 1000000000000 => -ERR wrong number of arguments...
		ACCOUNT a AT 1000000000000 AT 1000000000000 => -ERR wrong number of arguments...`)
}

func TestAPastBalanceThatIsFetchedLateKnowsNoLaterPosting(t *testing.T) {
	w := newLedgerWorld(t)
	w.direct(every[*wire.Read](hold))
	c := w.connect().send("TRANSFER 3 a b 1", "ACCOUNT a AT 1000000000000-4", "TRANSFER 4 a b 1", "ACCOUNT a AT 1000000000000-4")
	w.awaitSent("4")
	w.release()
	c.expect("999", "-FORKED...", "998", "[available 998...")
}
