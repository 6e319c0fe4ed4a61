package gateway

import (
	"errors"
	"io"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"weak"

	"holdout/internal/gateway/session"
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
		w.server.shards.each(func(sh *shard) {
			sh.pipelines.all()[0].emit(&request{Request: session.Request{Text: []byte("+OK\r\n"), Answers: answers}})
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
	w.server.shards.all[0].pipelines.all()[0].socket.Close()
	c.expectReset()
}

func TestRepliesThatWaitDoNotKeepTheMessageThatBroughtThem(t *testing.T) {
	const size = 9000
	for path, first := range map[string]string{"the read path": "PING", "the stream": "SET z v"} {
		w := newWorld(t, unmetered)
		c, commands := w.connect(), []string{first}
		for _, key := range strings.Fields("a b c d e f g h i j k l") {
			c.send("SET " + key + " " + mebibyte[:size]).expect("OK")
			commands = append(commands, "GET "+key)
		}
		c.send("GET a").read()
		var frames []weak.Pointer[byte]
		w.direct(func(p parcel) fate {
			frame := wire.Encode(p.message)
			if len(frame) < 3*size {
				return pass
			}
			frames = append(frames, weak.Make(&frame[0]))
			w.server.shards.receive(p.peer, frame)
			return drop
		})
		p := w.server.shards.all[0].pipelines.all()[0]
		w.await("a socket that takes nothing", func() bool { return p.sender.state.CompareAndSwap(idle, awaited) })
		c.send(commands...)
		w.await("the replies", func() bool { s := w.server.snapshot(); return s.Waiting == 0 && s.UnsentBytes > 12*size })
		w.await("the messages of "+path+" to be let go", func() (free bool) {
			runtime.GC()
			w.do(func() {
				free = len(frames) > 0 && !slices.ContainsFunc(frames, func(f weak.Pointer[byte]) bool { return f.Value() != nil })
			})
			return free
		})
		w.server.shards.each(func(sh *shard) {
			p.sender.state.Store(idle)
			sh.touch(p)
		})
		for range commands {
			c.read()
		}
	}
}
