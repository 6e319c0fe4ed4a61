package main

import (
	"bufio"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"net/http"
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

// get asks an admin address, as the user or as nobody, and returns the status code, or 0.
func (d *demo) get(url, user string, config *tls.Config) int {
	request, err := http.NewRequest(http.MethodGet, url, nil)
	must(err)
	if user != "" {
		request.SetBasicAuth(user, d.secret(user))
	}
	web := http.Client{Timeout: 6 * time.Second, Transport: &http.Transport{TLSClientConfig: config, DisableKeepAlives: true}}
	response, err := web.Do(request)
	if err != nil {
		return 0
	}
	response.Body.Close()
	return response.StatusCode
}

// judgeReadiness is for a cluster that is whole, or for one that has had no quorum for a while.
// Then no gateway is ready, but no process that runs is unhealthy for it.
func (s *stage) judgeReadiness(whole bool) {
	for _, p := range s.manifest().Processes {
		if !running(p.Pid) || procField(p.Pid, "State") == "T" {
			continue
		}
		code := s.get(p.Admin+"/healthz", "", s.trust())
		s.check(readiness, code == http.StatusOK, "%s/healthz gives %d", p.Name, code)
		answers := func(want int) bool { code = s.get(p.Admin+"/readyz", "", s.trust()); return code == want }
		if whole {
			s.check(readiness, eventually(apart, func() bool { return answers(http.StatusOK) || s.pid(p.Name) == 0 }), "%s is not ready in a healthy cluster", p.Name)
		} else if strings.HasSuffix(p.Name, "/gateway") {
			s.check(readiness, answers(http.StatusServiceUnavailable), "%s does not say that it is unready, with no quorum", p.Name)
		}
	}
}
