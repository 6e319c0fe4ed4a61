package socket

import (
	"bytes"
	"errors"
	"io"
	"net"
	"testing"
)

func openOutlet(t *testing.T) (o *Outlet, own, peer net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	if own, err = net.Dial("tcp", listener.Addr().String()); err == nil {
		peer, err = listener.Accept()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { own.Close(); peer.Close() })
	return NewOutlet(own), own, peer
}

// fill writes until the outlet has to keep some bytes, and then once more.
func fill(t *testing.T, o *Outlet) (written []byte) {
	for n, full := 0, false; !full; n++ {
		full = !o.Drained()
		piece := bytes.Repeat([]byte{byte(n)}, 10_007)
		if _, err := o.Write(piece); err != nil {
			t.Fatal(err)
		}
		written = append(written, piece...)
		clear(piece) // the outlet must have its own copy
	}
	return written
}

func TestAnOutletKeepsInOrderWhatAFullSocketDoesNotTake(t *testing.T) {
	o, own, peer := openOutlet(t)
	written, drained := fill(t, o), make(chan error, 1)
	go func() { drained <- errors.Join(o.Drain(), own.Close()) }()
	read, err := io.ReadAll(peer)
	if err = errors.Join(err, <-drained); err != nil || !bytes.Equal(read, written) {
		t.Errorf("%d bytes were written, and %d were read or they differ: %v", len(written), len(read), err)
	}
}

func TestAnOutletFailsForGoodRatherThanKeepTooMuch(t *testing.T) {
	o, _, _ := openOutlet(t)
	fill(t, o)
	_, tooMuch := o.Write(make([]byte, maxUnsentBytes))
	if _, later := o.Write([]byte{1}); tooMuch == nil || later == nil || o.Drain() == nil {
		t.Errorf("the writes gave %v and %v, or Drain succeeded", tooMuch, later)
	}
}

func TestClosingEndsADrain(t *testing.T) {
	o, own, peer := openOutlet(t)
	// A socket that was full can take more once late acknowledgements arrive or its buffers grow.
	// So the buffers have a fixed size, and the outlet keeps far more than they can hold.
	const bufferBytes = maxUnsentBytes / 64
	if err := errors.Join(own.(*net.TCPConn).SetWriteBuffer(bufferBytes), peer.(*net.TCPConn).SetReadBuffer(bufferBytes)); err != nil {
		t.Fatal(err)
	}
	fill(t, o)
	if _, err := o.Write(make([]byte, maxUnsentBytes/2)); err != nil {
		t.Fatal(err)
	}
	go own.Close()
	if o.Drain() == nil {
		t.Error("Drain succeeded, though the peer has read nothing")
	}
}
