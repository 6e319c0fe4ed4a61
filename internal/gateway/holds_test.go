package gateway

import (
	"strings"
	"testing"

	"holdout/internal/format"
	"holdout/internal/wire"
)

// A log of release 1.3.0 would take the query for a bad frame, and a leader of that release would overlook the options.
func TestHOLDSAndTheOptionsOfCardsWaitForFormat9(t *testing.T) {
	w := startInFormat(t, format.Fourth)
	converse(w.connect(), `
		HOLDS a => -ERR HOLDS needs format 9...
		HOLD h a b UPTO 5 => -ERR UPTO needs format 9...
		POST p LEGS a b 1 a b 0 => -ERR a leg of 0 needs format 9...`)
	if reads := seen[*wire.Read](w); len(reads) > 0 {
		t.Errorf("the leader was sent %+v", reads[0])
	}
}

func TestHOLDSNamesABadOptionAndStandsInNoMULTI(t *testing.T) {
	converse(newLedgerWorld(t).connect(), `
		holds a count 1 after x => []
		HOLDS => -ERR wrong number of arguments...
		HOLDS a COUNT 0 => -ERR COUNT must be...
		HOLDS a COUNT many => -ERR COUNT must be...
		HOLDS a COUNT => -ERR syntax error: COUNT needs a value
		HOLDS a AFTER => -ERR syntax error: AFTER needs a value
		HOLDS a AFTER x AFTER y => -ERR syntax error: AFTER is given twice
		HOLDS a COUNT 1 COUNT 1 => -ERR syntax error: COUNT is given twice
		HOLDS a AFTER `+strings.Repeat("x", 1025)+` => -ERR AFTER needs an id...
		HOLDS a BEFORE x => -ERR syntax error
		MULTI => OK
		HOLDS a => -ERR...
		EXEC => -EXECABORT...`)
}

func TestHOLDSShowsTheWritesBeforeItAndNoneBehindIt(t *testing.T) {
	w := newLedgerWorld(t)
	w.direct(every[*wire.Read](hold))
	c := w.connect().send("HOLD h a b 5", "HOLDS a", "RELEASE h", "HOLDS a", "HOLD h a b 5")
	c.expect("995")
	w.release()
	c.expect("[[h [state held amount 5 from a to b...", "5", "[]", "995")
}

func TestPipelinedHOLDSTravelSideBySide(t *testing.T) {
	w := newLedgerWorld(t)
	w.direct(every[*wire.Read](hold))
	c := w.connect().send("HOLDS a", "HOLDS b", "HOLDS a COUNT 1")
	w.await("all three reads", func() bool { return len(seen[*wire.Read](w)) >= 3 })
	w.release()
	c.expect("[]", "[]", "[]")
}

func TestAPaymentDoesNotWaitForHOLDSThatWasReadAheadUnlessItsAccountChanges(t *testing.T) {
	w, c := withPreview(t, "HOLDS nobody", "TRANSFER second a b 1")
	w.release()
	c.expect("999", "-NOACCOUNT...", "998", "-NOACCOUNT...", "997")
	if reads := seen[*wire.Read](w); len(reads) != 2 {
		t.Errorf("there were %d reads, so the preview was not used", len(reads))
	}

	w, c = withPreview(t, "HOLDS a", "HOLD h a b 5")
	w.release()
	c.expect("999", "[]", "994", "[[h [state held...", "993")
}

// Each further read costs the connection a round trip, and one that falls behind is refused.
func TestAPaymentThatTouchesNoHoldLeavesHOLDSReadAhead(t *testing.T) {
	w, c := withPreview(t, "HOLDS a", "TRANSFER second a b 1")
	w.release()
	c.expect("999", "[]", "998", "[]", "997")
	if reads := seen[*wire.Read](w); len(reads) > 2 {
		t.Errorf("two HOLDS took %d reads", len(reads))
	}
}
