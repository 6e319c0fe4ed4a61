package dashboard

import (
	"context"
	"crypto/tls"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"

	"holdout/internal/auth/certs"
	"holdout/internal/auth/users"
	"holdout/internal/cluster"
	"holdout/internal/lab/ports"
	"holdout/internal/net/adminrpc"
	"holdout/internal/operator/setup"
)

func TestTheSearchSendsNoSecretToTheGateway(t *testing.T) {
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	c := cluster.Loopback([]string{"ash"}, []string{"nyc"}, 1, ports.Reserve(t))
	office, viewer := setup.Office{Keys: certs.Folder(filepath.Join(t.TempDir(), "keys"))}, users.NewLogin("finance")
	must(office.Found(c))
	ring, err := certs.Open(office.Keys, c.ID, "nyc/gateway")
	must(err)
	trust, err := office.Keys.Authorities()
	must(err)
	gateway, err := tls.Listen("tcp", "127.0.0.1:0", ring.Answering(tls.NoClientCert))
	must(err)
	c.Entries[0].Gateways[0].Client = gateway.Addr().String()

	ctx, leave := context.WithCancel(t.Context())
	defer leave()
	request := httptest.NewRequestWithContext(ctx, "GET", "/ledger?find=alice", nil)
	request.SetBasicAuth(viewer.Name, viewer.Secret)
	go func() {
		defer gateway.Close()
		serveLedger(httptest.NewRecorder(), request, &adminrpc.Client{Cluster: c, Access: adminrpc.AsUser(trust, c.ID, users.Login{})}, nil)
	}()
	conn, err := gateway.Accept()
	must(err)
	defer conn.Close()
	heard := make([]byte, 1<<14)
	n, err := conn.Read(heard)
	must(err)
	if login := string(heard[:n]); !strings.Contains(login, viewer.Name) || strings.Contains(login, viewer.Secret) {
		t.Errorf("the gateway heard %q, and the secret is %s", login, viewer.Secret)
	}
}
