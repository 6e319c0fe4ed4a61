package main

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"
)

// A halfCloser is a connection, with or without TLS, whose sending side can be closed alone.
type halfCloser interface {
	net.Conn
	CloseWrite() error
}

// dial connects to a gateway. If the demo has keys, it uses TLS and logs in as the admin.
func (s *Story) dial(gw int) (halfCloser, error) {
	c, err := net.DialTimeout("tcp", s.gateway(gw), time.Second)
	if err != nil {
		return nil, err
	}
	if !slices.Contains(s.flags, "--secure") {
		return c.(*net.TCPConn), nil
	}
	secured := tls.Client(c, s.trust())
	secret, _ := os.ReadFile(s.dir + "/private/admin.secret")
	if r := plain(secured).ask("AUTH", "admin", strings.TrimSpace(string(secret))); r.S != "OK" {
		c.Close()
		return nil, fmt.Errorf("AUTH gave %v", r)
	}
	return secured, nil
}

// trust reads the authorities afresh, as a client does that is given each new file.
func (s *Story) trust() *tls.Config {
	pool := x509.NewCertPool()
	text, _ := os.ReadFile(s.dir + "/keys/authority.crt")
	pool.AppendCertsFromPEM(text)
	return &tls.Config{RootCAs: pool, ServerName: "127.0.0.1"}
}

// acceptors lists the processes that show their status to the holder of a certificate.
func (s *Story) acceptors(certificate tls.Certificate) (names []string) {
	config := s.trust()
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &certificate, nil }
	client := &http.Client{Timeout: 10 * time.Second, Transport: &http.Transport{TLSClientConfig: config, DisableKeepAlives: true}}
	for _, p := range s.processes() {
		if reply, err := client.Get(p.Admin + "/status"); err == nil {
			if reply.Body.Close(); reply.StatusCode == http.StatusOK {
				names = append(names, p.Name)
			}
		}
	}
	return names
}

func keysAmidFaults(s *Story) {
	s.flags = cmd("--secure")
	s.begin()
	file := s.dir + "/keys/nyc/gateway.pem"
	old, err := tls.LoadX509KeyPair(file, file)
	if err != nil || len(s.acceptors(old)) != len(s.processes()) {
		s.abandon("a gateway's key does not open every status to begin with: %v", err)
	}
	for i, step := range w("add switch drop") {
		s.must("D53", "authority "+step)
		s.must("D44", "store add --no-wait "+sites[i])
		struck := cmd(s.leader(), entries[i])
		s.fault(each("kill", struck...)...)
		s.fault(each("start", struck...)...)
		s.resume(3, "D53")
		s.insist("D53", "cert status")
		s.rejoin(5, "D4")
	}
	accepting := s.acceptors(old)
	s.seen(len(accepting) == 0, "D53", "%v take a key of the old authority", accepting)
	s.finish("D53")
}
