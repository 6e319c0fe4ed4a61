package acceptance

import (
	"os/exec"
	"strings"
	"testing"

	"holdout/internal/cluster"
	"holdout/internal/operator/admin"
)

func TestAProcessWhoseFilesAreTakenAwayStopsAndComesBackAsANewDisk(t *testing.T) {
	t.Parallel()
	for p, script := range map[cluster.Process]string{
		"chi/log":     "rm wal/*.log",
		"chi/store-0": `mv "$PWD" "$PWD-moved"`,
		"nyc/witness": "rm state",
	} {
		t.Run(string(p), func(t *testing.T) {
			t.Parallel()
			c := newPlainCluster(t, "ash", "chi", "dal")
			c.format()
			c.serve(c.Processes()...)
			c.awaitAllVoting()
			c.do("SET", "k", "v")

			shell := exec.Command("sh", "-ec", script)
			shell.Dir = c.path(p)
			must(t, shell.Run())
			if child := c.children[p]; child.Wait() == nil || !strings.Contains(child.Output(), "was deleted, moved, replaced") {
				t.Fatalf("it ended with %v: %s", child.Wait(), child.Output())
			}
			c.await("status to miss it", func(s admin.Status) bool { return !strings.HasPrefix(s.Headline(), "HEALTHY") })
			c.do("SET", "later", "v")

			c.serve(p)
			c.awaitAllVoting()
			if got := c.do("EXISTS", "k", "later"); got != int64(2) {
				t.Errorf("%v of the two keys exist", got)
			}
		})
	}
}
