package gateway

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/gateway/upstream"
	"holdout/internal/wire"
)

// Commands are deferred, withdrawn and given up, while batches and replies are lost or overtaken, and leaders fall.
// The seed fixes the commands and the faults, but not how they interleave. Nothing that is demanded depends on that.
func TestEachWriteRunsAsItsReplySaysWhateverBecomesOfItsBatch(t *testing.T) {
	seeds, err := strconv.Atoi(os.Getenv("SEEDS"))
	if err != nil {
		seeds = 8
	}
	for seed := range uint64(seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			playBatches(newWorld(t, unmetered), rand.New(rand.NewPCG(seed, 0)), rand.New(rand.NewPCG(seed, 1)))
		})
	}
}

// tally is a connection whose writes each leave a trace: an APPEND its number in one list, and an INCR a key of its own.
type tally struct {
	*client
	list     string
	commands []string
}

func (c *tally) sendSome(r *rand.Rand) {
	for range 1 + r.IntN(4) {
		n, command := len(c.commands), ""
		switch r.IntN(10) {
		case 0, 1, 2:
			command = fmt.Sprintf("INCR %s:%d", c.list, n)
		case 3, 4:
			command = fmt.Sprintf("APPEND %s %d=,", c.list, n)
		case 5:
			command = fmt.Sprintf("APPEND %s %d=%s,", c.list, n, mebibyte[:2*ordinaryBytes])
		case 6:
			command = fmt.Sprintf("SET large %s", mebibyte[:[]int{2 * ordinaryBytes, 2 * ordinaryBytes, upstream.HeavyBytes}[r.IntN(3)]])
		case 7:
			command = "GET long"
		default:
			command = "GETEX long PERSIST"
		}
		c.commands = append(c.commands, command)
		c.send(command)
	}
}

func playBatches(w *world, r, fates *rand.Rand) {
	w.connect().send("SET long " + mebibyte[:4*loneGuess]).expect("OK")
	var dead cluster.Process
	heeded := 1 << 30 // so many more batches reach the leader
	w.direct(func(p parcel) fate {
		if p.peer == dead {
			return drop
		}
		switch p.message.(type) {
		case *wire.Batch:
			if heeded--; heeded < 0 {
				return drop
			}
			return []fate{pass, pass, pass, pass, pass, pass, hold, drop}[fates.IntN(8)]
		case *wire.Replies:
			return []fate{pass, hold, hold, hold, hold, hold, hold, drop}[fates.IntN(8)]
		}
		return pass
	})
	deliverSome := func() {
		w.do(func() {
			held := w.held
			w.held = nil
			for _, i := range fates.Perm(len(held)) {
				if fates.IntN(4) == 0 {
					w.held = append(w.held, held[i])
				} else {
					held[i].deliver()
				}
			}
		})
	}
	pause := func() { time.Sleep(2 * time.Millisecond) }
	rarity := 2 << r.IntN(4)
	age := func() {
		if r.IntN(rarity) == 0 {
			w.clock.jump(w.layout.Settings.CommandDeadline * 2 / 5)
		}
	}
	var all []*tally
	for range 4 {
		w.do(func() { heeded = 1 + r.IntN(3) })
		for range 3 {
			all = append(all, &tally{client: w.connect(), list: fmt.Sprint("list", len(all))})
		}
		for range 6 {
			all[len(all)-1-r.IntN(3)].sendSome(r)
			if pause(); r.IntN(4) == 0 {
				all[r.IntN(len(all))].sendSome(r)
			}
			age()
		}
		for range r.IntN(4) {
			deliverSome()
			age()
			pause()
			var next cluster.Process
			w.do(func() {
				dead, next = w.leader, map[cluster.Process]cluster.Process{"ash/log": "chi/log", "chi/log": "ash/log"}[w.leader]
			})
			w.await("the silence to be noticed", func() bool { w.clock.jump(upstream.Silence); return w.server.Status().Leader == "" })
			w.do(func() { w.leader, w.term, dead, heeded = next, w.term+1, "", r.IntN(4)/3 })
			w.clock.jump(upstream.HelloEvery)
			w.await("the next leader", func() bool { return w.server.Status().Leader == next.Place() })
			pause()
		}
		w.do(func() { heeded = 1 << 30 })
		for range 8 {
			w.clock.jump(upstream.HelloEvery)
			deliverSome()
			time.Sleep(tickEvery)
		}
	}
	w.release()
	for _, c := range all {
		c.judge()
	}
}

// judge reads the replies, and then the traces on the same connection, which puts that behind any UNKNOWN write.
func (c *tally) judge() {
	replies := make([]string, len(c.commands))
	for n := range replies {
		replies[n] = c.read()
	}
	ends, length, last := map[int]int{}, 0, -1
	for item := range strings.SplitAfterSeq(c.send("GET "+c.list).read(), ",") {
		if number, _, ok := strings.Cut(item, "="); ok {
			n, _ := strconv.Atoi(number)
			if length += len(item); n <= last {
				c.t.Errorf("in %s, command %d ran after %d", c.list, n, last)
			}
			ends[n], last = length, n
		}
	}
	for n, command := range c.commands {
		var effect string // as the reply would be
		switch words := strings.Fields(command); {
		case words[0] == "INCR":
			effect = c.send("GET " + words[1]).read()
		case words[0] != "APPEND":
			continue
		case ends[n] == 0:
			effect = "nil"
		default:
			effect = strconv.Itoa(ends[n])
		}
		unknown, refused := strings.HasPrefix(replies[n], "-UNKNOWN"), strings.HasPrefix(replies[n], "-UNAVAILABLE")
		twice := strings.HasPrefix(command, "INCR") && effect != "1" && effect != "nil"
		if twice || !unknown && effect != replies[n] && !(refused && effect == "nil") {
			c.t.Errorf("%.30s was answered %q, and has left %s", command, replies[n], effect)
		}
	}
}

// The INCR follows a deferred command, so the gateway takes it back and sends it anew. Its first copy is in the batch
// that is changed for the third leader, and must not run.
func TestWhatWasTakenBackDoesNotRunWhenALeaderIsSpared(t *testing.T) {
	t.Parallel()
	w := newWorld(t, unmetered)
	long := mebibyte[:4*loneGuess]
	w.connect().send("SET long " + long).expect("OK")
	var dead cluster.Process
	var first uint64 // the batch with the command that is deferred
	large := false   // this leader has been sent the large command
	w.direct(func(p parcel) fate {
		switch m := p.message.(type) {
		case *wire.Batch:
			if first == 0 && len(m.Commands) > 0 {
				first = m.Number
			} else if first != 0 && m.Number > first && w.term <= upstream.MostFallen {
				large = large || p.peer == w.leader && slices.ContainsFunc(m.Commands, func(c engine.Command) bool { return c.Size() > ordinaryBytes })
				return drop
			}
		case *wire.Replies:
			if m.Number == first && !large {
				return hold
			}
		}
		if p.peer == dead {
			return drop
		}
		return pass
	})
	awaitLarge := func() {
		w.await("the leader to have the large command", func() (has bool) {
			w.do(func() { has = large })
			return has
		})
	}
	c := w.connect().send("GETDEL long")
	w.awaitHeld(1)
	c.send("INCR n", "SET k "+mebibyte[:2*ordinaryBytes])
	awaitLarge()
	w.do(func() { w.held[0].deliver() })
	w.await("the deferral", func() bool { return w.server.snapshot().Counts.Deferred > 0 })
	for _, next := range []cluster.Process{"chi/log", "ash/log"} {
		awaitLarge()
		w.do(func() { dead = w.leader })
		w.await("the silence to be noticed", func() bool { return w.server.Status().Leader == "" })
		w.do(func() { w.leader, w.term, dead, large = next, w.term+1, "", false })
	}
	c.read() // each large command may have been withdrawn
	c.expect("1")
	c.read()
	c.send("GET n").expect("1")
}
