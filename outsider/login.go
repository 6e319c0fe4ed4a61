package main

import (
	"bufio"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"time"
)

// dial connects to a gateway wherever it is now, and logs in if the demo is secure.
func (d *demo) dial(gateway string) (*conn, error) {
	if !d.secure {
		return dial(d.manifest().Gateways[gateway])
	}
	c, err := d.knock(d.manifest().Gateways[gateway], d.trust())
	if err != nil {
		return nil, err
	}
	if r := c.do(command{"AUTH", "admin", d.secret("admin")}); r.Kind != '+' {
		c.Close()
		return nil, fmt.Errorf("AUTH: %v", r)
	}
	return c, nil
}

// knock opens a TLS connection, and does not log in.
func (d *demo) knock(address string, config *tls.Config) (*conn, error) {
	c, err := tls.DialWithDialer(&net.Dialer{Timeout: 2 * time.Second}, "tcp", address, config)
	if err != nil {
		return nil, err
	}
	return &conn{Conn: c, in: bufio.NewReader(c)}, nil
}

// trust reads the authorities afresh, as a client does that is given each new file.
func (d *demo) trust() *tls.Config {
	text, _ := os.ReadFile(filepath.Join(d.dir, "keys", "authority.crt"))
	pool := x509.NewCertPool()
	pool.AppendCertsFromPEM(text)
	return &tls.Config{RootCAs: pool}
}

func (d *demo) secret(user string) string {
	text, _ := os.ReadFile(filepath.Join(d.dir, "private", user+".secret"))
	return strings.TrimSpace(string(text))
}
