package acceptance

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"holdout/internal/cluster"
	"holdout/internal/lab/demotest"
	"holdout/internal/operator/admin"
)

func TestFormatTakesALateFounderButNoReplacementDisk(t *testing.T) {
	t.Parallel()
	c := newPlainCluster(t, "ash", "chi", "dal")
	for _, p := range c.Processes() {
		if p == "nyc/witness" {
			continue
		}
		if p.Role() == cluster.RoleLog {
			mustRun(t, c.args("format", p)...)
		}
		c.serve(p)
	}
	c.await("a leader", func(s admin.Status) bool { return s.Writable })
	mustRun(t, c.args("format", "nyc/witness")...)
	c.serve("nyc/witness")
	c.await("all to be healthy", func(s admin.Status) bool { return strings.HasPrefix(s.Headline(), "HEALTHY") })

	for _, p := range []cluster.Process{"dal/log", "nyc/witness"} {
		c.children[p].Process.Kill()
		c.children[p].Wait()
		must(t, os.RemoveAll(c.path(p)))
		expectRefusal(t, "running already", c.args("format", p)...)
		if _, err := os.Stat(c.path(p)); err == nil {
			t.Errorf("the refusal has made a folder for %s", p)
		}
		c.serve(p)
		c.awaitAllVoting()
	}
}

func TestFormatAsksASecureClusterWithItsKeysAndDoesNotGuessWithout(t *testing.T) {
	t.Parallel()
	d := demotest.Start(t, "--no-delay", "--secure")
	d.AwaitWhole()
	file, bare := filepath.Join(d.Dir, "cluster.toml"), filepath.Join(t.TempDir(), "cluster.toml")
	text, err := os.ReadFile(file)
	must(t, err)
	must(t, os.WriteFile(bare, text, 0o600))
	expectRefusal(t, "running already", "format", "nyc/witness", "--cluster", file, "--dir", t.TempDir())
	expectRefusal(t, "give --keys", "format", "nyc/witness", "--cluster", bare, "--dir", t.TempDir())
}
