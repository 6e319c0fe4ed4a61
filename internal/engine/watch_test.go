package engine

import (
	"strings"
	"testing"
)

func TestATransactionFollowsAReferenceOnlyToAWATCHOfItsChain(t *testing.T) {
	const token, chain, deferred = 7, 1, "deferred"
	watch := func(w *world, line string, token int64, chain uint64) {
		w.execute(mustParse(t, line).WatchingAccounts().WithToken(token).Chained(chain))
		w.commit()
	}
	for name, c := range map[string]struct {
		between func(*world)
		want    string
	}{
		"nothing":           {func(*world) {}, "[1]"},
		"another name":      {func(w *world) { w.expect("SET first v", "OK") }, "[1]"},
		"the key":           {func(w *world) { w.expect("SET a v", "OK") }, "nil"},
		"the account":       {func(w *world) { w.expect("TRANSFER t a b 1", "9") }, "nil"},
		"a new leader":      {(*world).failOver, deferred},
		"a late stray copy": {func(w *world) { w.expect("SET a v", "OK"); watch(w, "WATCH first a", token, chain+1) }, "nil"},
		"many others": {func(w *world) {
			for other := range int64(4) {
				watch(w, "WATCH"+strings.Repeat(" x", MaxWeight), token+1+other, chain)
			}
		}, deferred},
	} {
		w := newWorld(t)
		w.expect("OPEN a 10", "1")
		w.expect("OPEN b 0", "1")
		w.expect("SET a before", "OK")
		watch(w, "WATCH first a", token, chain)
		c.between(w)
		exec := Transaction([]Command{mustParse(t, "INCR n")}, []Watch{WatchAhead(token, 1, []byte("a"))})
		if reply := w.execute(exec.Chained(chain + 2)); reply.Kind != KindDeferred {
			t.Errorf("after %s, another chain got %s", name, show(reply))
		}
		reply, got := w.execute(exec.Chained(chain)), deferred
		if reply.Kind == KindNilArray {
			got = "nil"
		} else if reply.Kind != KindDeferred {
			got = show(reply)
		}
		if got != c.want {
			t.Errorf("after %s: got %s, want %s", name, got, c.want)
		}
	}
}
