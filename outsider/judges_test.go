package main

import (
	"bufio"
	"io"
	"strings"
	"testing"
	"time"
)

// at is an op that is called at a second and takes 10 ms. Commands with ; between stand in a MULTI.
// The reply is RESP, with a space for each line end.
func at(second float64, work, role, commands, resp string) op {
	o := op{Work: work, Group: "g", Role: role, Gateway: "nyc", Call: seconds(second), Return: seconds(second + 0.01)}
	for c := range strings.SplitSeq(commands, ";") {
		o.Commands = append(o.Commands, strings.Fields(c))
	}
	o.Multi, o.Reply = len(o.Commands) > 1, parse(resp)
	return o
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

func parse(resp string) reply {
	return (&conn{in: bufio.NewReader(strings.NewReader(strings.ReplaceAll(resp+" ", " ", "\r\n")))}).read()
}

func balances(first, second string) string {
	return "*24 *2 :" + first + " :0 *2 :" + second + " :0" + strings.Repeat(" *2 :500 :0", bankAccounts-2)
}

func scanPage(keys int) string {
	page := "*2 +0 *" + integer(int64(keys))[1:]
	for i := range keys {
		page += " +scan:steady" + integer(int64(i))
	}
	return page
}

const (
	held     = "*2 *2 +state +held *2 *2 :3 :7 *2 :0 :0"
	expired  = "*2 *2 +state +expired *2 *2 :10 :0 *2 :0 :0"
	captured = "*2 *2 +state +captured *2 *2 :6 :0 *2 :4 :0"
)

// honest is a history that keeps every promise. The ops that can be doctored have names.
func honest() (*history, map[string]*op) {
	h, index := &history{}, map[string]int{}
	add := func(name string, o op) {
		index[name] = len(h.Ops)
		h.add(o)
	}
	add("", at(0, "mixed", "", "OPEN a 9; OPEN b 0; MSET x 1 y 1", "*3 :1 :1 +OK"))
	add("", at(1, "mixed", "", "MSET x 2 y 2", "-UNKNOWN"))
	add("pair", at(2, "mixed", "read", "MGET x y", "*2 $1 2 $1 2"))
	add("", at(3, "mixed", "", "INCR y", "-UNAVAILABLE"))
	add("read", at(4, "mixed", "read", "GET y", "$1 2"))
	add("", at(5, "mixed", "", "HOLD h a b 5; CAPTURE h 4", "*2 :4 :4"))
	add("release", at(6, "mixed", "", "RELEASE h", "-SETTLED"))

	add("first", at(0, "burst", "", "INCRBY k 1", ":1"))
	add("", at(0, "burst", "", "INCRBY k 4", "-UNAVAILABLE"))
	add("", at(0, "burst", "", "INCRBY k 16", "-UNKNOWN"))
	add("", at(1, "burst", "", "GET k", "+1"))
	add("count", at(99, "burst", audit, "GET k", "+1"))

	add("", at(0, "bank", "", "TRANSFER t bank:0 bank:1 5", ":495"))
	add("repeat", at(1, "bank", "", "TRANSFER t bank:0 bank:1 5", ":495"))
	add("", at(1, "bank", "", "TRANSFER u bank:0 bank:1 5", "-UNAVAILABLE"))
	add("total", at(2, "bank", "", strings.Join(bankBalances(), " "), balances("495", "505")))
	add("posted", at(99, "bank", audit, "LOOKUP t", "*2 +state +posted"))
	add("refused", at(99, "bank", audit, "LOOKUP u", "_"))
	add("books", at(99, "bank", audit, strings.Join(bankBalances(), " "), balances("495", "505")))

	add("", at(0, "hold", "hold", "OPEN; HOLD", "*1 :3"))
	add("young", at(0.5, "hold", "view", "LOOKUP; BALANCE", held))
	add("old", at(2.5, "hold", "view", "LOOKUP; BALANCE", expired))

	add("", at(0, "watch", "swap", "SET swap 1", "*1 +OK"))
	add("rival", at(0, "watch", "swap", "SET swap 1", "_"))
	add("spoiled", at(0, "watch", "spoiled", "GET k", "_"))
	add("page", at(0, "scan", "page", "SCAN 0", scanPage(steadyKeys)))

	add("", at(0, "retry", "", "OPEN a 100; OPEN b 0", "*2 :1 :1"))
	add("", at(1, "retry", "", "CAPTURE h", "-UNKNOWN"))
	add("", at(2, "retry", "", "HOLD h a b 7", ":93"))
	add("other", at(2, "retry", "", "HOLD h a b 8", "-IDCONFLICT"))
	add("joined", at(3, "retry", "", "CAPTURE h", ":7"))

	add("", at(0, "sizes", "", "SET k 5/a", "+OK"))
	add("", at(0, "sizes", "", "SET k 9/b", "-UNKNOWN"))
	add("length", at(0, "sizes", "", "STRLEN k", ":5"))
	add("value", at(0, "sizes", "", "GET k", "+5/a"))

	add("", at(0, "ttl", "set", "SET k 1 PX 100", "+OK"))
	add("alive", at(0.05, "ttl", "", "EXISTS k", ":1"))
	add("dead", at(0.12, "ttl", "", "EXISTS k", ":0"))

	eval := func(second float64, resp string, lines ...string) op {
		o := at(second, "script", "", "EVAL source 0", resp)
		o.Commands[0] = append(o.Commands[0], lines...)
		return o
	}
	add("", at(0, "script", "", "OPEN a 100; OPEN b 0; SET x 1 GET", "*3 :1 :1 _"))
	add("", eval(1, "-ERR", "INCR n", "TRANSFER t a b 60", "FAIL"))
	add("unspent", at(2, "script", "read", "LOOKUP t", "_"))
	add("", eval(3, "-NOFUNDS", "SET y paid GET", "TRANSFER t a b 101"))
	add("unpaid", at(4, "script", "read", "GET y; LOOKUP t", "*2 _ *2 +state +refused"))
	add("ran", eval(5, ":1", "INCR n"))
	add("", at(6, "script", "", "GETEX x PXAT 9; RENAME x y", "*2 $1 1 +OK"))
	add("renamed", at(7, "script", "read", "PEXPIRETIME y", ":9"))

	for tenth := range 30 {
		add("", at(float64(tenth)/10, "probe", "", "SET p 1", "+OK"))
	}
	add("resumed", at(25, "probe", "", "SET p 1", "+OK"))
	add("", at(31, "probe", "", "SET p 1", "+OK"))
	add("stalled", at(41, "probe", "", "SET p 1", "-UNKNOWN"))
	h.Windows = []window{{siteLost, "", seconds(20), seconds(35)}, {noQuorum, "", seconds(40), seconds(50)}}

	named := map[string]*op{}
	for name, i := range index {
		named[name] = &h.Ops[i]
	}
	return h, named
}

func broken(h *history) map[promise]int {
	v := newVerdict("", io.Discard)
	judge(v, h)
	return v.failed
}

func TestAnHonestHistoryPasses(t *testing.T) {
	if h, _ := honest(); len(broken(h)) > 0 {
		t.Fatal(broken(h))
	}
}

func TestADoctoredReplyIsCaught(t *testing.T) {
	for _, lie := range []struct {
		what, op, reply string
		breaks          promise
	}{
		{"a torn read", "pair", "*2 $1 2 $1 1", linearizable},
		{"a stale read", "read", "$1 1", linearizable},
		{"a refused INCR is seen", "read", "$1 3", linearizable},
		{"a hold settles twice", "release", ":5", linearizable},
		{"an INCR applies twice", "count", "+2", once},
		{"an INCR is lost", "count", "_", durable},
		{"a refused INCR applies", "count", "+5", unavailable},
		{"an unknown INCR applies late", "count", "+17", unknown},
		{"a command overtakes", "first", ":17", inOrder},
		{"a repeat gets another outcome", "repeat", ":490", decidedOnce},
		{"money is seen in flight", "total", balances("495", "500"), conserved},
		{"an account is overdrawn", "total", balances("-1", "1001"), conserved},
		{"a transfer is lost", "posted", "_", durable},
		{"a refused transfer is posted", "refused", "*2 +state +posted", unavailable},
		{"a transfer moves twice", "books", balances("490", "510"), once},
		{"a hold expires early", "young", expired, expiry},
		{"a hold expires late", "old", held, expiry},
		{"a hold captures itself", "old", captured, expiry},
		{"two swaps win", "rival", "*1 +OK", watched},
		{"a change is missed", "spoiled", "*1 _", watched},
		{"a scan skips a key", "page", scanPage(steadyKeys - 1), scanned},
		{"a scan finds a deleted key", "page", "*2 +7 *1 +scan:gone:1", scanned},
		{"a retry gets a stale answer", "joined", "-NOHOLD", retried},
		{"a retry gets another command's answer", "other", ":93", retried},
		{"a light read overtakes a heavy write", "length", ":0", inOrder},
		{"a heavy write applies late", "value", "+9/b", inOrder},
		{"a key goes early", "alive", ":0", durable},
		{"a key is read after its deadline", "dead", ":1", keyDeadline},
		{"a failed script spends its id", "unspent", "*2 +state +posted", scripted},
		{"a refused order is marked paid", "unpaid", "*2 $4 paid *2 +state +refused", scripted},
		{"a script's refusal is forgotten", "unpaid", "*2 _ _", scripted},
		{"a script runs twice", "ran", ":2", scripted},
		{"a script fails for no reason", "ran", "-ERR", scripted},
		{"a renamed key loses its deadline", "renamed", ":-1", scripted},
		{"writes resume late", "resumed", "-UNAVAILABLE", resumption},
		{"a failover shows as an error", "resumed", "-UNKNOWN", pauseOnly},
		{"a minority writes", "stalled", "+OK", refusal},
		{"no answer comes", "stalled", "", deadline},
	} {
		h, named := honest()
		named[lie.op].Reply = parse(lie.reply)
		if got := broken(h); got[lie.breaks] == 0 {
			t.Errorf("%s: should break %q, but broke %v", lie.what, lie.breaks, got)
		}
	}
}

func TestALateAnswerIsExcusedOnlyIfItsGatewayWasDown(t *testing.T) {
	for gateway, want := range map[string]int{"nyc": 0, "den": 1} {
		h, named := honest()
		named["stalled"].Return += 11 * time.Second
		h.Windows = append(h.Windows, window{gatewayDown, gateway, seconds(42), seconds(52)})
		if got := broken(h)[deadline]; got != want {
			t.Errorf("with %s down: %d late answers, want %d", gateway, got, want)
		}
	}
}

func TestAKilledGatewayExcusesOnlyItsOwnConnections(t *testing.T) {
	for dialed, want := range map[float64]int{36: 0, 39: 1} {
		h, named := honest()
		named["stalled"].Reply, named["stalled"].Dialed = reply{}, seconds(dialed)
		h.Windows = append(h.Windows, window{gatewayKilled, "nyc", seconds(37), seconds(37)})
		if got := broken(h)[deadline]; got != want {
			t.Errorf("dialed at %v s: %d missing answers, want %d", dialed, got, want)
		}
	}
}

func TestAnUncheckedPromiseFailsAWholeRun(t *testing.T) {
	if summarize(io.Discard, nil, true) {
		t.Fatal("it passed with nothing checked")
	}
}
