package socket

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"io"
	"math/big"
	"net"
	"sync/atomic"
	"testing"
)

// cutShort passes on only half of each write, once it is told to.
type cutShort struct {
	net.Conn
	halving bool
}

func (c *cutShort) Write(b []byte) (int, error) {
	if !c.halving {
		return c.Conn.Write(b)
	}
	_, err := c.Conn.Write(b[:len(b)/2])
	return len(b), err
}

func TestBytesCountBeforeTheirRecordIsWhole(t *testing.T) {
	public, private, _ := ed25519.GenerateKey(rand.Reader)
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
	if err != nil {
		t.Fatal(err)
	}
	near, far := connect(t)
	go func() {
		link := &cutShort{Conn: near}
		client := tls.Client(link, &tls.Config{InsecureSkipVerify: true, DynamicRecordSizingDisabled: true})
		client.Read(make([]byte, 1))
		link.halving = true
		client.Write(make([]byte, 10_000))
		near.Close()
	}()
	server := Server(far, &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: private}}})
	if _, err := server.Write([]byte{0}); err != nil {
		t.Fatal(err)
	}
	var count atomic.Uint64
	if got, _ := io.ReadAll(CountingReader(server, &count)); len(got) != 0 || count.Load() < 5000 {
		t.Errorf("of half a record, %d bytes were read and %d were counted", len(got), count.Load())
	}
}
