package gateway

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"holdout/internal/wire"
)

// newSlowWorld has stores that apply nothing, so that a bulk load gets only so many bytes a second, after its first command.
func newSlowWorld(t *testing.T, rate int) *world {
	w := newWorld(t, func(l *limits) { l.leastWindow, l.stores.Start, l.leastLoad = 1, 1, rate })
	w.do(func() { w.debt = math.MaxUint8 })
	w.await("the gateway to hear of the debt", func() bool {
		return slices.ContainsFunc(seen[*wire.Standing](w), func(m *wire.Standing) bool { return m.Leading && m.CompactionDebt > 0 })
	})
	return w
}

// newWorldInDebt has a gateway in which a write that is slowed never leaves.
func newWorldInDebt(t *testing.T) *world {
	w := newSlowWorld(t, 0)
	w.server.shards.each(func(sh *shard) { sh.router.Stores.Add(1) })
	return w
}

func TestCompactionDebtSlowsABulkLoadAndNoPayment(t *testing.T) {
	w := newWorldInDebt(t)
	loader, payer := w.connect(), w.connect()
	loader.write(strings.Repeat(frames("SET bulk "+mebibyte[:1000]), 20))
	payer.send("OPEN alice 100").expect("1")
	payer.send("OPEN bob 0").expect("1")
	payer.send("TRANSFER t1 alice bob 1", "HOLD h alice bob 2", "TRANSFER t2 alice bob 3").expect("99", "97", "94")
	if sent := commandsIn(seen[*wire.Batch](w)); sent >= 20 {
		t.Errorf("%d commands have been sent", sent)
	}
}

// connectPayer gives a connection that has opened two accounts, and has yet to pay.
func (w *world) connectPayer() *client {
	c := w.connect()
	c.send("OPEN alice 1000000").expect("1")
	c.send("OPEN bob 0").expect("1")
	return c
}

func transfers(first, count int) (commands []string) {
	for i := range count {
		commands = append(commands, fmt.Sprintf("TRANSFER t%d alice bob 1", first+i))
	}
	return commands
}

func TestAConnectionThatPaysIsNotSlowedForAStore(t *testing.T) {
	small, large := "SET note "+mebibyte[:1000], "SET receipt "+mebibyte[:200_000]
	var wallet []string
	for i := range 200 {
		wallet = append(wallet, small, fmt.Sprintf("OPEN customer%d 0", i), small, transfers(i, 1)[0])
	}
	for name, commands := range map[string][]string{
		"writes before and between its payments": wallet,
		"a large value among them":               append(append(transfers(0, 10), large), transfers(10, 1)...),
		"a large value between each two":         {transfers(0, 1)[0], large, transfers(1, 1)[0], large, transfers(2, 1)[0]},
		"a payroll":                              append(append([]string{"MULTI"}, transfers(0, 2000)...), "EXEC", small, "TRANSFER last alice bob 1"),
	} {
		t.Run(name, func(t *testing.T) {
			payer := newWorldInDebt(t).connectPayer().send(commands...)
			for _, command := range commands {
				if reply := payer.read(); strings.HasPrefix(reply, "-") {
					t.Fatalf("%.40s got %s", command, reply)
				}
			}
		})
	}
}

func TestStrayPaymentsDoNotExemptABulkLoad(t *testing.T) {
	const valueBytes = 60_000
	for name, payments := range map[string]int{"one payment ahead of it": 1, "a connection that used to pay": 500} {
		t.Run(name, func(t *testing.T) {
			w := newWorldInDebt(t)
			loader := w.connectPayer().send(transfers(0, payments)...)
			for range payments {
				loader.expect("...")
			}
			before := commandsIn(seen[*wire.Batch](w))
			go loader.socket.Write([]byte(strings.Repeat(frames("SET bulk "+mebibyte[:valueBytes]), 100))) // it ends with the connection
			w.await("the load to be slowed", func() bool {
				claims := 0
				w.server.shards.each(func(sh *shard) { claims += sh.gates.stores.waiting.Len() })
				return claims > 0
			})
			if sent := commandsIn(seen[*wire.Batch](w)) - before; sent*valueBytes > fullAllowance {
				t.Errorf("%d values of %d bytes have been sent", sent, valueBytes)
			}
		})
	}
}

// newWorldInDebt fills the window by hand. Here only the leader's word of the debt holds the load back.
func TestABulkLoadWaitsUntilTheDebtIsPaid(t *testing.T) {
	const commands = 20
	w := newSlowWorld(t, 0)
	loader := w.connect()
	loader.write(strings.Repeat(frames("SET bulk "+mebibyte[:1000]), commands))
	loader.expect("OK")
	heard := len(seen[*wire.Standing](w))
	w.await("some time to pass", func() bool { return len(seen[*wire.Standing](w)) >= heard+10 })
	if passed := w.server.snapshot().Gates["stores"].Commands; passed != 1 {
		t.Errorf("%d commands have passed the stores' gate", passed)
	}
	w.do(func() { w.debt = 0 })
	loader.expect(slices.Repeat([]string{"OK"}, commands-1)...)
}

func TestStatusTellsAtWhichGateCommandsWait(t *testing.T) {
	w := newSlowWorld(t, 100_000)
	set := "SET bulk " + mebibyte[:10_000]
	w.connect().send(set, set, set).expect("OK", "OK", "OK")
	w.connect().send("GET k").expect("nil")
	gates := w.server.snapshot().Gates
	if g := gates["stores"]; g.Commands != 3 || g.QueuedSeconds == 0 || g.WaitSeconds == 0 || g.WindowBytes == 0 {
		t.Errorf("the stores' gate reports %+v", g)
	}
	if g := gates["reads"]; g.Commands != 1 || g.QueuedSeconds > 0 || g.UnderWayBytes != 0 {
		t.Errorf("the gate for reads reports %+v", g)
	}
	if large, small := gates["large_writes"].Commands, gates["writes"].Commands; large != 3 || small != 0 {
		t.Errorf("%d large writes have passed, and %d small ones", large, small)
	}
}
