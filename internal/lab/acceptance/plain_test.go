package acceptance

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/redis/go-redis/v9"

	"holdout/internal/cluster"
	"holdout/internal/lab/demotest"
	"holdout/internal/lab/ports"
	"holdout/internal/net/adminrpc"
	"holdout/internal/operator/admin"
)

// plainCluster is a small cluster whose processes the test starts itself, with no demo between.
type plainCluster struct {
	*cluster.Cluster
	t        *testing.T
	dir      string
	children map[cluster.Process]*demotest.Child
}

// newPlainCluster only writes the cluster file.
func newPlainCluster(t *testing.T, sites ...string) *plainCluster {
	demotest.Binary(t) // before the ports are held
	c := &plainCluster{cluster.Loopback(sites, []string{"nyc"}, 1, ports.Reserve(t)), t, t.TempDir(), map[cluster.Process]*demotest.Child{}}
	c.Settings.StoreMemoryBytes = 8 << 20
	text, err := c.Marshal()
	must(t, err)
	must(t, os.WriteFile(c.path("cluster.toml"), text, 0o600))
	return c
}

func (c *plainCluster) path(name cluster.Process) string { return filepath.Join(c.dir, string(name)) }

func (c *plainCluster) args(verb string, p cluster.Process) []string {
	return []string{verb, string(p), "--cluster", c.path("cluster.toml"), "--dir", c.path(p)}
}

func (c *plainCluster) command(p cluster.Process) *exec.Cmd {
	cmd := demotest.Command(c.t, c.args("serve", p)...)
	cmd.Env = append(os.Environ(), "GOMAXPROCS=2")
	return cmd
}

func (c *plainCluster) format() {
	for _, p := range c.Processes() {
		if p.Role() == cluster.RoleLog || p.Role() == cluster.RoleWitness {
			mustRun(c.t, c.args("format", p)...)
		}
	}
}

func (c *plainCluster) serve(processes ...cluster.Process) {
	for _, p := range processes {
		c.children[p] = demotest.Spawn(c.t, c.command(p))
	}
}

func (c *plainCluster) await(what string, holds func(admin.Status) bool) (status admin.Status) {
	c.t.Helper()
	demotest.Await(c.t, what, func() error {
		if status = admin.Collect(c.t.Context(), adminrpc.NewClient(c.Cluster)); !holds(status) {
			return errors.New(status.String())
		}
		return nil
	})
	return status
}

func (c *plainCluster) awaitAllVoting() admin.Status {
	c.t.Helper()
	return c.await("every site to vote", func(s admin.Status) bool {
		return s.Writable && len(s.Voters) == len(c.Sites) && s.Entries["nyc"].Writable
	})
}

// do repeats a command until it has an answer that is no error.
func (c *plainCluster) do(args ...any) (reply any) {
	c.t.Helper()
	client := redis.NewClient(&redis.Options{Addr: c.Entries[0].Gateways[0].Client})
	defer client.Close()
	demotest.Await(c.t, "an answer", func() (err error) {
		reply, err = client.Do(c.t.Context(), args...).Result()
		return err
	})
	return reply
}
