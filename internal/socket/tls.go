package socket

import (
	"crypto/tls"
	"io"
	"net"
)

// TLS is a TLS connection whose records move by this package's calls.
type TLS struct {
	*tls.Conn
	raw net.Conn
}

// Client starts TLS on a connection that this end dialled.
func Client(conn net.Conn, config *tls.Config) TLS {
	return TLS{tls.Client(beneath(conn), config), conn}
}

// Server starts TLS on a connection that this end accepted.
func Server(conn net.Conn, config *tls.Config) TLS {
	return TLS{tls.Server(beneath(conn), config), conn}
}

// NetConn is the connection that TLS was started on.
func (c TLS) NetConn() net.Conn { return c.raw }

// Close ends the connection at once. TLS's own would first wait up to 5 s to say
// goodbye to a peer that may be cut off. Use CloseWrite where the goodbye matters.
func (c TLS) Close() error { return c.raw.Close() }

// direct is safe under TLS, which makes one read and one write at a time.
type direct struct {
	net.Conn
	in  io.Reader
	out io.Writer
}

func beneath(conn net.Conn) net.Conn { return &direct{conn, Reader(conn), Writer(conn)} }

func (d *direct) Read(b []byte) (int, error) { return d.in.Read(b) }

func (d *direct) Write(b []byte) (int, error) { return d.out.Write(b) }
