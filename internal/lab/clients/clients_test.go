package clients

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"holdout/internal/lab/demotest"
	"holdout/internal/lab/ports"
)

func TestMain(m *testing.M) { demotest.MainOfOneCluster(m) }

// gateway is where a test's programs connect.
type gateway struct{ host, port string }

func TestClients(t *testing.T) {
	demotest.Require(t, "node", "php", "/usr/bin/python3", "redis-cli", "prometheus-redis-exporter")
	dir := demotest.InstallNodePackages(t, "testdata")
	inGo := filepath.Join(dir, "clients")
	build := exec.Command("go", "build", "-C", "testdata/go", "-o", inGo, ".")
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	d := demotest.Start(t, "--no-delay", "--stores", "1")
	at := func(entry string) (g gateway) {
		g.host, g.port, _ = net.SplitHostPort(d.Manifest().Gateways[entry])
		return g
	}

	for name, program := range map[string][]string{
		"go-redis": {inGo, "go-redis"}, "rueidis": {inGo, "rueidis"}, "valkey-go": {inGo, "valkey-go"},
		"ioredis": {"node", "ioredis.js"}, "node-redis": {"node", "node_redis.js"},
		"redis-py": {"/usr/bin/python3", "redis_py.py"}, "phpredis": {"php", "phpredis.php"},
	} {
		t.Run(name, func(t *testing.T) {
			g, p := at("nyc"), name+":"
			// With no script known, each library has to get over NOSCRIPT by itself.
			g.expectCLI(t, fmt.Sprintf("SCRIPT FLUSH\nOPEN %sann 100\nOPEN %[1]sshop 0\n", p), "^OK 1 1$")
			cmd := exec.Command(program[0], append(program[1:], g.host, g.port, p)...)
			cmd.Dir = dir
			want := fmt.Sprintf(`setex open multi 1 2 paid 30 refused NOFUNDS leg 1: account "%sann" lacks the amount locked twice`, p)
			if got := run(t, cmd); got != want {
				t.Errorf("it printed\n%s\nand not\n%s", got, want)
			}
			at("lax").expectCLI(t, fmt.Sprintf("GET %sorder\nBALANCE %[1]sshop\nTTL %[1]ssession\n", p), `^paid 70 0 \d+$`)
		})
	}
	for name, program := range map[string][]string{
		"go-redis-2": {inGo, "feed-resp2"}, "go-redis-3": {inGo, "feed-resp3"}, "ioredis": {"node", "feed.js"}, "redis-py": {"/usr/bin/python3", "feed.py"},
	} {
		t.Run("feed/"+name, func(t *testing.T) {
			g, p := at("nyc"), "feed:"+name+":"
			g.expectCLI(t, fmt.Sprintf("OPEN %sann 100\nOPEN %[1]sshop 0\n", p), "^1 1$")
			cmd := exec.Command(program[0], append(program[1:], g.host, g.port, p)...)
			cmd.Dir = dir
			if got, want := run(t, cmd), "postings "+p+"t 70 statement transfer open"; got != want {
				t.Errorf("it printed\n%s\nand not\n%s", got, want)
			}
		})
	}
	for name, program := range map[string][]string{
		"go-redis-2": {inGo, "cards-resp2"}, "go-redis-3": {inGo, "cards-resp3"}, "ioredis": {"node", "cards.js"}, "redis-py": {"/usr/bin/python3", "cards.py"},
	} {
		t.Run("cards/"+name, func(t *testing.T) {
			g, p := at("nyc"), "cards:"+name+":"
			g.expectCLI(t, fmt.Sprintf("OPEN %sann 100\nOPEN %[1]sshop 0\n", p), "^1 1$")
			cmd := exec.Command(program[0], append(program[1:], g.host, g.port, p, zoneAtNoon())...)
			cmd.Dir = dir
			if got, want := run(t, cmd), "granted 60 "+p+"h 50 refundable 5 spent 60 found hold release capture transfer1 transfer2 transfer since 3 LIMIT"; got != want {
				t.Errorf("it printed\n%s\nand not\n%s", got, want)
			}
		})
	}
	t.Run("redis-cli", func(t *testing.T) { useRedisCLI(t, at("den")) })
	t.Run("redis_exporter", func(t *testing.T) { useExporter(t, at("den")) })
}

// zoneAtNoon is a ZONE in which no day ends during a test.
func zoneAtNoon() string { return fmt.Sprintf("%+03d:00", 12-time.Now().UTC().Hour()) }

// run gives all that a program printed, on one line.
func run(t *testing.T, cmd *exec.Cmd) string {
	child := demotest.Spawn(t, cmd)
	if err := child.Wait(); err != nil {
		t.Fatal(err)
	}
	return strings.Join(strings.Fields(child.Output()), " ")
}

func (g gateway) cli(args ...string) *exec.Cmd {
	return exec.Command("redis-cli", append([]string{"-h", g.host, "-p", g.port}, args...)...)
}

func (g gateway) expectCLI(t *testing.T, input, pattern string, args ...string) {
	t.Helper()
	cmd := g.cli(args...)
	cmd.Stdin = strings.NewReader(input)
	if got := run(t, cmd); !regexp.MustCompile(pattern).MatchString(got) {
		t.Errorf("redis-cli %s printed %q, which does not match %s", args, got, pattern)
	}
}

func useRedisCLI(t *testing.T, g gateway) {
	g.expectCLI(t, "SETRANGE big 9999 x\nDBSIZE\n", `^10000 [1-9]\d*$`)
	g.expectCLI(t, "", `Biggest string found '"big"' has 10000 bytes`, "--bigkeys")

	// Its help is made from COMMAND DOCS, as its hints are.
	g.expectCLI(t, "", regexp.QuoteMeta("[COUNT count] [BLOCK milliseconds] STREAMS postings cursor"), "help", "xread")
	g.expectCLI(t, "", regexp.QuoteMeta("id from to amount [from to amount ...]"), "help", "transfer")
	g.expectCLI(t, "", regexp.QuoteMeta("key value [NX|XX] [GET] [EX seconds|PX milliseconds|"), "help", "set")

	stat := demotest.Spawn(t, exec.Command("stdbuf", append([]string{"-oL"}, g.cli("--stat", "-i", "0.1").Args...)...))
	line := regexp.MustCompile(`(?m)^[1-9]\d* +[\d.]+[KM] +\d+ +0 +\d+ \(\+\d+\) +[1-9]\d* *$`) // keys, memory, clients, blocked, requests, connections
	demotest.Await(t, "a line of --stat", func() error {
		if !line.MatchString(stat.Output()) {
			return fmt.Errorf("it printed %s", stat.Output())
		}
		return nil
	})
}

func useExporter(t *testing.T, g gateway) {
	address := fmt.Sprint("127.0.0.1:", ports.Reserve(t))
	demotest.Spawn(t, exec.Command("prometheus-redis-exporter", "-redis.addr", net.JoinHostPort(g.host, g.port), "-web.listen-address", address))
	demotest.Await(t, "the exporter's metrics", func() error {
		response, err := http.Get("http://" + address + "/metrics")
		if err != nil {
			return err
		}
		defer response.Body.Close()
		page, _ := io.ReadAll(response.Body)
		for _, metric := range []string{
			"redis_up", `redis_db_keys{db="db0"}`, `redis_db_keys_expiring{db="db0"}`, "redis_connected_clients",
			"redis_commands_processed_total", "redis_connections_received_total", "redis_memory_used_bytes",
		} {
			if !regexp.MustCompile(`(?m)^` + regexp.QuoteMeta(metric) + ` [1-9]`).Match(page) {
				return fmt.Errorf("%s is missing or zero in:\n%s", metric, page)
			}
		}
		return nil
	})
}
