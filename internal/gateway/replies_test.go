package gateway

import (
	"errors"
	"io"
	"runtime"
	"strings"
	"syscall"
	"testing"

	"holdout/internal/wire"
)

// expectReset reads whatever is left, which must not end in an orderly close.
func (c *client) expectReset() {
	c.t.Helper()
	if n, err := io.Copy(io.Discard, c.in); !errors.Is(err, syscall.ECONNRESET) {
		c.t.Fatalf("after %d bytes the connection ended with %v, want a reset", n, err)
	}
}

// Each of these commands makes requests of its own, or none, or is followed by a message.
func TestEachCommandGetsOneReplyWhileTheMemoryIsFull(t *testing.T) {
	for command, want := range map[string][]string{
		"INFO keyspace":   {"# Keyspace..."},
		"SCAN 0":          {"-UNAVAILABLE overload..."},
		"DBSIZE":          {"-UNAVAILABLE overload..."},
		"WATCH k":         {"-UNAVAILABLE overload..."},
		"UNSUBSCRIBE a b": {"[unsubscribe a 0]", "[unsubscribe b 0]"},
	} {
		w := newWorld(t, func(l *limits) { l.heldInAll = 0 })
		w.connect().send(command, "ECHO next").expect(append(want, "next")...)
	}
}

func TestAConnectionWhoseRepliesAreOutOfStepIsReset(t *testing.T) {
	for _, answers := range []uint64{1, 3} { // a second reply to the first command, and none to the second
		w := newWorld(t)
		c := w.connect()
		c.send("PING").expect("PONG")
		w.server.shards.each(func(r *relay) {
			r.pipelines.all()[0].emit(&request{text: textOK, answers: answers})
		})
		if _, err := c.in.ReadByte(); !errors.Is(err, syscall.ECONNRESET) {
			t.Errorf("a reply to command %d in the second place gave %v, want a reset", answers, err)
		}
	}
}

func TestAStoppingGatewayResetsAClientWhoseRepliesItThrowsAway(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	prompt, slow := w.connect(), w.connect()
	prompt.send("SET big " + strings.Repeat("v", 1<<20)).expect("OK")
	slow.write(strings.Repeat(frames("GET big"), 32) + frames("INCR n"))
	w.await("the INCR to be answered", func() bool {
		status := w.server.Status()
		return status.Counts.Commands == 34 && status.Waiting == 0 && len(seen[*wire.Replies](w)) > 1
	})
	w.stop()
	prompt.expectClosed()
	w.await("the connections to go", func() bool { return w.server.Status().Connections == 0 })
	slow.expectReset()
}

// That is what the kernel does with the connections of a gateway that is killed.
func TestAConnectionThatIsMerelyClosedIsReset(t *testing.T) {
	w := newWorld(t)
	c := w.connect()
	c.send("PING").expect("PONG")
	w.server.shards.relays[0].pipelines.all()[0].socket.Close()
	c.expectReset()
}

func TestAReplyThatWaitsKeepsNoOtherRepliesInMemory(t *testing.T) {
	const rounds, small = 100, 9000
	w := newWorld(t, unmetered)
	other, slow := w.connect(), w.connect()
	other.send("SET small " + mebibyte[:small]).expect("OK")
	var larger []string
	for _, key := range strings.Fields("a b c d e f g h i j k l") {
		other.send("SET " + key + " " + mebibyte[:2*small]).expect("OK")
		larger = append(larger, "GET "+key)
	}
	slow.send("GET small").read()
	for w.server.snapshot().UnsentBytes < 8<<20 { // its socket is full
		slow.send("ECHO " + mebibyte)
	}
	heap := func() int {
		w.do(func() { w.log = nil })
		runtime.GC()
		var stats runtime.MemStats
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	before, reads := heap(), w.server.shards.relays[0].reads
	for range rounds {
		w.awaitWaiting(0)
		w.server.shards.each(func(*relay) { reads.commands += windowReads }) // so that all are fetched together
		slow.send("GET small")
		other.send(larger...)
		w.awaitWaiting(1 + len(larger))
		w.server.shards.each(func(*relay) { reads.commands -= windowReads })
		for range larger {
			other.read()
		}
	}
	w.awaitWaiting(0)
	if grown := heap() - before; grown > 4*rounds*small {
		t.Errorf("%d KiB of unread replies keep %d KiB", rounds*small>>10, grown>>10)
	}
}
