package transport

import (
	"io"
	"net"
	"testing"
	"time"
)

// The proxy needs over five minutes for the two large frames. One is under way, and one still queued.
func TestResetTakesBackWhatHasYetToCross(t *testing.T) {
	c, p := newCluster(t)
	p.slow.Store(true)
	a, b := startSteady(t, c, ash), startSteady(t, c, chi)
	a.Send(chi, Bulk, make([]byte, 16<<20))
	a.Send(chi, Bulk, make([]byte, 16<<20))
	await(t, "the first bytes", func() bool { return b.Usage(ash, Bulk).Received > 4<<10 })
	a.Reset(chi, Bulk)
	await(t, "a later frame", func() bool {
		a.Send(chi, Bulk, []byte("later"))
		return len(b.received()) > 0
	})
	if got := b.received()[0]; string(got) != "later" {
		t.Errorf("a frame of %d bytes came first", len(got))
	}
}

func TestAbortLeavesTheKernelNothingToSend(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	near, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	far, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer far.Close()
	var taken int
	for chunk := make([]byte, 64<<10); err == nil; { // until both buffers are full
		var n int
		near.SetWriteDeadline(time.Now().Add(200 * time.Millisecond))
		n, err = near.Write(chunk)
		taken += n
	}
	(&admitted{Conn: near, raw: near}).abort()
	if arrived, err := io.Copy(io.Discard, far); err == nil {
		t.Errorf("the stream ended in good order, after %d of %d bytes", arrived, taken)
	}
}
