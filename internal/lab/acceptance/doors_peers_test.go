package acceptance

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"holdout/internal/auth/certs"
	"holdout/internal/clock"
	"holdout/internal/cluster"
	"holdout/internal/lab/demotest"
	"holdout/internal/net/transport"
	"holdout/internal/operator/setup"
	"holdout/internal/process"
	"holdout/internal/voting/protocol"
	"holdout/internal/wire"
)

// intruder is a transport that calls itself name, and shows the key of holder.
// Without a folder it has no keys.
func (d *doors) intruder(t *testing.T, name cluster.Process, folder certs.Folder, holder cluster.Process) *transport.Network {
	c := d.cluster.Clone()
	for i := range c.Sites {
		if c.Sites[i].Name == name.Place() {
			c.Sites[i].Stores[0].Peer = "127.0.0.1:0"
		}
	}
	c.Entries[0].Gateways[0].Peer, c.Entries[0].Witness.Peer = "127.0.0.1:0", "127.0.0.1:0"
	cfg := process.Config{Layout: cluster.NewLive(c), Self: name, Clock: clock.System(), Logger: slog.New(slog.DiscardHandler)}
	var err error
	if folder != "" {
		cfg.Keys, err = certs.Open(folder, c.ID, holder)
		must(t, err)
	}
	network, err := transport.Listen(cfg)
	must(t, err)
	t.Cleanup(func() { network.Close() })
	network.Serve(func(cluster.Process, []byte) {})
	return network
}

func (d *doors) tryPeers(t *testing.T) {
	const store, gateway cluster.Process = "ash/store-0", "nyc/gateway"
	ours := d.Office().Keys
	copyAs := func(network *transport.Network) error {
		conn, err := network.Dial(t.Context(), "chi/store-0")
		if err == nil {
			conn.Close()
		}
		return err
	}
	must(t, copyAs(d.intruder(t, store, ours, store)))
	for what, network := range map[string]*transport.Network{
		"no key":            d.intruder(t, store, "", ""),
		"a foreign key":     d.intruder(t, store, d.foreign.Keys, store),
		"the gateway's key": d.intruder(t, store, ours, gateway),
	} {
		if err := copyAs(network); !errors.Is(err, transport.ErrRefused) && !errors.Is(err, certs.ErrWrongCertificate) {
			t.Errorf("posing as a store with %s: %v", what, err)
		}
	}

	// Under its own name, the gateway's key gets in, and can do nothing but a gateway's work.
	thief := d.intruder(t, gateway, ours, gateway)
	const hugeTerm = 1 << 30
	heartbeat := protocol.Message{From: 1, To: d.cluster.HostOf("chi"), Body: &protocol.Heartbeat{Term: hugeTerm}}
	for _, attack := range []struct {
		to      cluster.Process
		message wire.Message
	}{
		{"chi/log", &wire.Voting{Message: heartbeat}},
		{"chi/log", &wire.Report{}},
		{"chi/store-0", &wire.Apply{}},
		{"chi/store-0", &wire.Fetch{Keys: [][]byte{{1}}}},
		{"den/gateway", &wire.Standing{Term: hugeTerm, Leading: true}},
	} {
		refusal := fmt.Sprintf("%s may not send %T", gateway, attack.message)
		demotest.Await(t, refusal, func() error {
			thief.Send(attack.to, transport.Control, wire.Encode(attack.message))
			return d.hasLogged(attack.to, refusal)
		})
	}
	demotest.Await(t, "the refusal of a copy", func() error { // only one refusal a second is logged
		stream, err := thief.Dial(t.Context(), "chi/store-0")
		must(t, err)
		defer stream.Close()
		if copied, _ := io.Copy(io.Discard, stream); copied > 0 {
			t.Fatalf("it was sent %d bytes", copied)
		}
		return d.hasLogged("chi/store-0", "may not copy")
	})
	if status := d.Status(); status.Term >= hugeTerm {
		t.Errorf("the term is %d", status.Term)
	}
}

// tryStolenKeys tries what the table in docs/security.md says that a witness's key and a store's cannot do, and one of
// another cluster. tryPeers has the gateway's.
func (d *doors) tryStolenKeys(t *testing.T) {
	const witness, store cluster.Process = "nyc/witness", "ash/store-0"
	ours, log := d.Office().Keys, d.Process("chi/log").Admin
	vote := func(from cluster.Process, body protocol.Body) wire.Message {
		return &wire.Voting{Message: protocol.Message{From: protocol.ID(d.cluster.HostOf(from.Place())), To: d.cluster.HostOf("chi"), Body: body}}
	}
	thieves := map[cluster.Process]*transport.Network{witness: d.intruder(t, witness, ours, witness), store: d.intruder(t, store, ours, store)}
	for _, attack := range []struct {
		from, to cluster.Process
		message  wire.Message
		refused  string
	}{ // each at another process, since one logs only a refusal a second
		{witness, "ash/log", &wire.Batch{}, "*wire.Batch"},
		{witness, "dal/log", &wire.Read{}, "*wire.Read"},
		{witness, "dal/store-0", &wire.Fetch{}, "*wire.Fetch"},
		{witness, "chi/log", vote(witness, &protocol.Heartbeat{}), "*protocol.Heartbeat"},
		{witness, "sjc/log", vote(witness, &protocol.VoteRequest{}), "*protocol.VoteRequest"},
		{witness, "lax/gateway", &wire.Standing{Leading: true}, "*wire.Standing"},
		{store, "sea/log", vote(store, &protocol.VoteReply{}), "*wire.Voting"},
		{store, "sjc/store-0", &wire.Apply{}, "*wire.Apply"},
	} {
		refusal := fmt.Sprintf("%s may not send %s", attack.from, attack.refused)
		demotest.Await(t, refusal, func() error {
			thieves[attack.from].Send(attack.to, transport.Control, wire.Encode(attack.message))
			return d.hasLogged(attack.to, refusal)
		})
	}
	for _, holder := range []cluster.Process{witness, store} {
		if got := (visitor{certificate: ours.KeyFile(holder)}).knock(t, d.trust, http.MethodPost, log+"/operations/drain"); got != http.StatusForbidden {
			t.Errorf("the key of %s got %d for an operation", holder, got)
		}
	}

	demotest.Await(t, "the refusal of a witness's copy", func() error {
		stream, err := thieves[witness].Dial(t.Context(), "sea/store-0")
		must(t, err)
		defer stream.Close()
		if copied, _ := io.Copy(io.Discard, stream); copied > 0 {
			t.Fatalf("it was sent %d bytes", copied)
		}
		return d.hasLogged("sea/store-0", "may not copy")
	})
	for _, holder := range []cluster.Process{"nyc/gateway", witness, store} {
		for p, name := range map[cluster.Process]string{"chi/store-0": "export", "chi/log": "found", "den/witness": "vouch", "den/gateway": "enter-era"} {
			if got := (visitor{certificate: ours.KeyFile(holder)}).knock(t, d.trust, http.MethodPost, d.Process(p).Admin+"/operations/"+name); got != http.StatusForbidden {
				t.Errorf("the key of %s got %d for %s at %s", holder, got, name, p)
			}
		}
		d.callWith(t, ours.KeyFile(holder)).pipeline("GET k", "-NOAUTH", "SET k thief", "-NOAUTH")
	}

	// tryPeers tries a foreign key at the peers' door.
	other, folder := d.cluster.Clone(), certs.Folder(filepath.Join(t.TempDir(), "keys"))
	other.ID = "another"
	must(t, setup.Office{Keys: folder}.Found(other))
	if got := (visitor{certificate: folder.KeyFile("ash/log")}).knock(t, d.trust, http.MethodGet, log+"/status"); got != http.StatusUnauthorized {
		t.Errorf("a log of another cluster got %d for the status", got)
	}
	d.callWith(t, folder.KeyFile("ash/log")).pipeline("GET k", "-NOAUTH")
}

// callWith offers a process's key at the clients' door.
func (d *doors) callWith(t *testing.T, keyFile string) *caller {
	pair, err := tls.LoadX509KeyPair(keyFile, keyFile)
	must(t, err)
	config := d.trust.ForClients()
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &pair, nil }
	conn, err := tls.Dial("tcp", d.cluster.Entries[0].Gateways[0].Client, config)
	must(t, err)
	return newCaller(t, conn)
}

func (d *doors) hasLogged(p cluster.Process, words string) error {
	if logged, err := os.ReadFile(d.Process(p).Log); err != nil || !strings.Contains(string(logged), words) {
		return errors.Join(err, fmt.Errorf("%s has not logged %q", p, words))
	}
	return nil
}
