package socket

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"math/big"
	"net"
	"sync/atomic"
	"testing"
	"time"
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

func selfSigned(t testing.TB) *tls.Config {
	public, private, _ := ed25519.GenerateKey(rand.Reader)
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
	if err != nil {
		t.Fatal(err)
	}
	return &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: private}}}
}

func TestManyRecordsShareASystemCall(t *testing.T) {
	near, far := connect(t)
	server, received := Server(far, selfSigned(t)), make(chan []byte, 1)
	go func() {
		all, _ := io.ReadAll(server)
		received <- all
	}()
	client := Client(near, &tls.Config{InsecureSkipVerify: true, DynamicRecordSizingDisabled: true})
	if err := client.Handshake(); err != nil {
		t.Fatal(err)
	}
	outlet, out := client.WriteThroughOutlet()
	offers := 0
	outlet.offer = func(fd uintptr) {
		offers++
		outlet.offerUnsent(fd)
	}
	var sent []byte
	sizes := []int{GatheredBytes, 100, recordBytes + 1, recordBytes, GatheredBytes}
	for _, size := range sizes {
		piece := make([]byte, size)
		rand.Read(piece)
		_, err := out.Write(piece)
		if err = errors.Join(err, outlet.Drain()); err != nil {
			t.Fatal(err)
		}
		sent = append(sent, piece...)
	}
	if offers != len(sizes) {
		t.Errorf("%d writes were offered to the kernel in %d parts", len(sizes), offers)
	}
	if err := near.(*net.TCPConn).CloseWrite(); err != nil {
		t.Fatal(err)
	}
	if got := <-received; !bytes.Equal(got, sent) {
		t.Errorf("%d bytes were written, and %d were read or they differ", len(sent), len(got))
	}
}

// BenchmarkLargeWrites times the sender, whose system calls on a loopback also do the receiving kernel's work.
func BenchmarkLargeWrites(b *testing.B) {
	for _, way := range []string{"gathered", "by record"} {
		b.Run(way, func(b *testing.B) {
			near, far := connect(b)
			go io.Copy(io.Discard, Server(far, selfSigned(b)))
			client := Client(near, &tls.Config{InsecureSkipVerify: true, DynamicRecordSizingDisabled: true})
			if err := client.Handshake(); err != nil {
				b.Fatal(err)
			}
			outlet, out := client.WriteThroughOutlet()
			if way == "by record" {
				out = client
			}
			piece, writing := make([]byte, GatheredBytes), time.Duration(0)
			for b.Loop() {
				began := time.Now()
				_, err := out.Write(piece)
				writing += time.Since(began)
				if err = errors.Join(err, outlet.Drain()); err != nil {
					b.Fatal(err)
				}
				time.Sleep(time.Millisecond) // a link that keeps up has no queue, in which the kernel would join the records
			}
			b.ReportMetric(float64(writing.Microseconds())/float64(b.N), "µs/write")
		})
	}
}

func TestBytesCountBeforeTheirRecordIsWhole(t *testing.T) {
	near, far := connect(t)
	go func() {
		link := &cutShort{Conn: near}
		client := tls.Client(link, &tls.Config{InsecureSkipVerify: true, DynamicRecordSizingDisabled: true})
		client.Read(make([]byte, 1))
		link.halving = true
		client.Write(make([]byte, 10_000))
		near.Close()
	}()
	server := Server(far, selfSigned(t))
	if _, err := server.Write([]byte{0}); err != nil {
		t.Fatal(err)
	}
	var count atomic.Uint64
	if got, _ := io.ReadAll(CountingReader(server, &count)); len(got) != 0 || count.Load() < 5000 {
		t.Errorf("of half a record, %d bytes were read and %d were counted", len(got), count.Load())
	}
}
