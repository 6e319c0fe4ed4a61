package acceptance

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"holdout/internal/auth/certs"
	"holdout/internal/auth/users"
	"holdout/internal/cluster"
	"holdout/internal/lab/demo"
	"holdout/internal/lab/demotest"
	"holdout/internal/net/adminrpc"
	"holdout/internal/operator/setup"
)

// doors is a secure demo with a user of each role, named after it.
type doors struct {
	*demotest.Demo
	cluster *cluster.Cluster
	trust   certs.Trust
	foreign setup.Office // the same names and cluster id, from another authority
}

// TestEveryDoor tries the clients', the operators' and the peers' addresses, each
// with no key, the wrong key and the wrong role.
func TestEveryDoor(t *testing.T) {
	t.Parallel()
	d := &doors{Demo: demotest.Start(t, "--secure", "--no-delay", "--stores", "1")}
	d.cluster, d.foreign = d.Cluster(), setup.Office{Keys: certs.Folder(filepath.Join(t.TempDir(), "keys"))}
	must(t, d.foreign.Found(d.cluster))
	var err error
	d.trust, err = d.Office().Keys.Authorities()
	must(t, err)
	for _, role := range []string{"monitor", "read-only", "payments", "read-write"} {
		d.holdout(t, "user", "add", role, "--role", role)
	}
	awaitKeys(t, d.Demo)

	t.Run("clients", d.tryClients)
	t.Run("payments", d.tryPayments)
	t.Run("rights", d.tryRights)
	t.Run("strangers", d.tryStrangers)
	t.Run("removed users", d.tryRemovedUsers)
	t.Run("admin", d.tryAdmin)
	t.Run("commands", d.tryCommands)
	t.Run("overheard logins", d.tryOverheardLogins)
	t.Run("peers", d.tryPeers)
	t.Run("stolen keys", d.tryStolenKeys)
	t.Run("a store added later", func(t *testing.T) {
		d.holdout(t, "store", "add", "sea", "--no-wait")
		demotest.Await(t, "the demo to start the store", func() error {
			if !slices.ContainsFunc(d.Manifest().Processes, func(p demo.ProcessInfo) bool { return p.Name == "sea/store-1" }) {
				return errors.New("demo.json does not list it")
			}
			return nil
		})
		awaitKeys(t, d.Demo)
		must(t, d.hasLogged("sea/store-1", "tls=true"))
	})
}

func (d *doors) holdout(t *testing.T, args ...string) {
	t.Helper()
	succeed(t, append(args, "--dir", d.Dir)...)
}

// succeed runs the binary, and gives what it printed.
func succeed(t *testing.T, args ...string) string {
	t.Helper()
	output, err := demotest.Run(t, args...)
	if err != nil {
		t.Fatalf("holdout %s: %v\n%s", strings.Join(args, " "), err, output)
	}
	return output
}

// awaitKeys waits until every process has the latest keys and users.
func awaitKeys(t *testing.T, d *demotest.Demo) {
	t.Helper()
	demotest.Await(t, "the keys to be taken up", func() error {
		if output, err := demotest.Run(t, "cert", "status", "--dir", d.Dir); err != nil {
			return errors.New(output)
		}
		return nil
	})
}

// visitor is one way to knock at an admin address.
type visitor struct {
	login       users.Login
	certificate string // its file
	header      http.Header
}

func (v visitor) knock(t *testing.T, trust certs.Trust, method, url string) int {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), method, url, strings.NewReader("{"))
	must(t, err)
	if v.header != nil {
		request.Header, request.Host = v.header.Clone(), v.header.Get("Host")
	}
	if v.login.Name != "" {
		request.SetBasicAuth(v.login.Name, v.login.Secret)
	}
	config := trust.ForClients()
	if v.certificate != "" {
		pair, err := tls.LoadX509KeyPair(v.certificate, v.certificate)
		must(t, err)
		config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &pair, nil }
	}
	response, err := (&http.Transport{TLSClientConfig: config, DisableKeepAlives: true}).RoundTrip(request)
	must(t, err)
	defer response.Body.Close()
	io.Copy(io.Discard, response.Body)
	return response.StatusCode
}

func (d *doors) tryAdmin(t *testing.T) {
	log, dashboard, admin := d.Process("chi/log").Admin, d.Manifest().Dashboard, d.Login("admin")
	overheard, err := http.NewRequest(http.MethodGet, log, nil)
	must(t, err)
	adminrpc.AsUser(d.trust, d.cluster.ID, admin).Sign(overheard, d.cluster, "nyc/gateway")

	const ok, noLogin, forbidden = http.StatusOK, http.StatusUnauthorized, http.StatusForbidden
	for name, c := range map[string]struct {
		visitor
		look, act int
	}{
		"nobody":                 {visitor{}, noLogin, noLogin},
		"a wrong secret":         {visitor{login: users.NewLogin("admin")}, noLogin, noLogin},
		"what a gateway is sent": {visitor{header: overheard.Header}, noLogin, noLogin},
		"a foreign log":          {visitor{certificate: d.foreign.Keys.KeyFile("ash/log")}, noLogin, noLogin},
		"a gateway":              {visitor{certificate: d.Office().Keys.KeyFile("nyc/gateway")}, ok, forbidden},
		"monitor":                {visitor{login: d.Login("monitor")}, ok, forbidden},
		"read-write":             {visitor{login: d.Login("read-write")}, ok, forbidden},
		"admin":                  {visitor{login: admin}, ok, ok},
		"another origin":         {visitor{login: admin, header: http.Header{"Origin": {"https://evil.example"}}}, forbidden, forbidden},
		"another port's page":    {visitor{login: admin, header: http.Header{"Sec-Fetch-Site": {"same-site"}}}, forbidden, forbidden},
	} {
		for url, want := range map[string]int{log + "/status": c.look, dashboard + "/status": c.look, log + "/debug/pprof/": c.act} {
			if got := c.knock(t, d.trust, http.MethodGet, url); got != want {
				t.Errorf("%s got %d at %s, want %d", name, got, url, want)
			}
		}
		want := c.act
		if want == ok {
			want = http.StatusBadRequest // it got as far as the body
		}
		if got := c.knock(t, d.trust, http.MethodPost, log+"/operations/drain"); got != want {
			t.Errorf("%s got %d for an operation, want %d", name, got, want)
		}
	}
	for path, open := range map[string]bool{"/healthz": true, "/readyz": true, "/": false, "/metrics": false, "/keys": false, "/healthz/../status": false} {
		if got := (visitor{}).knock(t, d.trust, http.MethodGet, log+path); (got != noLogin) != open {
			t.Errorf("%s gave %d without a login", path, got)
		}
	}
	if got := (visitor{}).knock(t, d.trust, http.MethodGet, strings.Replace(log, "https", "http", 1)+"/status"); got != http.StatusBadRequest {
		t.Errorf("without TLS: %d", got)
	}
}

func (d *doors) tryCommands(t *testing.T) {
	demotest.Await(t, "a monitor to see the status", func() error {
		return compareFields(t, succeed(t, "status", "--dir", d.Dir, "--user", "monitor", "--json"), map[string]string{"writable": "true"})
	})
	expectRefusal(t, "wrong user or secret", "status", "--dir", d.Dir, "--secret-file", d.foreign.SecretFile("admin"))
	expectRefusal(t, "does not have this cluster's keys", "status", "--dir", d.Dir, "--keys", string(d.foreign.Keys))
	expectRefusal(t, "needs an admin", "drain", "sea", "--yes", "--dir", d.Dir, "--user", "read-write")
	d.holdout(t, "backup", filepath.Join(t.TempDir(), "backup"), "--plain")
	expectRefusal(t, "NOPERM", "bench", "--accounts", "10", "--dir", d.Dir, "--user", "read-only")

	bare := filepath.Join(t.TempDir(), "cluster.toml")
	text, err := d.cluster.Marshal()
	must(t, errors.Join(err, os.WriteFile(bare, text, 0o644)))
	expectRefusal(t, "needs TLS and a login", "status", "--cluster", bare)
}

func TestWithoutKeysOnlyLoopbackAndItsOwnNameWillDo(t *testing.T) {
	t.Parallel()
	d := demotest.New(t) // for its ports
	c := cluster.Loopback([]string{"ash"}, []string{"nyc"}, 1, d.BasePort)
	serve := func(address *string) []string {
		text, err := c.Marshal()
		file := filepath.Join(t.TempDir(), "cluster.toml")
		must(t, errors.Join(err, os.WriteFile(file, text, 0o644)))
		return []string{"serve", "nyc/gateway", "--cluster", file, "--dir", t.TempDir(), "--listen", *address + "=" + strings.Replace(*address, "127.0.0.1", "0.0.0.0", 1)}
	}
	entry := &c.Entries[0]
	for _, address := range []*string{&entry.Gateways[0].Client, &entry.Gateways[0].Peer, &entry.Gateways[0].Admin} {
		expectRefusal(t, "beyond loopback", serve(address)...)
	}

	demotest.Background(t, append(serve(&entry.Gateways[0].Peer), "--insecure")...)
	demotest.Await(t, "the gateway", func() error { return adminrpc.NewClient(c).Get(t.Context(), "nyc/gateway", "/status", new(any)) })
	url := "http://" + entry.Gateways[0].Admin
	for header, want := range map[[2]string]int{
		{"Host", "localhost:1"}:          http.StatusOK,
		{"Origin", url}:                  http.StatusOK,
		{"Host", "rebound.example"}:      http.StatusForbidden,
		{"Origin", "http://127.0.0.1:1"}: http.StatusForbidden,
		{"Origin", "null"}:               http.StatusForbidden,
		{"Sec-Fetch-Site", "cross-site"}: http.StatusForbidden,
	} {
		if got := (visitor{header: http.Header{header[0]: {header[1]}}}).knock(t, nil, http.MethodGet, url+"/status"); got != want {
			t.Errorf("with %s: %d, want %d", fmt.Sprint(header), got, want)
		}
	}
}
