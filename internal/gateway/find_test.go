package gateway

import (
	"testing"

	"holdout/internal/format"
	"holdout/internal/wire"
)

// A log of release 1.3.0 would take these queries for bad frames.
func TestFindingWaitsForFormat9(t *testing.T) {
	w := startInFormat(t, format.Fourth)
	converse(w.connect(), `
		FIND order => -ERR FIND needs format 9...
		STATEMENT a ASC => -ERR ASC needs format 9...
		STATEMENT a AFTER 1000000000000 => -ERR AFTER needs format 9...
		POST p REF order LEGS a b 1 => -ERR REF needs format 9...`)
	if reads := seen[*wire.Read](w); len(reads) > 0 {
		t.Errorf("the leader was sent %+v", reads[0])
	}
}

// No account has the reference's name, which must not make the reply NOACCOUNT.
func TestFINDShowsTheWritesBeforeItAndNoneBehindIt(t *testing.T) {
	w := newLedgerWorld(t)
	w.do(func() { w.executor.Activate(format.Fifth) })
	w.direct(every[*wire.Read](hold))
	c := w.connect().send("HOLD 3 a b 1 REF order", "HOLD 4 a b 1 REF order", "FIND order", "FIND order ASC", "HOLD 5 a b 1 REF order")
	w.awaitSent("5")
	w.release()
	c.expect("999", "998")
	c.expectNumbers(4, 3)
	c.expectNumbers(3, 4)
	c.expect("997")
}
