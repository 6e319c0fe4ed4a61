package main

import (
	"crypto/tls"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"
)

// keys tries every door of a secure demo. Then it replaces all keys under load, calmly and amid faults.
func keys(s *stage) {
	s.secure = true
	s.boot(smallLog)
	for _, role := range []string{"monitor", "read-only", "read-write"} {
		s.demand(doors, "user add %[1]s --role %[1]s", role)
	}
	s.keysTakenUp()
	s.endure(func(s *stage) {
		s.calmly("strangers at every door", func() {
			clientDoor(s)
			adminDoor(s)
			peerDoor(s)
		})
		drained := s.asProcess("chi/store-0")
		s.calmly("new certificates", func() {
			s.demand(reshaped, "store replace chi/store-0 --yes --no-wait")
			s.demand(rekeyed, "cert issue --all")
			s.keysTakenUp()
			s.settle()
		})
		for _, p := range s.manifest().Processes {
			s.check(staysOut, s.get(p.Admin+"/status", "", drained) != http.StatusOK, "%s takes the key of a store that has left", p.Name)
		}
		stolen := s.asProcess("nyc/gateway")
		s.calmly("a new authority", func() { s.replaceAuthority(func() {}) })
		for _, p := range s.manifest().Processes {
			stolen.RootCAs = s.trust().RootCAs
			s.check(rekeyed, s.get(p.Admin+"/status", "", stolen) != http.StatusOK, "%s takes a key of the old authority", p.Name)
		}
		for range 3 {
			s.replaceAuthority(func() {
				s.reshape(pick(s.Rand, sites...), 1, 2)
				s.jolt(pick(s.Rand, s.leader(), pick(s.Rand, entries...)))
			})
			s.settle()
		}
		s.calmly("half-copied keys", func() { halfCopiedKeys(s) })
		s.lose("kill", s.leader())
		s.startAll(sites...)
	})
}

func (s *stage) keysTakenUp() {
	var out string
	taken := eventually(apart, func() bool {
		text, err := s.holdout("cert", "status", "--dir", s.dir)
		out = text
		return err == nil
	})
	s.check(rekeyed, taken, "not every process has its keys:\n%s", out)
}

func (s *stage) replaceAuthority(meanwhile func()) {
	for _, step := range []string{"add", "switch", "drop"} {
		s.demand(rekeyed, "authority %s", step)
		meanwhile()
		s.keysTakenUp()
	}
	s.wait(5, 5) // for the old connections to end
}

// asProcess is what a thief has who took the key of a process.
func (s *stage) asProcess(name string) *tls.Config {
	file := filepath.Join(s.dir, "keys", name+".pem")
	pair, err := tls.LoadX509KeyPair(file, file)
	must(err)
	config := s.trust()
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &pair, nil }
	return config
}

func halfCopiedKeys(s *stage) {
	for _, name := range []string{s.leader() + "/log.pem", "users", "den/gateway.pem"} {
		file := filepath.Join(s.dir, "keys", name)
		whole, err := os.ReadFile(file)
		must(err)
		must(os.WriteFile(file, whole[:len(whole)/2], 0o600))
		s.wait(3, 3)
		c, err := s.dial("den")
		if s.check(rekeyed, err == nil, "with half of %s: %v", name, err) {
			c.Close()
		}
		must(os.WriteFile(file, whole, 0o600))
	}
	s.keysTakenUp()
}

func clientDoor(s *stage) {
	address := s.manifest().Gateways["lax"]
	login := func(user string) string { return fmt.Sprintf("AUTH %s %s", user, s.secret(user)) }
	try := func(format string, args ...any) *conn {
		c, err := s.knock(address, s.trust())
		must(err)
		exchange(fmt.Sprintf(format, args...)).play(s.verdict, doors, c)
		return c
	}
	for _, words := range []string{"GET a", "SET door 1", "BALANCE a", "LOOKUP a", "SCAN 0", "INFO", "MULTI", "WATCH a", "HELLO 3", "CLIENT LIST"} {
		c, err := s.knock(address, s.trust())
		must(err)
		got := c.do(cmd("%s", words))
		s.check(doors, got.code() == "NOAUTH", "%s before a login got %v", words, got)
		c.Close()
	}
	try("AUTH admin wrong | AUTH nobody %s | AUTH %[1]s | GET a => -WRONGPASS... | -WRONGPASS... | -... | -NOAUTH...", s.secret("admin")).Close()
	try("AUTH admin %s | SET door 1 => -WRONGPASS... | -NOAUTH...", s.secret("read-only")).Close()
	try("%s | GET a | SET door 1 => ... | -NO... | -NO...", login("monitor")).Close()
	for _, write := range strings.Split("SET door 1,SETNX door 1,MSET door 1,MSETNX door 1,GETDEL door,DEL door,INCR door,DECRBY door 1,"+
		"EXPIRE door 1,PEXPIRE door 1,PERSIST door,OPEN door 1,TRANSFER door a b 1,HOLD door a b 1,CAPTURE door,RELEASE door", ",") {
		try("%s | %[2]s | MULTI | GET door | %[2]s | EXEC => +OK | -NOPERM... | +OK | +QUEUED | -NOPERM... | -EXECABORT...", login("read-only"), write).Close()
	}
	try("%s | %s | MULTI | %[1]s | EXEC | SET door 1 => +OK | +OK | +OK | ... | ...-E... | -NOPERM...", login("admin"), login("read-only")).Close()
	try("HELLO 3 %s | GET door | LOOKUP door | BALANCE door => %%... | nil | nil | [nil]", login("read-only")).Close()

	s.demand(doors, "user add leaver --role read-write")
	s.keysTakenUp()
	c := try("%s | MULTI | SET door 2 => +OK | +OK | +QUEUED", login("leaver"))
	defer c.Close()
	s.demand(doors, "user remove leaver")
	s.keysTakenUp()
	got := c.do(cmd("EXEC"))
	s.check(doors, got.Kind != '*', "a removed user's EXEC got %v", got)
	s.exchange(doors, "GET door => nil")

	plain, err := dial(address)
	must(err)
	defer plain.Close()
	got = plain.do(cmd("%s", login("admin")))
	s.check(doors, got.Kind != '+', "a login without TLS got %v", got)
	old := s.trust()
	old.MaxVersion = tls.VersionTLS12
	_, err = s.knock(address, old)
	s.check(doors, err != nil, "TLS 1.2 is spoken")
}

func adminDoor(s *stage) {
	for _, p := range s.manifest().Processes {
		for _, path := range []string{"/status", "/metrics", "/", "/cluster", "/history", "/debug/pprof/", "/healthz/../status"} {
			code := s.get(p.Admin+path, "", s.trust())
			s.check(doors, code >= 400, "%s%s gives %d to a stranger", p.Name, path, code)
		}
		s.check(doors, s.get(p.Admin+"/metrics", "monitor", s.trust()) == http.StatusOK, "%s refuses a monitor", p.Name)
		s.check(doors, s.get(p.Admin+"/debug/pprof/", "read-write", s.trust()) >= 400, "%s shows profiles to a client", p.Name)
		s.check(doors, s.get(p.Admin+"/debug/pprof/", "", s.asProcess("nyc/gateway")) >= 400, "%s shows profiles to a gateway", p.Name)
		s.check(doors, s.get(p.Admin+"/status", "", s.asProcess("nyc/gateway")) == http.StatusOK, "%s refuses a gateway's key", p.Name)
	}
	for _, words := range []string{"drain sea --yes", "handover", "store add sea", "site retire sea --yes", "scrub", "backup " + s.dir + ".stolen"} {
		s.refuse(doors, "%s --user read-write", words)
	}
}

// peerDoor sends noise to every port, with a witness's key and with none. Nothing may come of it.
func peerDoor(s *stage) {
	noise := make([]byte, 4096)
	for port := s.port; port < s.port+100; port++ {
		for _, config := range []*tls.Config{s.trust(), s.asProcess("lax/witness")} {
			config.InsecureSkipVerify = true
			if c, err := s.knock(fmt.Sprint("127.0.0.1:", port), config); err == nil {
				for i := range noise {
					noise[i] = byte(s.Uint32())
				}
				c.SetDeadline(time.Now().Add(time.Second))
				c.Write(noise)
				c.Close()
			}
		}
	}
	s.allRunning(doors, "after noise on every port")
}
