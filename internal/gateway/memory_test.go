package gateway

import (
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"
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
	w.await("the share's return", func() bool { return w.server.assemblingModest.Load() == 0 })
	for range stalled {
		w.connect().write(frames(modest)[:100])
	}
	w.await("their shares", func() bool { return w.server.assemblingModest.Load() > (stalled-1)*each })
	w.connect().send(modest, "MULTI", "SET k "+mebibyte[:2000], "EXEC").expect("-UNAVAILABLE overload...", "OK", "QUEUED", "[OK]")
	w.connectFrom(2).send(modest).expect("OK")
}

func TestConnectionsAreLimitedByTheMachinesMemory(t *testing.T) {
	for _, test := range []struct{ files, memory, want int }{
		{1024, 4 << 30, 512}, {1 << 20, 0, 1<<20 - 512}, {1 << 20, 1 << 30, 20_000}, {1 << 20, 4 << 30, 20_000}, {1 << 20, 16 << 30, 80_000},
	} {
		if got := connectionsFor(test.files, test.memory); got != test.want {
			t.Errorf("%+v: %d", test, got)
		}
	}
}

func TestTheHeapsLimitLeavesRoomForWhatIsInUse(t *testing.T) {
	if small, large := heapLimit(1<<30), heapLimit(8<<30); small > 3500<<20 || large < 9<<30 {
		t.Errorf("the limits are %d and %d MiB", small>>20, large>>20)
	}
}
