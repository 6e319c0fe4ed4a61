package gateway

import (
	"fmt"
	"strings"
	"testing"

	"holdout/internal/lab/known"
)

const invalidateAll = "[invalidate null]"

func TestWhatAClientMightCacheIsInvalidatedAtOnce(t *testing.T) {
	const k, both = "[invalidate [k]]", "[invalidate [k l]]"
	c := newWorld(t).connect()
	c.send("CLIENT TRACKING ON", "HELLO 3", "CLIENT TRACKING ON BCAST", "CLIENT TRACKING ON OPTIN").expect("-ERR...", "{server...", "-ERR...", "OK")
	c.send("SET k v", "GET k", "CLIENT CACHING YES", "MULTI", "PTTL k", "GET l", "EXEC", "GET k").
		expect("OK", "v", "OK", "OK", "QUEUED", "QUEUED", invalidateAll, "[-1 null]", both, "v")
	c.send("CLIENT TRACKING ON", "GET k", "BALANCE k", "SET k v", "HELLO 2", "CLIENT TRACKING OFF", "GET k", "PING").
		expect("OK", invalidateAll, "v", k, invalidateAll, "[null]", k, "OK", k, "-ERR RESP2 cannot...", "OK", "v", "PONG")
}

func TestReadsOfPagesAreInvalidatedToo(t *testing.T) {
	const feed, a, all = "[invalidate [postings]]", "[invalidate [a]]", invalidateAll
	c := newLedgerWorld(t).connect()
	c.send("HELLO 3", "CLIENT TRACKING ON", "XLEN postings", "STATEMENT a", "DBSIZE").expect("{server...", "OK", all, "2", feed, all, "[[1...", a, all, "0", all)
}

func TestTrackingThatBeginsInAMULTICoversItsReads(t *testing.T) {
	const k = "[invalidate [k]]"
	c := newWorld(t).connect()
	c.send("HELLO 3").expect("{server...")
	c.send("MULTI", "CLIENT TRACKING ON", "GET k", "CLIENT TRACKING OFF", "EXEC", "GET k").expect("OK", "QUEUED", "QUEUED", "QUEUED", invalidateAll, "[OK null OK]", k, "null")
	c.send("CLIENT TRACKING ON OPTIN", "MULTI", "CLIENT CACHING YES", "GET k", "EXEC", "GET k").expect("OK", "OK", "QUEUED", "QUEUED", invalidateAll, "[OK null]", k, "null")
}

func TestALibraryThatSharesReadsGetsNothingToCache(t *testing.T) {
	const refused = "-ERR this library's client-side cache..."
	w := newLedgerWorld(t)
	w.connect().send("HELLO 3", "CLIENT SETINFO LIB-NAME node-redis(shop)", "CLIENT TRACKING ON", "GET k").expect("{server...", "OK", refused, "null")
	c := w.connect()
	c.send("HELLO 3", "CLIENT TRACKING ON OPTIN", "CLIENT SETINFO LIB-NAME rueidis", "GET k").expect("{server...", "OK", "OK", "null")
	c.send("CLIENT CACHING YES", "MULTI", "PTTL k", "GET k", "EXEC").expect("OK", "OK", refused, refused, "-EXECABORT...")
	c.send("CLIENT CACHING YES", "XLEN postings", "XLEN postings").expect("OK", refused, "2")
}

// This is what rueidis sends with DisableClientSetInfo. It gives the reply to later reads too.
func TestALibraryThatHidesItsNameGetsNothingToCache(t *testing.T) {
	c := newWorld(t).connect()
	c.send("HELLO 3", "CLIENT TRACKING ON OPTIN", "CLIENT CACHING YES", "MULTI").expect("{server...", "OK", "OK", "OK")
	var seen error
	if reply := c.send("PTTL k").read(); !strings.HasPrefix(reply, "-ERR") {
		seen = fmt.Errorf("the cached read gets %s", reply)
	}
	known.Bug(t, "unnamed-cache-reads-stale", "gets QUEUED", seen)
}
