package session

import (
	"io"
	"net"
	"testing"
	"time"

	"holdout/internal/net/socket"
)

// The client is slow to read, and sends more after a long pause: as a pipelining
// client does that has not yet seen its gateway stop.
func TestAGracefulCloseDeliversRepliesToAClientThatIsStillSending(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	must(t, err)
	defer client.Close()
	server, err := listener.Accept()
	must(t, err)
	poller := socket.NewPoller()
	defer poller.Close()
	server = poller.Adopt(server)
	go func() {
		for ; t.Context().Err() == nil; time.Sleep(time.Millisecond) {
			poller.Poll()
		}
	}()

	server.SetWriteDeadline(time.Now().Add(100 * time.Millisecond))
	written, _ := server.Write(make([]byte, 64<<20)) // until the buffers of both ends are full
	go closeGracefully(server, nil, func(int) {})
	time.Sleep(2 * quietFor)
	_, err = client.Write([]byte("PING\r\n"))
	must(t, err)
	if read, err := io.Copy(io.Discard, client); err != nil || read != int64(written) {
		t.Errorf("the client got %d of %d bytes, and then: %v", read, written, err)
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
