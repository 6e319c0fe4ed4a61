package gateway

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"holdout/internal/logpos"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/gateway/upstream"
	"holdout/internal/wire"
)

func commandsIn(batches []*wire.Batch) (count int) {
	for _, b := range batches {
		count += len(b.Commands)
	}
	return count
}

func TestFailoverAppliesEachWriteOnce(t *testing.T) {
	w := newWorld(t)
	c := w.connect()
	w.direct(every[*wire.Replies](hold))
	c.send("INCR n", "INCR n") // executed, but the leader dies before it answers
	w.await("execution", func() bool { return commandsIn(seen[*wire.Batch](w)) >= 2 })
	w.direct(func(p parcel) fate {
		if p.peer == "ash/log" {
			return drop
		}
		return pass
	})
	c.send("INCR n") // lost on the way, or never sent
	w.await("the silence to be noticed", func() bool { return w.server.Status().Leader == "" })
	c.send("INCR n")
	w.do(func() { w.leader, w.term = "chi/log", 2 })
	c.expect("1", "2", "3", "4")
	w.release() // the old leader's replies turn up after all
	c.send("INCR n", "GET n").expect("5", "5")
}

// beUnreliable changes the leader at one in so many requests and answers, and loses one in so many.
func (w *world) beUnreliable(perFailover, perLoss int) {
	random := rand.New(rand.NewPCG(1, 2))
	w.direct(func(p parcel) fate {
		switch p.message.(type) {
		case *wire.Batch, *wire.Replies, *wire.Read, *wire.Fetched:
			if random.IntN(perFailover) == 0 {
				w.leader, w.term = []cluster.Process{"ash/log", "chi/log"}[w.term%2], w.term+1
			}
			if random.IntN(perLoss) == 0 {
				return drop
			}
		}
		return pass
	})
}

func TestLossAndChangesOfLeaderKeepOrder(t *testing.T) { keepOrderThroughLosses(newWorld(t)) }

func keepOrderThroughLosses(w *world) {
	w.beUnreliable(40, 12)
	var clients sync.WaitGroup
	for id := range 8 {
		c, key, random := w.connect(), strconv.Itoa(id), rand.New(rand.NewPCG(3, uint64(id)))
		clients.Go(func() {
			c.send("SET " + key + " 0").expect("OK")
			var due []string
			for n, step := 0, 0; step < 120; step++ {
				if random.IntN(4) == 0 {
					n++
					c.send("INCR " + key)
				} else {
					c.send("GET " + key)
				}
				if due = append(due, strconv.Itoa(n)); random.IntN(8) == 0 {
					taken := random.IntN(len(due) + 1)
					c.expect(due[:taken]...)
					due = due[taken:]
				}
			}
			c.expect(due...)
		})
	}
	clients.Wait()
}

func TestLargeRepliesComeInSmallStepsAndInOrder(t *testing.T) {
	w, value := newWorld(t), strings.Repeat("v", 256<<10)
	w.connect().send("SET big " + value).expect("OK")
	w.direct(every[*wire.Batch](hold))
	c, other := w.connect(), w.connect()
	c.write(strings.Repeat(frames("INCR n", "GET big"), 40) + strings.Repeat(frames("INCR n"), 2*upstream.MaxBatchCommands))
	w.await("all to be sent", func() bool { return commandsIn(seen[*wire.Batch](w)) > 80+2*upstream.MaxBatchCommands })
	w.release()
	c.send("GET n")
	other.send("INCR m", "INCR m").expect("1", "2")
	for n := 1; n <= 40+2*upstream.MaxBatchCommands; n++ {
		if c.expect(strconv.Itoa(n)); n <= 40 {
			c.expect(value)
		}
	}
	c.expect(strconv.Itoa(40 + 2*upstream.MaxBatchCommands))
	for _, m := range seen[*wire.Replies](w) {
		if size := engine.Array(m.Replies...).Size(); size > 5<<20 {
			t.Fatalf("one batch logged %d bytes of replies", size)
		}
	}
}

func TestLostBatchIsSentAgain(t *testing.T) {
	for name, script := range map[string]func(parcel) fate{"batch": every[*wire.Batch](hold), "replies": every[*wire.Replies](hold)} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.direct(script)
			c := w.connect().send("INCR n")
			w.awaitHeld(1)
			w.direct(nil)
			c.send("INCR n").expect("1", "2")
		})
	}
}

func TestSlowLinkGetsNoRepeats(t *testing.T) {
	w := newWorld(t)
	w.direct(func(p parcel) fate { // all on the Bulk lane is held up
		if hello, ok := p.message.(*wire.Hello); ok && hello.Echo != 0 {
			return hold
		}
		return every[*wire.Batch](hold)(p)
	})
	c := w.connect().send("INCR n")
	w.awaitHeld(4) // the batch, and three probes
	w.release()
	c.expect("1")
	c.send("INCR n").expect("2")
	if sent := commandsIn(seen[*wire.Batch](w)); sent != 2 {
		t.Fatalf("2 commands were sent %d times", sent)
	}
}

func TestWriteWithoutLeaderIsRefusedWithCertainty(t *testing.T) {
	for name, leader := range map[string]cluster.Process{"nobody leads": "", "the leader refuses": "ash/log"} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.do(func() { w.leader, w.refusal = leader, "start dal or sjc" })
			explained := func() bool {
				s := w.server.Status()
				return !s.Writable && strings.Contains(s.Reason, "start dal or sjc")
			}
			w.await("the reason", explained)
			c := w.connect().send("INCR n", "GET n", "PING")
			w.awaitWaiting(3)
			w.server.shards.all[0].age(w.server.shards.deadline)
			if got := c.read(); !strings.HasPrefix(got, "-UNAVAILABLE no safe leader") || !strings.Contains(got, "start dal or sjc") {
				t.Fatalf("got %q", got)
			}
			c.expect("-UNAVAILABLE...", "PONG")
			w.do(func() { w.leader, w.refusal = "ash/log", "" })
			c.send("INCR n").expect("1")
		})
	}
}

func TestWriteIsNotSentWithNoTimeLeftForAnAnswer(t *testing.T) {
	w := newWorld(t)
	w.do(func() { w.refusal = "not yet" })
	w.await("the refusal", func() bool { return strings.Contains(w.server.Status().Reason, "not yet") })
	c := w.connect().send("INCR n")
	w.awaitWaiting(1)
	w.server.shards.all[0].age(w.server.shards.deadline - lastCall)
	w.server.shards.each((*shard).tick)
	w.do(func() { w.refusal = "" })
	c.send("INCR n").expect("-UNAVAILABLE...", "1")
}

// age brings deadlines forward. A jump of the clock would also silence the logs.
func (sh *shard) age(d time.Duration) {
	sh.lock()
	defer sh.unlock()
	for _, p := range sh.pipelines.all() {
		for n := p.requests.Head; n < p.requests.Tail; n++ {
			p.requests.At(n).Deadline -= d
		}
		p.lookAgainBy(p.timer.at - d)
	}
}

// unknownWrite has a SET answered UNKNOWN, while its batch is held on the way.
func unknownWrite(t *testing.T) (*world, *client) {
	w := newWorld(t)
	w.direct(every[*wire.Batch](hold))
	c := w.connect().send("SET k late")
	w.awaitHeld(1)
	w.passDeadline()
	c.expect("-UNKNOWN...")
	return w, c
}

func TestUnknownWriteNeverFollowsALaterCommand(t *testing.T) {
	for _, later := range []struct{ command, reply, final string }{
		{"SET k later", "OK", "later"},
		{"GET k", "nil", "nil"},
		{"SCAN 0", "[0 []]", "nil"},
	} {
		t.Run(later.command, func(t *testing.T) {
			w, c := unknownWrite(t)
			w.direct(func(p parcel) fate {
				if b, ok := p.message.(*wire.Batch); ok && b.Number == 1 && len(b.Commands) > 0 {
					return hold
				}
				return pass
			})
			c.send(later.command).expect(later.reply)
			w.release() // the write arrives at last
			c.send("GET k").expect(later.final)
		})
	}
}

func TestReadWaitsBehindAnUnknownWriteThatDoesTakeEffect(t *testing.T) {
	w, c := unknownWrite(t)
	c.send("GET k")
	w.awaitWaiting(1)
	w.awaitHeld(2)
	w.release()
	c.expect("late")
}

func TestForgottenStreamIsReplaced(t *testing.T) {
	w := newWorld(t)
	c := w.connect()
	c.send("INCR n").expect("1")
	w.do(w.forgetStreams)
	c.send("INCR n").expect("-UNKNOWN...")
	c.send("INCR n").expect("2")
}

func TestLongSilenceCostsNoWrite(t *testing.T) {
	w := newWorld(t)
	w.do(w.forgetStreams)
	w.clock.jump(engine.StreamLife)
	w.connect().send("INCR n").expect("1")
}

func (w *world) forgetStreams() {
	maps.DeleteFunc(w.history.versions, func(key string, _ []version) bool { return key[0] == engine.NamespaceStream })
}

func TestIdleStreamConfirmsItsReplies(t *testing.T) {
	w := newWorld(t)
	w.connect().send("INCR n").expect("1")
	w.clock.jump(upstream.KeepAliveEvery)
	w.await("a confirmation", func() bool {
		return slices.ContainsFunc(seen[*wire.Batch](w), func(b *wire.Batch) bool { return b.Confirmed >= 1 })
	})
}

func TestStoppingGatewayAnswersWhatItHasRead(t *testing.T) {
	w := newWorld(t)
	w.direct(every[*wire.Replies](hold))
	c := w.connect().send("INCR n", "GET n")
	w.awaitWaiting(2)
	w.stop()
	w.await("the stop", func() bool { return strings.Contains(w.server.Status().Reason, "stopping") })
	w.release()
	c.expect("1", "1")
	c.expectClosed()
}

func TestStoppingGatewayDoesNotWaitForADeadCluster(t *testing.T) {
	w := newWorld(t)
	w.direct(every[*wire.Batch](hold))
	c := w.connect().send("INCR n")
	w.awaitHeld(1)
	w.stop()
	w.await("the stop", func() bool { return strings.Contains(w.server.Status().Reason, "stopping") })
	w.clock.jump(stopGrace)
	c.expect("-UNKNOWN...")
	c.expectClosed()
}

func TestALargeCommandIsNotSentToLeaderAfterLeader(t *testing.T) {
	for _, c := range []struct {
		name      string
		failovers logpos.Term
		fall, run bool // each of those leaders goes silent; it has run the command
		bytes     int
		want      []string
	}{
		{"one failover is ridden out", 1, true, false, 2 * ordinaryBytes, []string{"1", "OK", "2", "1"}},
		{"so are leaders that step down", 3, false, false, 2 * ordinaryBytes, []string{"1", "OK", "2", "1"}},
		{"a third leader is spared", 2, true, false, 2 * ordinaryBytes, []string{"1", "-UNAVAILABLE two leaders...", "2", "0"}},
		{"also from a heavy command", 2, true, false, 2 * upstream.HeavyBytes, []string{"1", "-UNAVAILABLE two leaders...", "2", "0"}},
		{"one that has run gets its own reply", 2, true, true, 2 * ordinaryBytes, []string{"1", "OK", "2", "1"}},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t)
			client := w.connect()
			var dead cluster.Process
			reached := false // the large command, this leader
			w.direct(func(p parcel) fate {
				b, _ := p.message.(*wire.Batch)
				_, replies := p.message.(*wire.Replies)
				switch {
				case p.peer == dead:
					return drop
				case w.term > c.failovers:
				case b != nil && p.peer == w.leader && slices.ContainsFunc(b.Commands, func(c engine.Command) bool { return c.Size() > ordinaryBytes }):
					if reached = true; !c.run {
						return drop
					}
				case replies && reached:
					return drop
				}
				return pass
			})
			client.send("INCR n", "SET k "+strings.Repeat("v", c.bytes), "INCR n")
			for n := range c.failovers {
				w.await("the leader to have it", func() (has bool) {
					w.do(func() { has = reached })
					return has
				})
				if c.fall {
					w.do(func() { dead = w.leader })
					w.await("the silence to be noticed", func() bool { return w.server.Status().Leader == "" })
				}
				w.do(func() {
					w.leader, w.term, dead, reached = []cluster.Process{"chi/log", "ash/log"}[n%2], w.term+1, "", false
				})
			}
			client.expect(c.want[:3]...)
			client.send("EXISTS k").expect(c.want[3])
		})
	}
}
