package gateway

import (
	"slices"
	"strings"
	"testing"

	"holdout/internal/wire"
)

func TestPagesThatAreFetchedLateShowNoLaterCommand(t *testing.T) {
	w := newLedgerWorld(t)
	w.direct(every[*wire.Read](hold))
	c := w.connect().send("TRANSFER 3 a b 1", "STATEMENT a", "XRANGE postings - +", "XREVRANGE postings + -", "XLEN postings",
		"XINFO STREAM postings", "STATEMENT late", "OPEN late 0", "TRANSFER 5 a b 1", "STATEMENT late")
	w.awaitSent("5")
	w.release()
	c.expect("999")
	c.expectNumbers(3, 1)
	c.expectNumbers(1, 2, 3)
	c.expectNumbers(3, 2, 1)
	c.expect("3")
	c.expectNumbers(1, 3)
	c.expect("-NOACCOUNT...", "1", "998")
	c.expectNumbers(4)
}

func TestAWriteWhoseReplyWaitsBehindAPageIsNotTakenBack(t *testing.T) {
	w, long := newLedgerWorld(t), strings.Repeat("v", 5000)
	w.connect().send("SET long " + long).expect("OK")
	w.direct(every[*wire.Read](hold))
	c := w.connect().send("INCR n", "STATEMENT a", "INCR n", "GET long", "INCR n")
	w.await("a deferral", func() bool { return w.server.snapshot().Counts.Deferred > 0 })
	w.release()
	c.expect("1", "[[1...", "2", long, "3")
}

func TestAScanShowsTheKeysBeforeItAndNoneBehindIt(t *testing.T) {
	w := newLedgerWorld(t)
	w.direct(every[*wire.Read](hold))
	c := w.connect().send("SET early v", "DBSIZE", "SCAN 0", "TRANSFER t a b 1", "SET late v", "DBSIZE")
	w.awaitHeld(1)
	w.release()
	c.expect("OK", "1", "[0 [early]]", "999", "OK", "2")
}

func TestNoReplyIsOlderThanAScanBeforeIt(t *testing.T) {
	for command, want := range map[string]string{"BALANCE a": "[[999 ...", "TRANSFER mine a b 1": "998", "XLEN postings": "3", "DBSIZE": "1"} {
		t.Run(command, func(t *testing.T) {
			w := newLedgerWorld(t, unmetered)
			w.direct(func(p parcel) fate {
				if read, ok := p.message.(*wire.Read); ok && read.Scan != nil && read.Scan.Limit == 77 {
					return hold
				}
				return pass
			})
			c, other := w.connect().send("SCAN 0 COUNT 77", command), w.connect()
			w.awaitHeld(1)
			for range 3 { // round trips, in which the command could pass the scan
				other.send("GET receipt").expect("nil")
			}
			other.send("MULTI", "TRANSFER t a b 1", "SET receipt v", "EXEC").expect("OK", "QUEUED", "QUEUED", "[999 OK]")
			w.release()
			c.expect("[0 [receipt]]", want)
		})
	}
}

func TestALookupThatNeedsASecondFetchRestartsNoEarlierOne(t *testing.T) {
	w := newLedgerWorld(t)
	w.connect().send("TRANSFER first a b 1", "TRANSFER second a b 1").expect("999", "998")
	w.direct(func(p parcel) fate {
		if read, ok := p.message.(*wire.Read); ok && len(read.Keys) > 1 {
			return hold
		}
		return pass
	})
	c := w.connect().send("LOOKUP first")
	w.awaitHeld(1)
	c.send("LOOKUP second")
	namesSecond := func(read *wire.Read) bool {
		return slices.ContainsFunc(read.Keys, func(key []byte) bool { return string(key[1:]) == "second" })
	}
	w.await("its first fetch", func() bool { return slices.ContainsFunc(seen[*wire.Read](w), namesSecond) })
	for range 3 { // round trips, in which a restart would show
		w.connect().send("GET k").expect("nil")
	}
	var fetches int
	w.do(func() { fetches = len(w.held) })
	if timeouts := int(w.server.snapshot().Counts.ReadRetries); fetches > 1+timeouts {
		t.Errorf("the first LOOKUP's second fetch was sent %d times, with %d timeouts", fetches, timeouts)
	}
	w.release()
	c.expectSuccess()
	c.expectSuccess()
}
