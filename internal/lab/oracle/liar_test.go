package oracle

import (
	"bufio"
	"fmt"
	"net"
	"sync"
	"testing"

	"holdout/internal/lab/load"
)

// A lie answers a command. It may ask the real gateway anything it likes.
type lie func(cmd command, ask func(command) any) any

func truth(cmd command, ask func(command) any) any { return ask(cmd) }

// liar stands in front of a real gateway, and answers one command at a time.
func liar(t *testing.T, real load.Gateway, tell lie) load.Gateway {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	var serving sync.WaitGroup
	t.Cleanup(func() { listener.Close(); serving.Wait() })
	serving.Go(func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			serving.Go(func() { converse(socket, real, tell) })
		}
	})
	return load.Gateway{Entry: real.Entry, Address: listener.Addr().String()}
}

func converse(socket net.Conn, real load.Gateway, tell lie) {
	defer socket.Close()
	upstream, commands := client{gateway: real}, bufio.NewReader(socket)
	defer upstream.hangUp()
	ask := func(cmd command) any {
		if replies, _ := upstream.call(cmd); replies != nil {
			return replies[0]
		}
		return refusal("UNKNOWN")
	}
	for cmd, err := readValue(commands); err == nil; cmd, err = readValue(commands) {
		if _, err := socket.Write(appendValue(nil, tell(cmd.([]any), ask))); err != nil {
			return
		}
	}
}

func appendValue(b []byte, value any) []byte {
	switch value := value.(type) {
	case int64:
		return fmt.Appendf(b, ":%d\r\n", value)
	case string:
		return fmt.Appendf(b, "$%d\r\n%s\r\n", len(value), value)
	case refusal:
		return fmt.Appendf(b, "-%s\r\n", value)
	case []any:
		b = fmt.Appendf(b, "*%d\r\n", len(value))
		for _, item := range value {
			b = appendValue(b, item)
		}
		return b
	}
	return append(b, "$-1\r\n"...)
}
