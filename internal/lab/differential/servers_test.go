package differential

import (
	"flag"
	"fmt"
	"net"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"holdout/internal/lab/demotest"
)

var seeds = flag.Int("seeds", 3, "how many random sequences to compare, in each version of the protocol")

type endpoint struct{ network, address string }

type servers struct {
	redis    endpoint
	gateways map[string]endpoint
}

func TestMain(m *testing.M) { demotest.MainOfOneCluster(m) }

// TestAgainstRedis starts one cluster for all its parts, which keep to keys of their own.
func TestAgainstRedis(t *testing.T) {
	demotest.Require(t, "redis-server", "redis-cli", "redis-benchmark")
	s := servers{redis: startRedis(t), gateways: startHoldout(t)}
	t.Run("streams", func(t *testing.T) { compareStreams(t, s) })
	t.Run("scan", func(t *testing.T) { compareScans(t, s) })
	t.Run("scripts", func(t *testing.T) { compareScripts(t, s) })
	t.Run("corners", func(t *testing.T) { compareCorners(t, s) })
	t.Run("patterns", func(t *testing.T) { comparePatterns(t, s) })
	t.Run("redis-cli", func(t *testing.T) { useRedisCLI(t, s) })
	t.Run("redis-benchmark", func(t *testing.T) { useRedisBenchmark(t, s) })
	for seed := range uint64(*seeds) {
		for _, protocol := range []int{2, 3} {
			t.Run(fmt.Sprintf("RESP%d/seed=%d", protocol, seed), func(t *testing.T) {
				t.Parallel()
				compareRandomCommands(t, s, protocol, seed)
			})
		}
	}
}

// startRedis listens on a Unix socket, which cannot collide with another test's port.
func startRedis(t *testing.T) endpoint {
	dir := t.TempDir()
	socket := filepath.Join(dir, "redis")
	demotest.Spawn(t, exec.Command("redis-server", "--port", "0", "--unixsocket", socket, "--dir", dir, "--save", "", "--databases", "1"))
	for deadline := time.Now().Add(30 * time.Second); ; time.Sleep(10 * time.Millisecond) {
		conn, err := net.Dial("unix", socket)
		if err == nil {
			conn.Close()
			return endpoint{"unix", socket}
		}
		if time.Now().After(deadline) {
			t.Fatalf("redis-server did not start: %v", err)
		}
	}
}

func startHoldout(t *testing.T) map[string]endpoint {
	gateways := map[string]endpoint{}
	for entry, address := range demotest.Start(t, "--no-delay").Manifest().Gateways {
		gateways[entry] = endpoint{"tcp", address}
	}
	return gateways
}
