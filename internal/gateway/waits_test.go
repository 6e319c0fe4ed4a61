package gateway

import (
	"errors"
	"net/netip"
	"strings"
	"testing"

	"holdout/internal/format"
	"holdout/internal/lab/known"
	"holdout/internal/wire"
)

func TestScansAndHugeReadsCostTheNextCommandNoRoundTrip(t *testing.T) {
	for name, c := range map[string]struct{ read, write string }{
		"a payment behind ACCOUNTS":    {"ACCOUNTS 0", "TRANSFER t a b 1"},
		"a payment behind SCAN":        {"SCAN 0", "TRANSFER t a b 1"},
		"a key behind SCAN":            {"SCAN 0", "SET k v"},
		"a payment behind a huge read": {"MGET" + strings.Repeat(" big", 5), "TRANSFER t a b 1"},
	} {
		t.Run(name, func(t *testing.T) {
			known.Bug(t, "scans-cost-a-round-trip", "only after the answer", waitOf(t, c.write, c.read))
		})
	}
	if err := waitOf(t, "TRANSFER t a b 1", "BALANCE a"); err != nil {
		t.Errorf("a payment behind BALANCE: %v", err)
	}
}

// waitOf gives an error if a write stays in the gateway while the read before it has no answer.
func waitOf(t *testing.T, write, read string) (seen error) {
	w := newLedgerWorld(t, unmetered)
	c := w.connect()
	c.send("SET big "+mebibyte, read).expect("OK") // from which the gateway learns the read's price
	c.expectSuccess()
	w.awaitWaiting(0)
	w.direct(holdAnswers)
	c.send(read, write)
	w.awaitWaiting(2)
	w.await("an answer to be held", func() (held bool) {
		w.do(func() { held = len(w.held) > 0 })
		return held
	})
	w.server.shards.each(func(sh *shard) {
		for _, p := range sh.pipelines.all() {
			if p.advance(); p.next < p.requests.Tail && p.requests.At(p.requests.Tail-1).Write {
				seen = errors.New("the write leaves only after the answer")
			}
		}
	})
	w.release()
	c.expectSuccess()
	c.expectSuccess()
	return seen
}

func TestAScriptThatReadsATableIsNoHugeWrite(t *testing.T) {
	pausesItsHost := func(tableBytes int, commands ...string) (pauses bool) {
		w, other := newLedgerWorld(t, unmetered), callerAt(netip.MustParseAddr("127.0.0.2"))
		w.do(func() { w.callers = other; w.executor.Activate(format.Fourth) })
		w.await("the leader's word", func() (heard bool) {
			w.server.shards.each(func(sh *shard) { heard = sh.census.elsewhere == other })
			return heard
		})
		c := w.connect()
		c.send("SET fees " + strings.Repeat("1", tableBytes)).expect("OK")
		for _, command := range commands {
			c.send(command).expectSuccess()
		}
		w.server.shards.each(func(sh *shard) { pauses = !sh.cooldowns.Begin(netip.MustParseAddr("127.0.0.1").As16(), 0, 0) })
		return pauses
	}
	if pausesItsHost(150_000, "MULTI", "GETRANGE fees 0 0", "TRANSFER t a b 1", "EXEC") {
		t.Error("the same commands in a MULTI count as a huge write")
	}
	for _, tableBytes := range []int{150_000, 1_000_000} {
		if pausesItsHost(tableBytes, "EVAL return(redis.call('TRANSFER',KEYS[1],KEYS[2],KEYS[3],redis.call('GETRANGE',KEYS[4],0,0))) 4 t a b fees") {
			t.Errorf("a script that reads %d bytes counts as a huge write", tableBytes)
		}
	}
	if !pausesItsHost(500_000, "EVAL redis.call('COPY',KEYS[1],KEYS[2]);redis.call('COPY',KEYS[1],KEYS[3]);redis.call('COPY',KEYS[1],KEYS[4]) 4 fees x y z") {
		t.Error("a script that logs 1.5 MB does not count as a huge write")
	}
}

func TestARetriedPOSTJoinsItsOriginal(t *testing.T) {
	w := newLedgerWorld(t)
	w.connect().send("HOLD h a b 50").expect("950")
	for _, command := range []string{"POST p LEGS a b 30", "POST r REFUND p LEGS b a 5", "ADJUST j h 60", "POST c HOLD h LEGS a b 10", "ALTER f a STATE FROZEN"} {
		before := commandsSent(w)
		w.direct(every[*wire.Replies](hold))
		original := w.connect().send(command)
		w.await("the original to be listed", func() bool { return w.server.shards.upstream.Originals.Len() == 1 })
		retry := w.connect().send(command)
		w.awaitWaiting(2)
		w.release()
		first, joined := original.read(), retry.read()
		if sent := commandsSent(w) - before; sent != 1 {
			t.Errorf("the leader got %s %d times", command, sent)
		}
		if replayed := retry.send(command).read(); joined != replayed || joined == first {
			t.Errorf("%s got %s, its retry %s, and a later one %s", command, first, joined, replayed)
		}
		w.await("an empty list", func() bool { return w.server.shards.upstream.Originals.Len() == 0 })
	}
}
