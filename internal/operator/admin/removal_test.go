package admin

import (
	"crypto/tls"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"holdout/internal/auth/certs"
	"holdout/internal/auth/users"
	"holdout/internal/clock"
	"holdout/internal/cluster"
	"holdout/internal/format"
	"holdout/internal/lab/known"
	"holdout/internal/lab/ports"
	"holdout/internal/net/transport"
	"holdout/internal/operator/setup"
	"holdout/internal/process"
)

// The log has the new file and is in reach, but the test holds up their exchange.
func TestAnAdminAddressRefusesARemovedUserWhileALogIsCalling(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	const gatewayName = "nyc/gateway"
	c := cluster.Loopback([]string{"ash"}, []string{"nyc"}, 1, ports.Reserve(t))
	c.Format = format.Fourth
	office, missed, leaver := setup.Office{Keys: certs.Folder(filepath.Join(t.TempDir(), "keys"))}, certs.Folder(t.TempDir()), users.NewLogin("leaver")
	check(office.Found(c))
	list, err := office.Keys.Users()
	check(err)
	list, err = list.With(leaver, users.Admin)
	check(err)
	check(errors.Join(office.Keys.SaveUsers(list), os.CopyFS(string(missed), os.DirFS(string(office.Keys))), os.Chmod(missed.KeyFile(gatewayName), 0o600)))
	check(office.Keys.SaveUsers(list.Without(leaver.Name)))

	listen := func(self cluster.Process, keys certs.Folder) (process.Config, *transport.Network) {
		ring, err := certs.Open(keys, c.ID, self)
		check(err)
		cfg := process.Config{Layout: cluster.NewLive(c), Self: self, Keys: ring, Clock: clock.System(), Logger: slog.New(slog.DiscardHandler)}
		network, err := transport.Listen(cfg)
		check(err)
		t.Cleanup(func() { network.Close() })
		return cfg, network
	}
	ignore := func(cluster.Process, []byte) {}
	_, log := listen("ash/log", office.Keys)
	cfg, gateway := listen(gatewayName, missed)
	gateway.Serve(ignore)
	admitted := func() bool {
		r := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", nil)
		r.TLS = new(tls.ConnectionState)
		r.SetBasicAuth(leaver.Name, leaver.Secret)
		return loginOf(cfg, r).role != users.Nobody
	}

	var seen error
	if admitted() {
		seen = errors.New("the removed user is admitted")
	}
	known.Limit(t, "removed-user-is-admitted", "is admitted", seen)
	log.Serve(ignore)
	for end := time.Now().Add(time.Minute); admitted(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(end) {
			t.Fatal("the user outlasts the exchange")
		}
	}
}
