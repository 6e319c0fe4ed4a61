package acceptance

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"holdout/internal/lab/demotest"
	"holdout/internal/operator/admin"
)

// Each client has an entry point to itself, and is told nothing but its gateways' addresses.
func TestSentinelClientsFindAnotherGateway(t *testing.T) {
	t.Parallel()
	b := newBranch(t, "--gateways", "2")
	t.Run("go-redis", func(t *testing.T) {
		t.Parallel()
		b := b.at(t, "nyc")
		finish := b.payWith(b.sentinelClient(b.addresses()))
		b.loseEachGateway()
		b.audit(finish())
	})
	t.Run("ioredis", func(t *testing.T) {
		t.Parallel()
		b, dir := b.at(t, "den"), installIORedis(t)
		must(t, os.CopyFS(filepath.Join(dir, "sentinel"), os.DirFS("testdata/sentinel")))
		finish := b.payBy("node", filepath.Join(dir, "sentinel/pay.js"))
		b.loseEachGateway()
		b.audit(finish())
	})
	t.Run("redis-py", func(t *testing.T) {
		t.Parallel()
		const python = "/usr/bin/python3"
		if exec.Command(python, "-c", "import redis").Run() != nil {
			demotest.CannotRun(t, "redis-py is not installed: .ci/install names its Debian package")
		}
		b := b.at(t, "lax")
		finish := b.payBy(python, "testdata/sentinel/pay.py")
		b.loseEachGateway()
		b.audit(finish())
	})
}

// The client knows one address, and that gateway is removed.
func TestGatewaysAreAddedAndRemovedUnderLoad(t *testing.T) {
	t.Parallel()
	b := newBranch(t).at(t, "nyc")
	expectRefusal(t, "would have no gateway", "gateway", "remove", "nyc/gateway", "--dir", b.Dir)
	first := b.addresses()
	reshapeDemo(t, b.Demo, "gateway add nyc --count 2")
	finish := b.payWith(b.sentinelClient(first))
	b.awaitPayments()

	plain, counted := b.Client("nyc"), make(chan int64)
	go func() { // each INCR that the leaving gateway has read must be answered
		last := int64(0)
		for n, err := plain.Incr(t.Context(), "count").Result(); err == nil; n, err = plain.Incr(t.Context(), "count").Result() {
			last = n
		}
		counted <- last
	}()
	pid := b.Process("nyc/gateway").PID
	reshapeDemo(t, b.Demo, "gateway remove nyc/gateway")
	expect(t, b.Client("nyc"), "GET count", <-counted)
	b.awaitPayments()
	b.audit(finish())

	status := b.AwaitStatus("health, and the end of the removed gateway", func(s admin.Status) bool { return s.Health == admin.Healthy && stateOf(pid) == gone })
	if left := status.Entries["nyc"].Gateways; len(left) != 2 || left[0].Name != "nyc/gateway-1" {
		t.Errorf("status has %+v", left)
	}
	b.Fault("kill nyc/gateway-2")
	b.AwaitStatus("nyc to take writes with one of two gateways dead", func(s admin.Status) bool {
		if s.Health == admin.Healthy {
			t.Fatalf("with one of two gateways dead:\n%s", s)
		}
		return s.Entries["nyc"].Writable && strings.Contains(s.String(), "nyc/gateway-2 does not answer")
	})
	reshapeDemo(t, b.Demo, "gateway remove nyc/gateway-2")
	b.AwaitStatus("health", func(s admin.Status) bool { return s.Health == admin.Healthy })
}

func TestHAProxyFindsAnotherGateway(t *testing.T) {
	t.Parallel()
	demotest.Require(t, "haproxy")
	b := newBranch(t, "--gateways", "2").at(t, "nyc")
	text, err := os.ReadFile(inRepository(t, "deploy/haproxy.cfg"))
	must(t, err)
	front := fmt.Sprint("127.0.0.1:", b.BasePort+400)
	edits := []string{"10.0.6.9:6379", front, "/etc/holdout/keys/authority.crt", b.Office().Keys.AuthorityFile(), "maxconn 8000", "maxconn 100"}
	for i, gateway := range b.Cluster().Entries[0].Gateways {
		_, adminPort, _ := net.SplitHostPort(gateway.Admin)
		edits = append(edits, fmt.Sprintf("10.0.6.%d:6379 port 7101", i+1), gateway.Client+" port "+adminPort)
	}
	file := filepath.Join(t.TempDir(), "haproxy.cfg")
	must(t, os.WriteFile(file, []byte(strings.NewReplacer(edits...).Replace(string(text))), 0o644))
	demotest.Spawn(b.t, exec.Command("haproxy", "-db", "-f", file))

	finish := b.payWith(b.ClientAt(front))
	b.loseEachGateway()
	b.audit(finish())
}

// branch is a secure demo as the clients of one entry point see it. They pay an account of that name.
type branch struct {
	*demotest.Demo
	t     *testing.T
	entry string
}

func newBranch(t *testing.T, flags ...string) branch {
	d := demotest.Start(t, append(flags, "--secure", "--no-delay", "--stores", "1")...)
	succeed(t, "user", "add", "app", "--role", "read-write", "--dir", d.Dir)
	awaitKeys(t, d)
	expect(t, d.Client("nyc"), "OPEN bank 0 UNLIMITED", 1)
	return branch{Demo: d}
}

func (b branch) at(t *testing.T, entry string) branch {
	expect(t, b.Client(entry), "OPEN "+entry+" 0", 1)
	return branch{b.Demo, t, entry}
}

func (b branch) addresses() []string { return b.Manifest().AllGateways[b.entry] }

func (b branch) sentinelClient(addresses []string) *redis.Client {
	trust, err := b.Office().Keys.Authorities()
	must(b.t, err)
	secret := b.Login("app").Secret
	return redis.NewFailoverClient(&redis.FailoverOptions{
		MasterName: "holdout", SentinelAddrs: addresses, TLSConfig: trust.ForClients(), ReadTimeout: 12 * time.Second,
		Username: "app", Password: secret, SentinelUsername: "app", SentinelPassword: secret,
	})
}

// payWith pays from eight goroutines until finish, which counts the payments.
func (b branch) payWith(client *redis.Client) (finish func() int64) {
	var made atomic.Int64
	var stop atomic.Bool
	var workers sync.WaitGroup
	for range 8 {
		workers.Go(func() {
			for ctx := b.t.Context(); !stop.Load() && ctx.Err() == nil; {
				id := fmt.Sprint(b.entry, "-", made.Add(1))
				for client.Do(ctx, "TRANSFER", id, "bank", b.entry, 1).Err() != nil && ctx.Err() == nil {
					time.Sleep(50 * time.Millisecond)
				}
			}
		})
	}
	b.t.Cleanup(func() { client.Close() })
	return func() int64 {
		stop.Store(true)
		workers.Wait()
		return made.Load()
	}
}

// payBy is payWith for a program of testdata/sentinel.
func (b branch) payBy(program, script string) (finish func() int64) {
	cmd, output := exec.Command(program, append([]string{script, b.entry}, b.addresses()...)...), new(bytes.Buffer)
	cmd.Env = append(os.Environ(), "HOLDOUT_SECRET="+b.Login("app").Secret, "HOLDOUT_AUTHORITY="+b.Office().Keys.AuthorityFile())
	cmd.Stdout = output
	input, err := cmd.StdinPipe()
	must(b.t, err)
	child := demotest.Spawn(b.t, cmd)
	return func() int64 {
		must(b.t, errors.Join(input.Close(), child.Wait()))
		made, err := strconv.ParseInt(strings.TrimSpace(output.String()), 10, 64)
		must(b.t, err)
		return made
	}
}

// loseEachGateway kills the one that carries the load, starts it again, and kills the other.
func (b branch) loseEachGateway() {
	b.awaitPayments()
	var gateways []admin.GatewayStatus
	b.AwaitStatus("the load to show", func(s admin.Status) bool {
		gateways = s.Entries[b.entry].Gateways
		return s.Entries[b.entry].Writes.PerSecond > 10
	})
	if gateways[0].Writes.PerSecond < gateways[1].Writes.PerSecond {
		slices.Reverse(gateways)
	}
	b.Fault("kill", string(gateways[0].Name))
	b.awaitPayments()
	b.Fault("start", string(gateways[0].Name))
	b.Fault("kill", string(gateways[1].Name))
	b.awaitPayments()
}

// balance asks any gateway that runs.
func (b branch) balance() (paid int64, err error) {
	for _, address := range b.addresses() {
		client := b.ClientAt(address)
		reply, failure := client.Do(b.t.Context(), "BALANCE", b.entry).Slice()
		if client.Close(); failure == nil {
			return reply[0].([]any)[0].(int64), nil
		}
		err = errors.Join(err, failure)
	}
	return 0, err
}

// awaitPayments waits for far more than can have been under way.
func (b branch) awaitPayments() {
	b.t.Helper()
	before, err := b.balance()
	must(b.t, err)
	demotest.Await(b.t, "payments to go on", func() error {
		if now, err := b.balance(); err != nil || now < before+100 {
			return errors.Join(err, fmt.Errorf("%d were made", now-before))
		}
		return nil
	})
}

func (b branch) audit(made int64) {
	b.t.Helper()
	if paid, err := b.balance(); paid != made {
		b.t.Errorf("the client made %d payments, and %d arrived (%v)", made, paid, err)
	}
}
