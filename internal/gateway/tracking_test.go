package gateway

import "testing"

const noCache = "-ERR a client-side cache could give stale values..."

func TestTrackingIsRefusedUnlessItIsOptIn(t *testing.T) {
	c := newWorld(t).connect()
	c.send("HELLO 3").expect("{server...")
	for _, options := range []string{"", "NOLOOP", "OPTOUT", "OPTOUT NOLOOP", "BCAST", "REDIRECT 1", "OPTIN BCAST", "OPTIN OPTOUT"} {
		c.send("CLIENT TRACKING ON "+options, "GET k").expect(noCache, "null")
	}
	for _, mode := range []string{"ON OPTIN", "ON NOLOOP OPTIN", "OFF"} {
		c.send("CLIENT TRACKING "+mode, "CLIENT CACHING NO", "GET k").expect("OK", "OK", "null")
	}
	c.send("MULTI", "CLIENT TRACKING ON", "EXEC").expect("OK", "QUEUED", "[-ERR a client-side cache...")
}

// This is what rueidis sends for a cached read. It gives the reply to later reads too.
func TestNoLibraryGetsAnythingToCache(t *testing.T) {
	w := newLedgerWorld(t)
	for _, library := range []string{"", "rueidis", "node-redis(shop)", "go-redis", "unheard-of"} {
		c := w.connect()
		c.send("HELLO 3", "CLIENT TRACKING ON OPTIN").expect("{server...", "OK")
		if library != "" {
			c.send("CLIENT SETINFO LIB-NAME " + library).expect("OK")
		}
		c.send("CLIENT CACHING YES", "MULTI", "PTTL k", "GET k", "EXEC", "GET k").expect(noCache, "OK", noCache, noCache, "-EXECABORT...", "null")
		c.send("CLIENT CACHING YES", "CLIENT GETNAME", "XLEN postings", "XLEN postings").expect(noCache, "null", noCache, "2")
		c.send("CLIENT CACHING YES", "BALANCE nobody", "BALANCE nobody").expect(noCache, noCache, "[null]")
	}
}

func TestCachingThatBeginsInAMULTICoversItsReads(t *testing.T) {
	c := newWorld(t).connect()
	c.send("HELLO 3", "CLIENT TRACKING ON OPTIN").expect("{server...", "OK")
	c.send("MULTI", "CLIENT CACHING YES", "GET k", "EXEC", "GET k").expect("OK", "QUEUED", noCache, "-EXECABORT...", "null")
}
