package gateway

import (
	"io"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"holdout/internal/engine"
	"holdout/internal/gateway/session"
	"holdout/internal/wire"
)

func liveHeap() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // which empties the pools
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// What a connection keeps outside the shared limits, a client can have tens of thousands of times over.
func TestAConnectionKeepsLittleOutsideTheSharedLimits(t *testing.T) {
	const connections, mostEach = 40, 56 << 10 // with the client's own side
	w := newWorld(t, unmetered, func(l *limits) { l.assembling, l.assemblingModest = 0, 0 })
	for name, behave := range map[string]func(*client){
		"an open MULTI": func(c *client) {
			c.send("MULTI", "SET k "+mebibyte[:15_000], "SET k "+mebibyte[:15_000], "SET k "+mebibyte[:15_000], "SET k "+mebibyte[:15_000])
			for range 5 {
				c.read()
			}
		},
		"half a command": func(c *client) { c.write(frames("SET k " + mebibyte[:60_000])[:59_000]) },
		"half a line":    func(c *client) { c.socket.Write([]byte("SET k " + mebibyte[:60_000])) },
		"a burst that is over": func(c *client) {
			for range 3 {
				c.write(strings.Repeat("PING\r\n", 1500))
				c.expect(slices.Repeat([]string{"PONG"}, 1500)...)
			}
		},
	} {
		before := liveHeap()
		for range connections {
			behave(w.connect())
		}
		each := mostEach + 1
		for tries := 0; each > mostEach && tries < 40; tries++ {
			time.Sleep(200 * time.Millisecond) // for the rest to be read
			each = (liveHeap() - before) / connections
		}
		if each > mostEach {
			t.Errorf("after %s, each keeps %d KiB", name, each>>10)
		}
	}
}

func TestAHostThatStallsInModestCommandsKeepsNoOtherOut(t *testing.T) {
	const stalled, each = 8, 60_000
	w := newWorld(t, func(l *limits) { l.assemblingModest = stalled * (each - 2000) })
	modest := "SET k " + mebibyte[:each]
	w.connect().send(modest).expect("OK")
	w.await("the share's return", func() bool { return w.server.sessions.Memory.Modest.Load() == 0 })
	for range stalled {
		w.connect().write(frames(modest)[:100])
	}
	w.await("their shares", func() bool { return w.server.sessions.Memory.Modest.Load() > (stalled-1)*each })
	w.connect().send(modest, "MULTI", "SET k "+mebibyte[:2000], "EXEC").expect("-UNAVAILABLE overload...", "OK", "QUEUED", "[OK]")
	w.connectFrom(2).send(modest).expect("OK")
}

func TestTheReserveOfConnectionsEndsWithTheMachinesMemory(t *testing.T) {
	const ofOneHost, inAll = 24, 32
	w := newWorld(t, func(l *limits) { l.connections, l.allConnections = ofOneHost, inAll })
	for range ofOneHost {
		w.connect().send("PING").expect("PONG")
	}
	w.connect().expect("-ERR max number of clients reached")
	for host := range byte(inAll - ofOneHost) {
		w.connectFrom(2 + host).send("PING").expect("PONG")
	}
	w.connectFrom(100).expect("-ERR max number of clients reached")
}

func TestAConnectionThatIsHeldBackKeepsNoListFromItsLastBurst(t *testing.T) {
	const connections, mostEach = 40, 88 << 10 // with the client's own side, and its commands that wait
	w := newWorld(t, unmetered, func(l *limits) { l.heldEach = 5 * session.RequestBytes })
	w.connect().send("SET k v").expect("OK")
	w.direct(every[*wire.Batch](hold))
	before := liveHeap()
	for range connections {
		c := w.connect()
		for range 3 {
			c.write(strings.Repeat("PING\r\n", 1500))
			c.expect(slices.Repeat([]string{"PONG"}, 1500)...)
		}
		held := w.server.Status().HeldBytes
		c.write(strings.Repeat("INCR n\r\n", 5))
		w.await("its commands", func() bool { return w.server.Status().HeldBytes > held })
		c.write(strings.Repeat("INCR n\r\n", 5)) // in case its reader has yet to find that there is no room
	}
	each := mostEach + 1
	for tries := 0; each > mostEach && tries < 40; tries++ {
		time.Sleep(200 * time.Millisecond)
		each = (liveHeap() - before) / connections
	}
	if each > mostEach {
		t.Errorf("each keeps %d KiB", each>>10)
	}
}

func TestTheBufferOfAReplyThatIsBeingWrittenIsCharged(t *testing.T) {
	const size = 60_000
	w := newWorld(t, unmetered, func(l *limits) { l.unsentEach = 1 })
	w.connect().send("SET k " + mebibyte[:size]).expect("OK")
	w.connect().write(strings.Repeat("GET k\r\n", 500)) // more than its socket takes
	w.await("a reply and its buffer to count", func() (counted bool) {
		w.server.shards.each(func(sh *shard) {
			for _, p := range sh.pipelines.all() {
				counted = counted || p.sender.owed > 2*size
			}
		})
		return counted
	})
}

// Neither kind can be refused in its turn, and each waits behind the command before it.
func TestRepliesThatWaitBehindACommandStayWithinTheLimit(t *testing.T) {
	const limit, connections = 200 << 10, 20
	for name, test := range map[string]struct {
		command string
		times   int
		hosts   int
	}{
		"the gateway's own": {"ECHO " + mebibyte[:20_000], 3, 1}, "the gateway's own, to many hosts": {"ECHO " + mebibyte[:20_000], 3, connections},
		"refusals": {"GET " + mebibyte[:1000], 60, 1}, "refusals, to many hosts": {"GET " + mebibyte[:1000], 60, connections},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, unmetered, func(l *limits) { l.heldInAll = limit })
			w.direct(every[*wire.Batch](hold))
			var clients []*client
			for i := range connections {
				clients = append(clients, w.connectFrom(byte(1+i%test.hosts)).send("SET k v"))
			}
			w.awaitWaiting(connections)
			sh := w.server.shards.all[0]
			exhausted := sh.exhausted.Load
			for _, c := range clients {
				c.send(slices.Repeat([]string{test.command}, test.times)...)
				w.await("them to be read", func() bool {
					sh.lock()
					defer sh.unlock()
					return slices.ContainsFunc(sh.pipelines.all(), func(p *pipeline) bool {
						return p.socket.RemoteAddr().String() == c.socket.LocalAddr().String() && (p.OneAtATime() || p.requests.Len() == 1+test.times)
					})
				})
			}
			time.Sleep(300 * time.Millisecond) // for any that should not be
			if held := w.server.Status().HeldBytes; held > 2*limit+limit/4 {
				t.Errorf("it holds %d KiB, with a limit of %d", held>>10, limit>>10)
			}
			w.release()
			for _, c := range clients {
				c.expect("OK")
				for range test.times {
					c.read()
				}
			}
			w.await("room", func() bool { return !exhausted() })
			clients[0].send("INCR n", "ECHO a", "INCR n").expect("1", "a", "2")
		})
	}
}

func TestTheEmptyPlacesOfAQueueCountAsItsMemory(t *testing.T) {
	sh := &shard{limits: limits{heldInAll: 100 * session.RequestBytes}}
	p := &pipeline{shard: sh}
	check := func(when string, want bool) {
		t.Helper()
		p.noteSpare()
		if sh.noteExhaustion(); sh.exhausted.Load() != want {
			t.Errorf("%s, %d bytes count", when, sh.spare)
		}
	}
	p.requests.Resize(1024)
	p.requests.Push(request{})
	check("after a burst", true)
	p.requests.Shrink()
	check("once it has shrunk", false)
	p.requests.Resize(1024)
	p.requests.Pop()
	p.ended = true
	check("after its end", false)
}

// The reserve is for hosts that hold little, so one host's replies must not take it.
func TestOneHostsWaitingRepliesKeepNoOtherHostOut(t *testing.T) {
	t.Parallel()
	const limit, connections, times = 8 << 20, 3, 25
	echoed := mebibyte[:200_000]
	w := newWorld(t, unmetered, func(l *limits) { l.heldInAll = limit })
	w.direct(every[*wire.Batch](hold))
	var greedy []*client
	for range connections {
		greedy = append(greedy, w.connectFrom(2).send("SET k v"))
	}
	w.awaitWaiting(connections)
	for _, c := range greedy {
		go io.WriteString(c.socket, frames(slices.Repeat([]string{"ECHO " + echoed}, times)...))
	}
	w.await("the limit to be passed", func() bool { return w.server.Status().HeldBytes > limit })
	time.Sleep(300 * time.Millisecond) // for any that should not be read
	other := w.connect().send("INCR n", "INCR n")
	w.await("its commands to be sent or refused", func() bool {
		sent := slices.ContainsFunc(seen[*wire.Batch](w), func(b *wire.Batch) bool {
			return slices.ContainsFunc(b.Commands, func(c engine.Command) bool { return len(namesIn(c)) > 0 && string(namesIn(c)[0]) == "n" })
		})
		return sent || w.counts().Overloaded > 0
	})
	w.release()
	other.expect("1", "2")
	for _, c := range greedy {
		c.expect("OK")
		for range times {
			c.expect(echoed)
		}
	}
	greedy[0].send("INCR n", "ECHO a", "INCR n").expect("3", "a", "4")
}
