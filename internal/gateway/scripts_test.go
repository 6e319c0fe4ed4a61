package gateway

import (
	"strings"
	"testing"

	"holdout/internal/script"
	"holdout/internal/wire"
)

// The test client splits at spaces, so these have none.
const (
	counting     = "return(redis.call('INCR',KEYS[1]))"
	slowCounting = "for\ti=1,50000\tdo\tend\t" + counting
)

func TestAScriptIsKnownOnlyToItsGateway(t *testing.T) {
	sha := script.SHA1([]byte(counting))
	w := newWorld(t)
	w.connect().send("EVALSHA "+sha+" 1 n", "EVAL "+counting+" 1 n").expect("-NOSCRIPT...", "1")
	w.do(func() { w.leader, w.term = "chi/log", 2 })
	w.connect().send("EVALSHA "+sha+" 1 n", "EVALSHA_RO "+sha+" 1 n").expect("2", "-ERR Write commands...")
	newWorld(t).connect().send("EVALSHA " + sha + " 1 n").expect("-NOSCRIPT...")
}

func TestASlowScriptPaysKeepsItsPlaceAndRunsOnceAcrossAFailover(t *testing.T) {
	w := newWorld(t)
	c := w.connect()
	c.send("INCR n", "EVAL "+slowCounting+" 1 n", "INCR n", "GET n").expect("1", "2", "3", "3")
	w.direct(every[*wire.Replies](hold))
	heavy := false
	w.do(func() { w.log = nil })
	c.send("EVAL " + slowCounting + " 1 n")
	w.await("its batch", func() bool {
		for _, b := range seen[*wire.Batch](w) {
			heavy = heavy || b.Heavy && len(b.Commands) > 0
		}
		return commandsIn(seen[*wire.Batch](w)) > 0
	})
	if !heavy {
		t.Error("the second run did not go behind light work")
	}
	w.direct(func(parcel) fate { return pass })
	w.do(func() { w.leader, w.term = "chi/log", 2 })
	c.send("GET n").expect("4", "4")
}

func TestANewScriptThatWaitsToBeCompiledIsAnsweredByItsDeadline(t *testing.T) {
	w := newWorld(t, func(l *limits) { l.ownWork = 1 })
	long := "EVAL " + counting + strings.Repeat("\t", 1000) + " 1 n"
	alone, multi := w.connect().send(long), w.connect().send("MULTI", "INCR n", long, "EXEC")
	w.await("both to wait", func() bool {
		claims := 0
		w.server.shards.each(func(sh *shard) { claims += sh.ownWork.waiting.Len() })
		return claims == 2
	})
	w.passDeadline()
	alone.expect("-UNAVAILABLE overload...")
	multi.expect("OK", "QUEUED", "-UNAVAILABLE overload...", "-EXECABORT...")
	alone.send("INCR n").expect("1")
}
