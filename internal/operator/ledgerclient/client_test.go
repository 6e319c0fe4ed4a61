package ledgerclient

import (
	"io"
	"net"
	"testing"

	"holdout/internal/auth/users"
	"holdout/internal/resp"
)

// gatewayThatAnswers gives one reply to every LOOKUP.
func gatewayThatAnswers(t *testing.T, reply string) Gateway {
	return scriptedGateway(t, map[string]func() string{"LOOKUP": func() string { return reply }})
}

// scriptedGateway knows only the given commands.
func scriptedGateway(t *testing.T, replies map[string]func() string) Gateway {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	serve := func(conn net.Conn) {
		defer conn.Close()
		in := resp.NewReader(conn, resp.Limits{Arguments: 16, ArgumentBytes: 1 << 10, CommandBytes: 1 << 14})
		for words, err := in.Read(); err == nil; words, err = in.Read() {
			if reply := replies[string(words[0])]; reply == nil {
				io.WriteString(conn, "-ERR unknown command\r\n")
			} else {
				io.WriteString(conn, reply())
			}
		}
	}
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go serve(conn)
		}
	}()
	return Gateway{Address: listener.Addr().String()}
}

func TestAFullGatewayIsPassedOver(t *testing.T) {
	client := New([]Gateway{gatewayThatAnswers(t, "-ERR max number of clients reached\r\n"), gatewayThatAnswers(t, "*0\r\n")}, users.Login{})
	defer client.Close()
	if _, err := client.Lookup(t.Context(), []string{"a"}); err != nil {
		t.Error(err)
	}
}
