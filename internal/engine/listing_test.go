package engine

import (
	"testing"
	"time"
)

func TestAListingIsConfirmedOnlyWhileItIsTrue(t *testing.T) {
	for _, c := range []struct {
		then           string
		wait           time.Duration
		failOver       bool
		keys, accounts bool // are confirmed
	}{
		{then: "TRANSFER t a b 1", keys: true, accounts: true},
		{then: "OPEN c 0", keys: true},
		{then: "SET other v", accounts: true},
		{then: "DEL k", accounts: true},
		{then: "PEXPIRE k 1", accounts: true},
		{then: "BALANCE a", wait: 11 * time.Second},
		{then: "SET other v", failOver: true},
	} {
		w, key := newWorld(t), []byte{NamespaceKey, 'k'}
		w.expect("OPEN a 10", "1")
		w.expect("OPEN b 0", "1")
		w.do(mustParse(t, "SET k v EX 10"))
		at := w.commit().Time
		listing := Listing{}.With([][]byte{key}, [][]byte{w.stored[string(key)].Value}, at)
		w.x.Advance(at.add(c.wait))
		w.do(mustParse(t, c.then))
		if listing = listing.With(nil, nil, w.commit().Time); c.failOver {
			w.failOver()
		}
		for ofAccounts, want := range map[bool]bool{false: c.keys, true: c.accounts} {
			if reply := w.execute(listing.Confirmation(ofAccounts).Chained(1)); (reply.Kind != KindDeferred) != want {
				t.Errorf("%+v: confirmed is %v, and ofAccounts %v", c, !want, ofAccounts)
			}
		}
	}
}
