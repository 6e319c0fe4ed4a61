package transport

import (
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"holdout/internal/auth/certs"
	"holdout/internal/clock"
	"holdout/internal/cluster"
	"holdout/internal/format"
	"holdout/internal/lab/simtest"
	"holdout/internal/operator/setup"
	"holdout/internal/process"
)

const secretText = "alice pays bob"

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newOffice(t *testing.T, c *cluster.Cluster) setup.Office {
	office := setup.Office{Keys: certs.Folder(filepath.Join(t.TempDir(), "keys"))}
	must(t, office.Found(c))
	return office
}

// startSecure is steady, except that it soon ends a connection that it distrusts.
func startSecure(t *testing.T, c *cluster.Cluster, self cluster.Process, office setup.Office, holder cluster.Process) *node {
	ring, err := certs.Open(office.Keys, c.ID, holder)
	must(t, err)
	steady := testTiming
	steady.stale, steady.silence = time.Hour, time.Second
	n := openWithConfig(t, process.Config{Layout: cluster.NewLive(c), Self: self, Keys: ring, Clock: clock.System(), Sockets: simtest.LastingSockets{}}, steady)
	n.Serve(n.keep)
	return n
}

func reload(t *testing.T, nodes ...*node) {
	for _, n := range nodes {
		_, err := n.keys.Reload()
		must(t, err)
	}
}

func TestAProxySeesNothingOfFramesAndStreams(t *testing.T) {
	t.Parallel()
	c, proxy := newCluster(t)
	office := newOffice(t, c)
	from, to := startSecure(t, c, ash, office, ash), startSecure(t, c, chi, office, chi)
	awaitDelivery(t, from, to, secretText)
	to.HandleStreams(func(_ cluster.Process, conn net.Conn) { io.WriteString(conn, secretText) })
	conn, err := from.Dial(t.Context(), chi)
	must(t, err)
	defer conn.Close()
	if got, err := io.ReadAll(conn); err != nil || string(got) != secretText {
		t.Errorf("the stream gave %q, %v", got, err)
	}
	if proxy.tunnels.Load() < 2 || proxy.leaked.Load() {
		t.Errorf("%d tunnels; the proxy could read them: %v", proxy.tunnels.Load(), proxy.leaked.Load())
	}
}

func TestACallerMustProveItsName(t *testing.T) {
	t.Parallel()
	c, _ := newCluster(t)
	office := newOffice(t, c)
	startSecure(t, c, chi, office, chi)
	showing := func(o setup.Office, p cluster.Process) *tls.Config {
		pair, err := tls.LoadX509KeyPair(o.Keys.KeyFile(p), o.Keys.KeyFile(p))
		must(t, err)
		return &tls.Config{InsecureSkipVerify: true, GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &pair, nil }}
	}
	call := func(config *tls.Config, lane Lane) error {
		conn, err := net.Dial("tcp", c.Endpoint(chi).Peer)
		must(t, err)
		defer conn.Close()
		if config != nil {
			conn = tls.Client(conn, config)
		}
		err = introduce(conn, hello{active: format.Oldest, newest: format.Newest, clusterID: c.FullID(), from: ash, to: chi, lane: lane})
		return err
	}
	good, old := showing(office, ash), showing(office, ash)
	must(t, call(good, Control))
	if old.MaxVersion = tls.VersionTLS12; call(old, Control) == nil {
		t.Error("TLS 1.2 was let in")
	}
	must(t, office.Issue(c, []cluster.Process{ash}, nil, -time.Minute))
	for want, config := range map[string]*tls.Config{
		"the caller has none": nil,
		"there is none":       {InsecureSkipVerify: true},
		"unknown authority":   showing(newOffice(t, c), ash),
		"is for nyc/gateway":  showing(office, "nyc/gateway"),
		"expired":             showing(office, ash),
	} {
		for _, lane := range []Lane{Control, streamLane, layoutLane} {
			if err := call(config, lane); !errors.Is(err, ErrRefused) || !strings.Contains(err.Error(), want) {
				t.Errorf("lane %d gave %v, want a refusal that says %q", lane, err, want)
			}
		}
	}
}

func TestACalleeMustProveItsName(t *testing.T) {
	t.Parallel()
	c, _ := newCluster(t)
	office := newOffice(t, c)
	from := startSecure(t, c, ash, office, ash)
	for want, impostor := range map[string]func() *node{
		"start it with --keys": func() *node { return start(t, c, chi) },
		"unknown authority":    func() *node { return startSecure(t, c, chi, newOffice(t, c), chi) },
		"is for nyc/gateway":   func() *node { return startSecure(t, c, chi, office, "nyc/gateway") },
	} {
		to := impostor()
		if _, err := from.connect(t.Context(), from.peer(chi), Control); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error that says %q", err, want)
		}
		to.Close()
	}
}

func TestANewAuthorityLosesNoFrameAndShutsOutTheOldKeys(t *testing.T) {
	t.Parallel()
	c, proxy := newCluster(t)
	office := newOffice(t, c)
	from, to := startSecure(t, c, ash, office, ash), startSecure(t, c, chi, office, chi)
	thief := startSecure(t, c, "nyc/witness", office, "nyc/witness")
	stolen, err := thief.connect(t.Context(), thief.peer(chi), Control)
	must(t, err)
	defer stolen.Close()

	sent := uint64(0)
	sendUntil := func(what string, done func() bool) {
		await(t, what, func() bool {
			for range 20 {
				if from.Send(chi, Bulk, binary.AppendUvarint(nil, sent)) {
					sent++
				}
			}
			stolen.Write(pulse(format.Oldest))
			return done()
		})
	}
	sendUntil("a frame", func() bool { return len(to.received()) > 0 })
	proxy.slow.Store(true) // so that the first change of connection finds frames under way
	from.Send(chi, Bulk, make([]byte, 100<<10))
	sent++
	connections := &to.peer(ash).in[Bulk].admitted
	for _, step := range []func(*cluster.Cluster) error{office.AddAuthority, office.SwitchAuthority, func(*cluster.Cluster) error { return office.DropAuthorities() }} {
		if _, err := stolen.Write(pulse(format.Oldest)); err != nil {
			t.Fatalf("an old key was shut out early: %v", err)
		}
		must(t, step(c))
		before := connections.Load()
		reload(t, to, from)
		sendUntil("a new connection", func() bool { return connections.Load() > before })
		upTo := int(sent) + 100
		sendUntil("later frames", func() bool { return len(to.received()) > upTo })
		proxy.slow.Store(false)
	}
	sendUntil("the end of the thief's connection", func() bool {
		_, err := stolen.Write(pulse(format.Oldest))
		return err != nil
	})
	if _, err := thief.connect(t.Context(), thief.peer(chi), Control); err == nil {
		t.Error("the old key got in again")
	}
	from.Send(chi, Bulk, []byte("the end"))
	await(t, "the last frame", func() bool { got := to.received(); return string(got[len(got)-1]) == "the end" })
	if got := len(to.received()) - 1; uint64(got) != sent {
		t.Errorf("%d of %d frames came", got, sent)
	}
}

func TestOnlyALogPassesOnALayout(t *testing.T) {
	t.Parallel()
	c, _ := newCluster(t)
	to, newer := start(t, c, chi), c.Clone()
	newer.Version++
	for _, p := range []cluster.Process{"nyc/gateway", "nyc/witness", "chi/store-0", ash} {
		from := start(t, c, p)
		conn, err := from.connect(t.Context(), from.peer(chi), layoutLane)
		must(t, err)
		_, _, err = swapVersions(conn, &frameReader{from: conn, maxBytes: maxLayoutBytes}, newer.Version, news{})
		must(t, err)
		writeFrame(conn, newer.EncodeLayout()) // whatever the rules say
		conn.Read(make([]byte, 1))             // its next version, or the end
		conn.Close()
		if took := to.layout.Current().Version == newer.Version; took != (p == ash) {
			t.Fatalf("a layout from %s was taken: %v", p, took)
		}
	}
}

func TestARetiredKeyOpensNothing(t *testing.T) {
	t.Parallel()
	c, _ := newCluster(t)
	office := newOffice(t, c)
	from, to := startSecure(t, c, ash, office, ash), startSecure(t, c, chi, office, chi)
	open, err := from.connect(t.Context(), from.peer(chi), Control)
	must(t, err)
	defer open.Close()
	newer := c.Clone()
	newer.Version, newer.Sites, newer.Retired = 1, newer.Sites[1:], []cluster.Retired{{Name: "ash", Host: 1}}
	must(t, to.layout.Adopt(newer))
	await(t, "the end of its connection", func() bool {
		_, err := open.Write(pulse(format.Oldest))
		return err != nil
	})
	if _, err := from.connect(t.Context(), from.peer(chi), Control); !errors.Is(err, ErrRefused) {
		t.Errorf("a new connection gave %v", err)
	}
}
