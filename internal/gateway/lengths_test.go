package gateway

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"holdout/internal/format"
	"holdout/internal/gateway/admission"
	"holdout/internal/wire"
)

func TestOneLongValueDoesNotSetThePriceOfItsNeighbours(t *testing.T) {
	w, long := newWorld(t, unmetered), mebibyte[:300_000]
	c := w.connect()
	c.send("SET short v", "SET long "+long).expect("OK", "OK")
	for range 3 {
		c.send("GET short").expect("v")
		c.send("GET long").expect(long)
	}
	if slices.ContainsFunc(seen[*wire.Read](w), func(r *wire.Read) bool { return r.Heavy && string(r.Keys[0][1:]) == "short" }) {
		t.Error("the short value was read on the heavy path")
	}
	if deferred := w.server.snapshot().Counts.Deferred; deferred != 1 {
		t.Errorf("the long value was deferred %d times", deferred)
	}
}

func TestAPipelineOfEXPIREsIsNotSentAgainForEachLongValue(t *testing.T) {
	const values, long, short = 20_000, 20_000, 300
	w := newWorld(t, unmetered)
	w.do(func() { w.executor.Activate(format.Fourth) })
	var sets, expires []string
	for n := range values {
		length := short
		if n%50 == 0 {
			length = long
		}
		sets, expires = append(sets, fmt.Sprintf("SET k%d %s", n, mebibyte[:length])), append(expires, fmt.Sprintf("EXPIRE k%d 9000", n))
	}
	w.connect().send(sets...).expect(slices.Repeat([]string{"OK"}, values)...)
	w.connect().send(expires...).expect(slices.Repeat([]string{"1"}, values)...)
	if deferred := w.server.snapshot().Counts.Deferred; deferred > 20 {
		t.Errorf("the pipeline is taken back %d times", deferred)
	}
}

func TestAPipelineOfEqualAPPENDsIsNotSentAgainForEachOfThem(t *testing.T) {
	appendAll := func(kinds int) error {
		w := newWorld(t, unmetered)
		var commands []string
		for i := range 100 {
			commands = append(commands, fmt.Sprintf("APPEND log %03000d", i%kinds))
		}
		w.direct(holdAnswers)
		c := w.connect().send(commands...)
		w.awaitWaiting(len(commands))
		w.release()
		for i := range commands {
			c.expect(fmt.Sprint(3000 * (i + 1)))
		}
		if deferred := w.server.snapshot().Counts.Deferred; deferred > 20 {
			return fmt.Errorf("the pipeline is taken back %d times", deferred)
		}
		return nil
	}
	if err := appendAll(100); err != nil {
		t.Errorf("even with different commands, %v", err)
	}
	if err := appendAll(1); err != nil {
		t.Error(err)
	}
}

func TestAHeavyReadThatHasWaitedBetweenPaymentsCostsTheNextNoRoundTrip(t *testing.T) {
	w, value := newLedgerWorld(t, unmetered), mebibyte[:40_000]
	c := w.connect()
	c.send("SET v "+value, "GET v").expect("OK", value) // from which the gateway learns the read's price
	w.direct(holdAnswers)
	c.send("TRANSFER first a b 1", "GET v", "TRANSFER last a b 1")
	w.awaitWaiting(3)
	w.awaitSent("first")
	w.server.shards.each(func(sh *shard) {
		for _, p := range sh.pipelines.all() {
			if p.requests.Len() == 3 {
				p.requests.At(p.requests.Head + 1).Came -= admission.LongWait
				p.lastWrite = sh.now + time.Hour // however slow the machine is
			}
		}
	})
	reads := len(seen[*wire.Read](w))
	w.release()
	if c.expect("999", value, "998"); len(seen[*wire.Read](w)) != reads {
		t.Error("the read took the read path, so the last payment had to wait for it")
	}
}
