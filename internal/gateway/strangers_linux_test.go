package gateway

import (
	"bufio"
	"crypto/tls"
	"io"
	"strings"
	"testing"

	"holdout/internal/format"
)

// Before its login a connection may send 256 commands of 8 KiB, which is 2 MiB. A login that succeeds shows that all before it was read.
func TestAConnectionWithoutALoginIsClosedAtItsLimitOfBytes(t *testing.T) {
	d := withTLS(t, format.Newest)
	logsInAfter := func(emptyLines int) bool {
		conn := tls.Client(d.connect().socket, d.tls)
		_, _ = io.WriteString(conn, strings.Repeat("\r\n", emptyLines)+frames("AUTH app "+testSecret)) // a close shows in the reply
		reply, _ := bufio.NewReader(conn).ReadString('\n')
		return reply == "+OK\r\n"
	}
	if !logsInAfter(1) {
		t.Fatal("one empty line prevents a login")
	}
	if logsInAfter(3 << 19) {
		t.Error("the gateway read 3 MiB before the login")
	}
}
