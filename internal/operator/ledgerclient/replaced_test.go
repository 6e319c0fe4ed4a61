package ledgerclient

import (
	"net"
	"testing"

	"holdout/internal/auth/users"
	"holdout/internal/resp"
)

func TestGatewaysThatReplacedTheKnownOnesAreFound(t *testing.T) {
	answering := func(reply string) []Gateway {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { listener.Close() })
		go func() {
			for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
				in := resp.NewReader(conn, resp.Limits{Arguments: 16, ArgumentBytes: 1 << 10, CommandBytes: 1 << 14})
				for words, err := in.Read(); err == nil; words, err = in.Read() {
					if string(words[0]) == "LOOKUP" {
						conn.Write([]byte(reply))
					} else {
						conn.Write([]byte("-ERR unknown command\r\n"))
					}
				}
				conn.Close()
			}
		}()
		return []Gateway{{Address: listener.Addr().String()}}
	}
	c := New(answering("-UNAVAILABLE\r\n"), users.Login{})
	defer c.Close()
	c.FindGateways = func() []Gateway { return answering("$-1\r\n") }
	if _, err := c.Lookup(t.Context(), []string{"id"}); err != nil {
		t.Error(err)
	}
}

func TestASearchThatFoundNoGatewayIsRepeated(t *testing.T) {
	c := New([]Gateway{gatewayThatAnswers(t, "-UNAVAILABLE\r\n")}, users.Login{})
	defer c.Close()
	var present []Gateway
	c.FindGateways = func() (found []Gateway) {
		found, present = present, []Gateway{gatewayThatAnswers(t, "$-1\r\n")}
		return found
	}
	if _, err := c.Lookup(t.Context(), []string{"id"}); err != nil {
		t.Error(err)
	}
}
