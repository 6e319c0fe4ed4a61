package gateway

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"holdout/internal/engine"
	"holdout/internal/gateway/session"
	"holdout/internal/gateway/upstream"
	"holdout/internal/wire"
)

// Sessions merge BALANCE commands that arrive together. However the input is cut and merged, a client must not be able to tell.
func TestPipelinedBalancesEachGetTheirOwnReply(t *testing.T) {
	const accounts = 20
	w := newWorld(t)
	c, dice := w.connect(), rand.New(rand.NewPCG(1, 2))
	name := func(n int) string { return fmt.Sprint(strings.Repeat("a", n*n), n) }
	var commands, replies []string
	add := func(command, reply string) { commands, replies = append(commands, command), append(replies, reply) }
	available, missing := slices.Repeat([]int{1000}, accounts), "nil"
	for n := range accounts {
		add("OPEN "+name(n)+" 1000", "1")
	}
	balance := func() (command, reply string) {
		var names, items []string
		for range 1 + dice.IntN(4)*dice.IntN(2) {
			n := dice.IntN(accounts + 2)
			if names, items = append(names, name(n)), append(items, missing); n < accounts {
				items[len(items)-1] = fmt.Sprintf("[%d 0]", available[n])
			}
		}
		return []string{"BALANCE ", "balance "}[dice.IntN(2)] + strings.Join(names, " "), "[" + strings.Join(items, " ") + "]"
	}
	for i := range 2000 {
		switch roll := dice.IntN(100); {
		case i == 1000:
			add("HELLO 3", "{server...")
			missing = "null"
		case roll == 0 && i > 500: // until then they take the read path
			available[0], available[1] = available[0]-1, available[1]+1
			add(fmt.Sprint("TRANSFER id", i, " ", name(0), " ", name(1), " 1"), fmt.Sprint(available[0]))
		case roll == 1:
			add("PING", "PONG")
		case roll == 2:
			add("BALANCE", "-ERR wrong number...")
		case roll == 3:
			command, reply := balance()
			add("MULTI", "OK")
			add(command, "QUEUED")
			add(command, "QUEUED")
			add("EXEC", "["+reply+" "+reply+"]")
		default:
			add(balance())
		}
	}
	c.send(commands[:accounts]...).expect(replies[:accounts]...)
	for from := accounts; from < len(commands); from += 100 {
		to := min(from+100, len(commands))
		c.send(commands[from:to]...).expect(replies[from:to]...)
	}
	if counted := w.server.Status().Counts.Commands; counted != uint64(len(commands)) {
		t.Errorf("%d commands were counted, of %d", counted, len(commands))
	}
}

func TestEachOfThePipelinedBalancesIsRefusedAtTheirDeadline(t *testing.T) {
	const reads = 40
	w := newWorld(t)
	w.direct(func(p parcel) fate { return max(every[*wire.Read](drop)(p), every[*wire.Batch](drop)(p)) })
	c := w.connect().send(append(slices.Repeat([]string{"BALANCE a"}, reads), "PING")...)
	w.awaitWaiting(reads + 1)
	w.passDeadline()
	c.expect(append(slices.Repeat([]string{"-UNAVAILABLE..."}, reads), "PONG")...)
	if counted := w.server.Status().Counts.Unavailable; counted != reads {
		t.Errorf("%d refusals were counted, of %d", counted, reads)
	}
}

func TestMergingGainsAHostNoLargerShareOfAQueue(t *testing.T) {
	const merged, room, bytes = 14, 3000, 128
	sh, path := newBareShard(t), &modelPath{leaderless: true}
	sh.now, sh.gates.reads.path = time.Hour, path
	queueUp := func(host byte, beyondFirst uint8) *pipeline {
		p := &pipeline{shard: sh, host: netip.AddrFrom4([4]byte{10, 0, 0, host}), hostUsage: new(hostUsage)}
		call := upstream.Call{Command: engine.Constant(engine.OK), Merged: beyondFirst, Cost: engine.Cost{Fixed: bytes * (1 + int(beyondFirst))}, Deadline: sh.now + sh.deadline}
		p.admitAll(slices.Repeat([]session.Request{{Call: call, Came: sh.now}}, room))
		p.advance()
		return p
	}
	merging, plain := queueUp(1, merged-1), queueUp(2, 0)
	path.leaderless = false
	sh.gates.reads.window.Pin(room * bytes)
	sh.gates.reads.serve()
	if a, b := int(merging.next)*merged, int(plain.next); a < room/2 || a+b < room || max(a-b, b-a) > merged+4 {
		t.Errorf("the host that merges has sent %d commands, and the other %d", a, b)
	}
}

// GETs are merged once the connection has read many short values. Long ones may then turn up among them.
func TestPipelinedGETsEachGetTheirOwnReply(t *testing.T) {
	w, dice := newWorld(t, unmetered), rand.New(rand.NewPCG(1, 2))
	values := map[string]string{"none": "nil", "a": "1", "b": mebibyte[:100], "long": mebibyte[:20_000], "huge": mebibyte}
	w.connect().send("MSET a 1 b " + values["b"] + " long " + values["long"] + " huge " + mebibyte).expect("OK")
	for _, surprise := range []string{"", "GET long", "GET huge", "INCR n", "BALANCE nobody", "GET", "MULTI"} {
		c := w.connect()
		c.send(slices.Repeat([]string{"GET a"}, 20)...).expect(slices.Repeat([]string{"1"}, 20)...)
		before := w.server.snapshot().Gates["reads"].Commands
		var commands, replies []string
		for i := range 100 {
			key := []string{"none", "a", "b"}[dice.IntN(3)]
			commands, replies = append(commands, "get "+key), append(replies, values[key])
			switch {
			case i != 51 || surprise == "":
			case surprise == "MULTI":
				commands, replies = append(commands, "MULTI", "GET a", "GET a", "EXEC"), append(replies, "OK", "QUEUED", "QUEUED", "[1 1]")
			case strings.HasPrefix(surprise, "GET "): // together they are too large for the log
				commands = slices.Concat(commands, []string{"SET k v"}, slices.Repeat([]string{surprise}, 6), []string{"SET k v"})
				replies = slices.Concat(replies, []string{"OK"}, slices.Repeat([]string{values[surprise[4:]]}, 6), []string{"OK"})
			default:
				commands, replies = append(commands, surprise), append(replies, map[string]string{"INCR n": "1", "BALANCE nobody": "[nil]", "GET": "-ERR wrong number..."}[surprise])
			}
		}
		c.send(commands...).expect(replies...)
		if passed := w.server.snapshot().Gates["reads"].Commands - before; surprise == "" && passed != 100 {
			t.Errorf("100 commands count as %d", passed)
		}
	}
}

func TestMergedGETsAreEachRefused(t *testing.T) {
	w := newWorld(t)
	c := w.connect()
	c.send(slices.Repeat([]string{"GET k"}, 20)...).expect(slices.Repeat([]string{"nil"}, 20)...)
	w.direct(every[*wire.Read](drop))
	c.send(slices.Repeat([]string{"GET k"}, 10)...)
	w.awaitWaiting(10)
	w.server.shards.each(func(sh *shard) {
		if requests := sh.pipelines.all()[0].requests.Len(); requests != 2 {
			t.Errorf("ten GETs are %d requests", requests)
		}
	})
	w.passDeadline()
	c.expect(slices.Repeat([]string{"-UNAVAILABLE..."}, 10)...)
}
