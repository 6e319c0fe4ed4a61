package gateway

import (
	"io"
	"math"
	"testing"
	"time"

	"holdout/internal/engine"
	"holdout/internal/wire"
)

// FuzzClient sends a running gateway any bytes. It must end that connection once
// the client has finished, go on serving others, and account for all its memory.
func FuzzClient(f *testing.F) {
	for _, seed := range []string{
		frames("SET k v PX 100", "GET k", "MGET k l", "SCAN 0 MATCH * COUNT 5", "INCRBY n 1", "DEL k"),
		frames("HELLO 3", "WATCH k", "MULTI", "SET k v", "GET k", "EXEC", "UNWATCH", "MULTI", "NOPE", "EXEC", "DISCARD"),
		frames("OPEN a", "TRANSFER id a b 5", "HOLD h a b 1 1000", "CAPTURE h", "BALANCE a b"),
		frames("CLIENT SETNAME x", "COMMAND DOCS", "INFO", "CONFIG GET *", "SELECT 0", "ECHO x", "RESET", "QUIT", "PING"),
		"PING\r\nSET \"a\\x00\" 'b'\r\n*2\r\n$3\r\nGET\r\n$70000000\r\n",
	} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, sent []byte) {
		w := newWorld(t)
		c := w.connect()
		go func() {
			c.socket.Write(sent) // fails if the gateway has hung up on an earlier part
			c.socket.CloseWrite()
		}()
		if _, err := io.Copy(io.Discard, c.in); isTimeout(err) {
			t.Fatal("the connection was never ended")
		}
		w.connect().send("SET bystander 1", "GET bystander").expect("OK", "1")
	})
}

func isTimeout(err error) bool {
	timeout, ok := err.(interface{ Timeout() bool })
	return ok && timeout.Timeout()
}

// FuzzPeer puts a false answer ahead of each true one. Clients may be told
// nonsense then, but every command gets exactly one reply by its deadline.
func FuzzPeer(f *testing.F) {
	for _, m := range []wire.Message{
		&wire.Replies{Replies: []engine.Reply{engine.Nil(), engine.Array(engine.Integer(1)), engine.Nil(), engine.Nil(), engine.Nil(), engine.Nil()}},
		&wire.Replies{Replies: []engine.Reply{engine.Array()}},
		&wire.Replies{Forgotten: true},
		&wire.Replies{},
		&wire.Fetched{Slots: []uint32{0}, Values: [][]byte{{0xff, 1}}, Times: engine.Times{Time: -1}},
		&wire.Fetched{Keys: [][]byte{nil, {engine.NamespaceKey}}, Values: [][]byte{{}, nil}},
		&wire.Fetched{Slots: []uint32{math.MaxUint32}, Values: [][]byte{nil}, At: math.MaxUint64},
		&wire.Fetched{TooLarge: true},
		&wire.Registered{Stream: 1},
		&wire.LinkMark{Number: 1, Lane: 9, Padding: []byte{0}},
		&wire.LinkReport{Announced: 1, At: -1},
		&wire.Standing{Term: math.MaxUint64, Leading: true, Echo: 1, Roster: wire.Roster{Voters: math.MaxUint64}},
	} {
		f.Add(wire.Encode(m))
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		if _, err := wire.Decode(frame); err != nil {
			return
		}
		w := newWorld(t)
		lies := 2 // for each command, so that in the end the truth gets through
		w.direct(func(p parcel) fate {
			if lie := disguise(frame, p.message); lie != nil && lies > 0 {
				lies--
				w.server.shards.receive(p.peer, wire.Encode(lie))
			}
			return pass
		})
		c := w.connect()
		for _, commands := range [][]string{{"SET k v", "INCRBY n 1"}, {"GET k"}, {"BALANCE a"}, {"SCAN 0"}, {"WATCH k"}, {"MULTI", "GET k", "SET k w", "EXEC"}} {
			w.do(func() { lies = 2 })
			c.send(commands...)
			// After a lie about the position, the truth looks like going back, and is refused.
			deadline := time.AfterFunc(time.Second, w.passDeadline)
			for range commands {
				c.read()
			}
			deadline.Stop()
		}
		c.send("PING").expect("PONG")
	})
}

// disguise gives a message the numbers of a true answer, if they are of one kind.
func disguise(frame []byte, truth wire.Message) wire.Message {
	lie, _ := wire.Decode(frame)
	switch truth := truth.(type) {
	case *wire.Replies:
		switch m := lie.(type) {
		case *wire.Replies:
			m.Stream, m.Number = truth.Stream, truth.Number+m.Number
			return m
		case *wire.Fetched:
		default:
			return m
		}
	case *wire.Fetched:
		if m, ok := lie.(*wire.Fetched); ok {
			m.ID, m.At = truth.ID+m.ID, truth.At+m.At
			return m
		}
	}
	return nil
}
