package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"

	"holdout/internal/lab/topology"
)

const (
	memberVerb = "member"
	// leaderSite is where clients wait least, and where Holdout's leader settles.
	leaderSite = "chi"
	// gcPercent trades memory for speed, in etcd's members and in their clients.
	gcPercent    = 400
	startTimeout = time.Minute
)

// memberFlags are etcd's departures from its defaults. Syncs stay on.
var memberFlags = []string{
	"--max-txn-ops=100000", "--max-request-bytes=10000000", // room for batches
	"--quota-backend-bytes=34359738368",
	"--snapshot-count=10000000",   // no snapshot during a trial; nor is history compacted
	"--election-timeout=5000",     // a busy leader is not deposed
	"--backend-batch-interval=1s", // fewer, larger commits of bbolt; the log is synced regardless
	"--backend-batch-limit=1000000",
	"--warning-apply-duration=1m", "--warning-unary-request-duration=1m", "--log-level=fatal",
}

// members is an etcd cluster with one process at each of the demo's sites.
type members struct {
	*network
	dir     string
	stop    context.CancelFunc
	running sync.WaitGroup
}

func startMembers(ctx context.Context, dir string, basePort int) (*members, error) {
	n, err := startNetwork(basePort)
	if err != nil {
		return nil, err
	}
	m := &members{network: n, dir: dir}
	ctx, m.stop = context.WithCancel(ctx)
	for _, site := range topology.Sites() {
		if err := m.start(ctx, site); err != nil {
			m.close()
			return nil, err
		}
	}
	if err := m.seatLeader(ctx); err != nil {
		m.close()
		return nil, err
	}
	return m, nil
}

func (m *members) close() {
	m.stop()
	m.running.Wait()
	m.network.close()
	os.RemoveAll(m.dir)
}

// start runs a member in a folder of its own. All members must know a peer by one
// URL, yet each must reach it over a different link. So the URL names a Unix
// socket by a relative path, and each member's folder has its own set of them.
func (m *members) start(ctx context.Context, site string) error {
	dir := filepath.Join(m.dir, site)
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	socket := func(site string) string { return site + ":2380" }
	var peers []string
	for _, peer := range topology.Sites() {
		peers = append(peers, peer+"=unix://"+socket(peer))
		if err := m.forward(ctx, filepath.Join(dir, socket(peer)), site, peer); err != nil {
			return err
		}
	}
	self, err := os.Executable()
	if err != nil {
		return err
	}
	cmd := exec.CommandContext(ctx, self, append([]string{memberVerb,
		"--name=" + site, "--data-dir=data", "--initial-cluster=" + strings.Join(peers, ","),
		"--listen-peer-urls=http://" + m.peerAddress(site), "--initial-advertise-peer-urls=unix://" + socket(site),
		"--listen-client-urls=http://" + m.clientAddress(site), "--advertise-client-urls=http://" + m.clientAddress(site),
		"--listen-client-http-urls=unix://http:2379", // so that gRPC has the client port to itself
	}, memberFlags...)...)
	cmd.Dir, cmd.Stderr = dir, os.Stderr
	cmd.Env = append(os.Environ(), fmt.Sprint("GOGC=", gcPercent))
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	m.running.Go(func() {
		runtime.LockOSThread() // Pdeathsig ties the child to this thread
		if err := cmd.Run(); ctx.Err() == nil {
			fmt.Fprintf(os.Stderr, "etcd at %s ended: %v\n", site, err)
		}
	})
	return nil
}

// connect returns a client at a place, of the member at a site.
func (m *members) connect(place, site string) (*clientv3.Client, error) {
	const window = 16 << 20 // gRPC's flow control must not be the limit on a long link
	return clientv3.New(clientv3.Config{
		Endpoints: []string{m.clientAddress(site)},
		Logger:    zap.NewNop(),
		DialOptions: []grpc.DialOption{
			grpc.WithContextDialer(m.dialer(place, site)),
			grpc.WithInitialWindowSize(window), grpc.WithInitialConnWindowSize(window),
		},
	})
}

// seatLeader waits for a leader, and moves it to leaderSite.
func (m *members) seatLeader(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	clients := map[uint64]*clientv3.Client{}
	var wanted uint64
	for _, site := range topology.Sites() {
		c, err := m.connect(site, site)
		if err != nil {
			return err
		}
		defer c.Close()
		answer, err := c.Get(ctx, "any key") // is answered once there is a leader
		if err != nil {
			return fmt.Errorf("the member at %s does not serve: %w", site, err)
		}
		if clients[answer.Header.MemberId] = c; site == leaderSite {
			wanted = answer.Header.MemberId
		}
	}
	for {
		status, err := clients[wanted].Status(ctx, m.clientAddress(leaderSite))
		if err != nil || status.Leader == wanted {
			return err
		}
		if leader := clients[status.Leader]; leader != nil {
			leader.MoveLeader(ctx, wanted) // if it fails, it is asked for again
		}
		time.Sleep(100 * time.Millisecond)
	}
}
