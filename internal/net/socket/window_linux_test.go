package socket

import (
	"net"
	"testing"

	"golang.org/x/sys/unix"
)

func TestExpectingBurstsEnlargesTheBufferAndHoldsNoByteBack(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	conn, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()

	const burst = 1 << 20
	ExpectBursts(conn, burst)
	descriptor(conn).Control(func(fd uintptr) {
		if buffer, err := unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVBUF); err != nil || buffer < burst {
			t.Errorf("the buffer has %d bytes (%v)", buffer, err)
		}
		if mark, err := unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVLOWAT); err != nil || mark != 1 {
			t.Errorf("a reader waits for %d bytes (%v)", mark, err)
		}
	})
}
