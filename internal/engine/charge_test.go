package engine

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"holdout/internal/engine/command"
	"holdout/internal/engine/glob"
	"holdout/internal/engine/schema"
	"holdout/internal/format"
)

// onOneKey has each command of the table in the forms that do most to a stored value, hold or account.
// The key k has the longest value, h is a hold between accounts with the longest names, and a and b are accounts.
var onOneKey = []string{
	"TRANSFER t a b 1", "TRANSFER h a b 1", "BALANCE a", "HOLD t a b 1", "CAPTURE h", "CAPTURE h 1000", "RELEASE h", "LOOKUP h", "OPEN a 1",
	"POST t LEGS a b ALL", "POST t HOLD h LEGS a b 1", "POST t REFUND h LEGS b a 1", "ADJUST t h 2", "ALTER t a FLOOR 1", "ACCOUNT a", "OPEN a 1 STRICT",
	"GET k", "SET k v GET", "SET k v NX GET", "SET k v KEEPTTL", "MGET k", "MSET k v", "SETNX k v", "MSETNX k v", "SETEX k 9 v", "PSETEX k 9 v",
	"GETSET k v", "GETEX k", "GETEX k EX 900", "GETEX k PERSIST", "GETEX k PXAT 1", "GETDEL k", "STRLEN k", `APPEND k ""`, "APPEND k v",
	"SETRANGE k 0 v", "SETRANGE j 1000000 v", "GETRANGE k 0 -1", "SUBSTR k 0 0", "INCR k", "DECR j", "INCRBY j 1", "DECRBY k 1", "INCRBYFLOAT k 1", "INCRBYFLOAT j 1",
	"EXISTS k", "TOUCH k", "TYPE k", "DEL k", "UNLINK k", "RENAME k j", "RENAMENX k j", "COPY k j REPLACE", "WATCH k",
	"EXPIRE k 900", "PEXPIRE k 900000", "EXPIREAT k 9000000000", "PEXPIREAT k 9000000000000", "PERSIST k", "TTL k", "PTTL k", "EXPIRETIME k", "PEXPIRETIME k", "TIME", "RESEND", "IMPORT ACCOUNT 0 a",
}

// allocated is what running c takes, with its reply and effects thrown away.
func (w *world) allocated(c Command) int {
	w.failOver()
	w.fetch(func() [][]byte { return Missing([]Command{c}, w.x) })
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	w.x.Run(c)
	runtime.ReadMemStats(&after)
	return int(after.TotalAlloc - before.TotalAlloc)
}

// The leader has whole records, whatever a command's limit, of the keys that were written lately.
func TestNoCommandAllocatesMuchMoreThanItIsCharged(t *testing.T) {
	for _, v := range []format.Version{format.Oldest, format.Newest} {
		t.Run(fmt.Sprint("format-", v), func(t *testing.T) { checkAllocations(t, v) })
	}
}

func checkAllocations(t *testing.T, v format.Version) {
	const times = 32
	slack := 256 << 10
	w := newWorld(t)
	w.x.Activate(v)
	payer, payee := strings.Repeat("p", MaxNameBytes), strings.Repeat("q", MaxNameBytes)
	w.expect("SET k "+mebibyte+" EX 100", "OK")
	for _, account := range []string{"a", "b", payer, payee} {
		w.expect("OPEN "+account+" 100000", "1")
	}
	w.expect("HOLD h "+payer+" "+payee+" 1", "99999")
	check := func(what string, c Command) {
		cost := c.Cost()
		for _, limit := range []int{command.ShortValueBytes, MaxValueBytes} {
			charged := cost.Fixed + min(cost.Values*limit, MaxLogBytes)
			if got := w.allocated(c.Limited(limit)); got > times*charged+slack {
				t.Fatalf("%.60s is charged %d bytes, and allocates %d", what, charged, got)
			}
		}
	}
	script := func(source string, args int) Command {
		c, err := Script([]byte(source), words("k j t h a b"), make([][]byte, args), false)
		if err != nil {
			t.Fatal(err)
		}
		return c
	}
	repeated := func(count int, cmds ...Command) Command { return Transaction(slices.Repeat(cmds, count), nil) }
	for _, spec := range command.Table {
		if !slices.ContainsFunc(onOneKey, func(line string) bool { return command.IsWord(words(line)[0], spec.Name) }) {
			t.Errorf("add %s to onOneKey", spec.Name)
		}
	}
	for _, line := range onOneKey {
		c, undo := mustParse(t, line), mustParse(t, "RENAME j k")
		check(line, c)
		for _, count := range []int{3, 300, MaxWeight / 4} { // a fault shows before it exhausts the machine
			check(fmt.Sprint(count, " of ", line, " in a MULTI"), repeated(count, c))
			check(fmt.Sprint(count, " of ", line, ", each undone"), repeated(count, c, undo))
		}
		check("a MULTI full of "+line, repeated(MaxWeight/max(c.Weight(), 1), c))
		many := strings.Repeat(line+"\n", MaxScriptBytes/(len(line)+1)-1) + line
		check("a script full of "+line, script(many, 0))
		check("a MULTI of scripts full of "+line, repeated(200, script(many, 0)))
	}
	name := " " + strings.Repeat("n", MaxNameBytes)
	for start, part := range map[string]string{
		"MGET": " k", "EXISTS": " k", "TOUCH": name, "DEL": " k", "UNLINK": name, "WATCH": name, "BALANCE": " a",
		"MSET": " k v", "MSETNX": name + " v", "TRANSFER t": " a b 1", "TRANSFER u": " " + payer + " " + payee + " 1",
	} {
		check("the longest "+start, mustParse(t, start+strings.Repeat(part, MaxWeight)))
	}
	var captures []Command
	for n := range 1000 {
		payer, payee := fmt.Sprintf("%01024d", 2*n), fmt.Sprintf("%01024d", 2*n+1)
		w.execute(Transaction([]Command{mustParse(t, "OPEN "+payer+" 1"), mustParse(t, "OPEN "+payee+" 0"), mustParse(t, fmt.Sprint("HOLD ", n, " ", payer, " ", payee, " 1"))}, nil))
		w.commit()
		captures = append(captures, mustParse(t, fmt.Sprint("CAPTURE ", n)))
	}
	check("a constant of many items", repeated(2, Constant(Array(make([]Reply, 30000)...)), mustParse(t, "INCR j")))
	check("scripts of many arguments", repeated(8, script("TIME", 30000)))
	all := Transaction(captures, nil)
	if charged, got := all.Cost().Fixed, w.allocated(all.Chained(1)); got > times*charged+slack {
		t.Fatalf("before they have paid for their names, the captures are charged %d bytes, and allocate %d", charged, got)
	}
	w.failOver()
	need := w.execute(all.Chained(1)).Need()
	paid := all.Chained(1).Limited(2 * need.Longest) // as a gateway sends it again
	if charged, got := all.Cost().Fixed+need.Total, w.allocated(paid); need.Total == 0 || got > times*charged+slack {
		t.Fatalf("once they have paid, the captures are charged %d bytes, and allocate %d", charged, got)
	}
	if got := show(w.execute(mustParse(t, "LOOKUP 999"))); !strings.Contains(got, `"state" "captured"`) {
		t.Fatalf("once they have paid, the last hold is %.60s", got)
	}
}

// Each would hold up the executor for as long as its arguments take to unpack, and an empty one travels as one byte.
func TestTheArgumentsOfScriptsAreCharged(t *testing.T) {
	c, _ := Script([]byte("TIME"), nil, make([][]byte, 30000), false)
	if reply, _ := Transaction(slices.Repeat([]Command{c}, 600), nil).Constant(); show(reply) != show(command.ReplyTooCostly) {
		t.Errorf("600 of them give %s", show(reply))
	}
	newWorld(t).do(c)
}

// A command may be found that copies without asking. These do, since they have not passed Transaction.
func TestATransactionThatRunsAwayIsStopped(t *testing.T) {
	w := newWorld(t)
	pad, del := mustParse(t, "SETRANGE k 1000000 v").Body, mustParse(t, "DEL k").Body
	c := command.Draft{Code: command.OpExec, Values: slices.Repeat([][]byte{pad, del}, 300)}.Pack()
	if got := w.allocated(c); got > 3*MaxBytes || w.x.Size() > 0 {
		t.Errorf("it has allocated %d MiB, and left %d bytes of effects", got>>20, w.x.Size())
	}
	payer, payee := strings.Repeat("p", MaxNameBytes), strings.Repeat("q", MaxNameBytes)
	w.expect("OPEN "+payer+" 10000", "1")
	w.expect("OPEN "+payee+" 0", "1")
	longest := mustParse(t, "TRANSFER t"+strings.Repeat(" "+payer+" "+payee+" 1", MaxWeight-1))
	if got := show(w.do(Transaction([]Command{longest, mustParse(t, "INCR n")}, nil))); got != "[1, 1]" {
		t.Errorf("a legal one that copies 20 MB gives %.80s", got)
	}
}

// CONFIG GET matches each of thousands of patterns with a few short names.
func TestMatchReadsNoMoreOfAPatternThanTheNameCanUse(t *testing.T) {
	pattern := []byte(strings.Repeat("?", MaxNameBytes))
	if allocations := testing.AllocsPerRun(10, func() { glob.Match(pattern, []byte("save")) }); allocations > 5 {
		t.Errorf("%v allocations", allocations)
	}
}

func TestACommandKeepsLittleMoreThanItsSize(t *testing.T) {
	script, _ := Script([]byte("TIME"), nil, make([][]byte, 30000), false)
	for _, c := range []Command{script, mustParse(t, "TRANSFER t"+strings.Repeat(" a b 1", MaxWeight))} {
		if cap(c.Body) > c.Size()*3/2 {
			t.Errorf("one of %d bytes keeps %d", c.Size(), cap(c.Body))
		}
	}
}

type panicking struct{}

func (panicking) Run(r *ScriptRun) (Reply, bool) {
	r.Call(words("TRANSFER t a b 5"))
	panic("a bug")
}

func TestACommandThatPanicsCostsOnlyItself(t *testing.T) {
	w := newWorld(t)
	w.expect("OPEN a 10", "1")
	w.expect("OPEN b 0", "1")
	var faults []any
	w.x.Interpret(panicking{})
	w.x.Contain(func(fault any) { faults = append(faults, fault) })
	bad, _ := Script(nil, words("t a b"), nil, false)
	incr := mustParse(t, "INCR n")
	replies, _ := w.runBatch(Batch{Stream: w.x.Register(), Number: 1, Commands: []Command{incr, Transaction([]Command{incr, bad}, nil), incr}})
	if got, want := show(Array(replies...)), show(Array(Integer(1), replyFault, Integer(2))); got != want || len(faults) != 1 {
		t.Fatalf("got %s, and the faults %v", got, faults)
	}
	w.commit()
	w.expect("BALANCE a b", "[[10, 0], [0, 0]]")
	w.expect("LOOKUP t", "nil")
}

func TestAnExpiryOutlastsTheScriptThatWasToldOfIt(t *testing.T) {
	for _, settle := range []string{"CAPTURE h", "RELEASE h"} {
		w := newWorld(t)
		w.expect("OPEN a 10", "1")
		w.expect("OPEN b 0", "1")
		w.expect("HOLD h a b 7 EX 1", "3")
		w.wait(2 * time.Second)
		c, _ := Script([]byte("TRANSFER t a b 1\n"+settle), words("h t a b"), nil, false)
		if got := show(w.do(c)); got != show(replySettled(schema.StateExpired)) {
			t.Fatalf("%s: got %s", settle, got)
		}
		w.expect("BALANCE a b", "[[10, 0], [0, 0]]")
		w.expect("LOOKUP h", `{"state" "expired" "amount" "7" "from" "a" "to" "b" "legs" "1" "time" "1800000000000" "user" "" "memo" "" "cursor" "1800000000000-3" "captured" "0"}`)
	}
}
