package acceptance

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"strings"
	"testing"

	"holdout/internal/clock"
	"holdout/internal/cluster"
	"holdout/internal/keys"
	"holdout/internal/lab/demotest"
	"holdout/internal/process"
	"holdout/internal/transport"
	"holdout/internal/voting"
	"holdout/internal/wire"
)

// intruder is a transport that calls itself name, and shows the key of holder.
// Without a folder it has no keys.
func (d *doors) intruder(t *testing.T, name cluster.Process, folder keys.Folder, holder cluster.Process) *transport.Network {
	c := d.cluster.Clone()
	for i := range c.Sites {
		if c.Sites[i].Name == name.Place() {
			c.Sites[i].Stores[0].Peer = "127.0.0.1:0"
		}
	}
	c.Entries[0].Gateways[0].Peer = "127.0.0.1:0"
	cfg := process.Config{Layout: cluster.NewLive(c), Self: name, Clock: clock.System(), Logger: slog.New(slog.DiscardHandler)}
	var err error
	if folder != "" {
		cfg.Keys, err = keys.Open(folder, c.ID, holder)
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
		if err := copyAs(network); !errors.Is(err, transport.ErrRefused) && !errors.Is(err, keys.ErrStranger) {
			t.Errorf("posing as a store with %s: %v", what, err)
		}
	}

	// Under its own name, the gateway's key gets in, and can do nothing but a gateway's work.
	thief := d.intruder(t, gateway, ours, gateway)
	const hugeTerm = 1 << 30
	heartbeat := voting.Message{From: 1, To: d.cluster.HostOf("chi"), Body: &voting.Heartbeat{Term: hugeTerm}}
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

func (d *doors) hasLogged(p cluster.Process, words string) error {
	if logged, err := os.ReadFile(d.Process(p).Log); err != nil || !strings.Contains(string(logged), words) {
		return errors.Join(err, fmt.Errorf("%s has not logged %q", p, words))
	}
	return nil
}
