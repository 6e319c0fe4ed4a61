package engine

import (
	"math"
	"strings"
	"testing"
	"time"

	"holdout/internal/engine/paging"
)

func TestAListingIsConfirmedOnlyWhileItIsTrue(t *testing.T) {
	for _, c := range []struct {
		then           string
		wait           time.Duration
		failOver       bool
		narrow         bool // the pages cover only the hash of k
		keys, accounts bool // are confirmed
	}{
		{then: "TRANSFER t a b 1", keys: true, accounts: true},
		{then: "OPEN c 0", keys: true},
		{then: "OPEN c 0", narrow: true, keys: true, accounts: true},
		{then: "SET other v", accounts: true},
		{then: "SET other v", narrow: true, keys: true, accounts: true},
		{then: "SET k w", keys: true, accounts: true},
		{then: "DEL k", accounts: true},
		{then: "RENAME k other", narrow: true, accounts: true},
		{then: "PEXPIRE k 1", wait: time.Second, accounts: true},
		{then: "PEXPIRE k 5000", wait: time.Second, keys: true, accounts: true},
		{then: "MSET other v" + strings.Repeat(" k v", paging.RecentWritesKept), accounts: true},
		{then: "BALANCE a", wait: 11 * time.Second},
		{then: "SET other v", failOver: true},
	} {
		w, key := newWorld(t), []byte{NamespaceKey, 'k'}
		w.expect("OPEN a 10", "1")
		w.expect("OPEN b 0", "1")
		w.do(mustParse(t, "SET k v EX 10"))
		page := paging.Page{Keys: [][]byte{key}, Records: [][]byte{w.stored[string(key)].Value}, Last: math.MaxUint64, At: w.commit().Time}
		if c.narrow {
			page.First, page.Last = w.x.secret.Hash(key), w.x.secret.Hash(key)
		}
		listing := paging.Listing{}.With(page, w.x.secret)
		w.do(mustParse(t, c.then))
		w.x.Advance(page.At.Add(c.wait))
		if listing = listing.With(paging.Page{First: page.Last, Last: page.Last, At: w.commit().Time}, w.x.secret); c.failOver {
			w.failOver()
		}
		for ofAccounts, want := range map[bool]bool{false: c.keys, true: c.accounts} {
			if reply := w.execute(listing.Confirmation(ofAccounts).Chained(1)); (reply.Kind != KindDeferred) != want {
				t.Errorf("after %.40s: confirmed is %v, narrow %v, and ofAccounts %v", c.then, !want, c.narrow, ofAccounts)
			}
		}
	}
}
