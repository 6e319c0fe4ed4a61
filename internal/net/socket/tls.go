package socket

import (
	"crypto/tls"
	"io"
	"net"
	"sync/atomic"
)

// TLS is a TLS connection whose records move by this package's calls.
type TLS struct {
	*tls.Conn
	raw *direct
}

// Client starts TLS on a connection that this end dialled.
func Client(conn net.Conn, config *tls.Config) TLS {
	raw := beneath(conn)
	return TLS{tls.Client(raw, config), raw}
}

// Server starts TLS on a connection that this end accepted.
func Server(conn net.Conn, config *tls.Config) TLS {
	raw := beneath(conn)
	return TLS{tls.Server(raw, config), raw}
}

// NetConn is the connection that TLS was started on.
func (c TLS) NetConn() net.Conn { return c.raw.Conn }

// Close ends the connection at once. TLS's own would first wait up to 5 s to say
// goodbye to a peer that may be cut off. Use CloseWrite where the goodbye matters.
func (c TLS) Close() error { return c.raw.Close() }

// Filter puts a reader between the socket and TLS. Nothing may be reading the connection.
func (c TLS) Filter(over func(io.Reader) io.Reader) { c.raw.in = over(c.raw.in) }

// direct is safe under TLS, which makes one read and one write at a time.
type direct struct {
	net.Conn
	in  io.Reader
	out io.Writer
}

func beneath(conn net.Conn) *direct { return &direct{conn, Reader(conn), Writer(conn)} }

func (d *direct) Read(b []byte) (int, error) { return d.in.Read(b) }

func (d *direct) Write(b []byte) (int, error) { return d.out.Write(b) }

// CountingReader is Reader, and adds the bytes to count as they arrive. Nothing else may be reading conn.
// It counts beneath TLS, which gives up nothing of a record until all has come: on a thin link that takes most of a second.
func CountingReader(conn net.Conn, count *atomic.Uint64) io.Reader {
	secured, ok := conn.(TLS)
	if !ok {
		return countingReader{Reader(conn), count}
	}
	secured.raw.in = countingReader{secured.raw.in, count}
	return conn
}

type countingReader struct {
	from  io.Reader
	count *atomic.Uint64
}

func (r countingReader) Read(b []byte) (int, error) {
	n, err := r.from.Read(b)
	r.count.Add(uint64(n))
	return n, err
}
