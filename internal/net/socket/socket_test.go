package socket

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"
)

func connect(t testing.TB) (near, far net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	if near, err = net.Dial("tcp", listener.Addr().String()); err != nil {
		t.Fatal(err)
	}
	if far, err = listener.Accept(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { near.Close(); far.Close() })
	return near, far
}

func TestMoreThanTheKernelHoldsArrivesWhole(t *testing.T) {
	near, far := connect(t)
	sent := make([]byte, 32<<20)
	rand.Read(sent)
	wrote := make(chan error, 1)
	go func() {
		_, err := Writer(near).Write(sent)
		wrote <- errors.Join(err, near.Close())
	}()
	got, err := io.ReadAll(Reader(far))
	if err = errors.Join(err, <-wrote); err != nil || !bytes.Equal(got, sent) {
		t.Fatalf("got %d of %d bytes, or not the same: %v", len(got), len(sent), err)
	}
}

func TestDeadlinesAndCloseEndAWait(t *testing.T) {
	near, far := connect(t)
	near.SetDeadline(time.Now().Add(20 * time.Millisecond))
	if _, err := Reader(near).Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("a read past its deadline: %v", err)
	}
	time.AfterFunc(20*time.Millisecond, func() { far.Close() })
	if n, err := Writer(far).Write(make([]byte, 64<<20)); !errors.Is(err, net.ErrClosed) {
		t.Errorf("a write that nobody reads, closed after %d bytes: %v", n, err)
	}
}

func TestWritingToAPeerThatIsGoneFails(t *testing.T) {
	near, far := connect(t)
	far.Close()
	if _, err := Writer(near).Write(make([]byte, 64<<20)); err == nil {
		t.Error("no error")
	}
}
