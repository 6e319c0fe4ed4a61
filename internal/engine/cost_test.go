package engine

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"

	"holdout/internal/engine/command"
	"holdout/internal/engine/paging"
	"holdout/internal/engine/schema"
)

var mebibyte = strings.Repeat("v", MaxValueBytes)

func TestAWriteThatWouldLogTooMuchIsRefusedWhole(t *testing.T) {
	w := newWorld(t)
	w.expect("SET big "+mebibyte, "OK")
	incr := mustParse(t, "INCR n")
	var names strings.Builder
	for i := range 5000 {
		fmt.Fprintf(&names, " %01000d v", i)
	}
	for what, c := range map[string]Command{
		"its reply":  mustParse(t, "MGET"+strings.Repeat(" big", 4)),
		"its keys":   mustParse(t, "MSET"+names.String()),
		"its values": mustParse(t, "MSET a "+mebibyte+" b "+mebibyte+" c "+mebibyte+" d "+mebibyte),
	} {
		if got := show(w.do(Transaction([]Command{incr, c}, nil))); got != show(command.ReplyTooCostly) {
			t.Errorf("too much in %s: got %.80s", what, got)
		}
		w.expect("EXISTS n a", "0")
	}
	if reply := w.do(Transaction([]Command{incr, mustParse(t, "MGET big big big")}, nil)); len(reply.Items) != 2 {
		t.Errorf("a reply of 3 MiB: got %.80s", show(reply))
	}
}

// Each EXPIRE replaces the effect of the last, so the entry does not show what they have cost.
func TestEveryCopyOfAValueCounts(t *testing.T) {
	w := newWorld(t)
	w.expect("SET big "+mebibyte, "OK")
	c := Transaction(slices.Repeat([]Command{mustParse(t, "EXPIRE big 100")}, 60), nil)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	reply := w.do(c)
	runtime.ReadMemStats(&after)
	if copied := after.TotalAlloc - before.TotalAlloc; show(reply) != show(command.ReplyTooCostly) || copied > 2*MaxLogBytes {
		t.Errorf("got %.80s, after copying %d bytes", show(reply), copied)
	}
}

// A few bytes of SETRANGE write a megabyte, and one write may replace the last.
func TestThePaddingOfSetRangeIsPaidFor(t *testing.T) {
	pad := mustParse(t, "SETRANGE k 1000000 v")
	if cost := pad.Cost().Fixed; cost < 1000000 {
		t.Errorf("it costs %d", cost)
	}
	if reply, _ := Transaction(slices.Repeat([]Command{pad, mustParse(t, "DEL k")}, 5), nil).Constant(); show(reply) != show(command.ReplyTooCostly) {
		t.Errorf("five of them give %s", show(reply))
	}
}

// Any command must do with the records that its table asks for, and answer as it would from whole ones.
func TestOnlyCommandsThatPayForValuesNeedThem(t *testing.T) {
	w := newWorld(t)
	w.expect("SET k "+strings.Repeat("7", 1000)+" EX 100", "OK")
	key := []byte("kk")
	whole := w.stored["kk"].Value
	for _, line := range []string{
		"GET k", "MGET k k", "GETDEL k", "SET k v GET", "EXPIRE k 5", "PERSIST k", "EXISTS k", "STRLEN k", "TYPE k", "TTL k", "PTTL k",
		"DEL k", "INCR k", "SETNX k v", "MSETNX k v", "SET k v XX", "SET k v KEEPTTL", "WATCH k",
		"GETSET k v", "GETEX k EX 5", "APPEND k v", "SETRANGE k 1 v", "GETRANGE k 0 0", "TOUCH k", "UNLINK k", "EXPIRETIME k",
	} {
		c := mustParse(t, line)
		run := func(c Command, record []byte) string {
			x := NewExecutor(Records{"kk": record}, Entry{Times: Times{Time: w.x.Time()}}, testRetention, w.x.secret)
			return fmt.Sprint(show(x.Run(c)), x.Finish().Effects)
		}
		given, abridged := schema.Abridge(key, whole, int(Named([]Command{c}).Limit(0)))
		if abridged != (c.Cost().Values == 0) || !schema.Sound(key, given) || run(c, given) != run(c, whole) {
			t.Errorf("%s, which pays for %d values, gives %.80s from %.40q", line, c.Cost().Values, run(c, given), given)
		}
		if c = c.Limited(999); c.Cost().Values > 0 {
			given, _ = schema.Abridge(key, whole, int(Named([]Command{c}).Limit(0)))
			x := NewExecutor(Records{"kk": given}, Entry{Times: Times{Time: w.x.Time()}}, testRetention, w.x.secret)
			reply := x.Run(c)
			if want := (Need{Longest: 1000, Total: 1000 * c.Cost().Values}); reply.Kind != KindDeferred || reply.Need() != want || x.Size() > 0 {
				t.Errorf("%s beyond its limit gives %+v, with %d bytes of effects", line, reply, x.Size())
			}
		}
	}
}

func TestADeferredCommandStopsItsOwnChainAndNoOther(t *testing.T) {
	w := newWorld(t)
	w.expect("SET big "+mebibyte, "OK")
	stream := w.x.Register()
	offer := func(number, confirmed uint64, want string, cmds ...Command) {
		t.Helper()
		replies, _ := w.runBatch(Batch{Stream: stream, Number: number, Confirmed: confirmed, Commands: cmds})
		var got []string
		for _, reply := range replies {
			if reply.Kind == KindDeferred {
				got = append(got, "deferred")
			} else {
				got = append(got, fmt.Sprintf("%.3s", show(reply)))
			}
		}
		if strings.Join(got, " ") != want {
			t.Fatalf("batch %d: got %v, want %s", number, got, want)
		}
		w.commit()
	}
	take, incr := mustParse(t, "GETDEL big"), mustParse(t, "INCR n")
	offer(1, 0, "1 deferred deferred 2 3", incr.Chained(7), take.Limited(100).Chained(7), incr.Chained(7), incr, incr.Chained(8))
	offer(2, 1, "") // emptied after the gateway knew
	w.failOver()
	offer(3, 0, "deferred 4", incr.Chained(7), incr)
	offer(3, 0, "deferred 4")
	w.expect("EXISTS big", "1")
	offer(4, 1, "5", incr.Chained(9))
	if s := schema.DecodeStream(nil, w.stored[string(schema.StreamKey(stream))].Value); len(s.Stops) > 0 {
		t.Errorf("the stream still has the stops %v", s.Stops)
	}
}

func TestASlowPatternCostsMore(t *testing.T) {
	cost := func(pattern string) int {
		s, _ := paging.ParseScan(words("SCAN 0 COUNT 1000 MATCH " + pattern))
		return s.Cost()
	}
	long := strings.Repeat("0", 500)
	if cost(long+"*") != cost("*") || cost("*"+long+"x") < MaxBytes/2 {
		t.Errorf("the costs are %d, %d and %d", cost("*"), cost(long+"*"), cost("*"+long+"x"))
	}
}
