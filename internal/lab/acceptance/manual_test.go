package acceptance

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"holdout/internal/cluster"
	"holdout/internal/format"
	"holdout/internal/lab/demotest"
	"holdout/internal/lab/ports"
	"holdout/internal/operator/admin"
)

// firstExample is the first block of code in a language on a page of the manual.
func firstExample(t *testing.T, page, language string) string {
	return regexp.MustCompile("(?s)```" + language + "\n(.*?)```").FindStringSubmatch(readFromRepository(t, page))[1]
}

func TestTheExampleOfAScriptIsSafeToRetry(t *testing.T) {
	t.Parallel()
	demotest.Require(t, "redis-cli")
	d := demotest.Start(t, "--no-delay", "--stores", "1")
	_, port, _ := strings.Cut(d.Manifest().Gateways["nyc"], ":")
	example := strings.ReplaceAll(firstExample(t, "docs/scripts.md", "sh"), "7001", port)
	client := d.Client("den")
	for _, state := range []string{"paid", "refunded"} {
		output, err := exec.Command("sh", "-c", example).CombinedOutput()
		if err != nil || !strings.Contains(string(output), "30\nNOFUNDS") {
			t.Fatalf("%v: %s", err, output)
		}
		expect(t, client, "GET order-1", state)
		expect(t, client, "EXISTS order-2", 0)
		expect(t, client, "BALANCE shop", [][]int{{70, 0}})
		expect(t, client, "SET order-1 refunded", "OK")
	}
}

func TestTheExampleOfAClusterFileGivesTheNewestFormat(t *testing.T) {
	t.Parallel()
	demotest.Binary(t) // before the ports are held
	dir, network := t.TempDir(), fmt.Sprintf("127.%d.", ports.Reserve(t)/ports.Count)
	file, text := filepath.Join(dir, "cluster.toml"), strings.ReplaceAll(firstExample(t, "docs/cluster-file.md", "toml"), "10.0.", network)
	must(t, os.WriteFile(file, []byte(text), 0o600))
	c, err := cluster.Load(file)
	must(t, err)
	for _, p := range c.Processes() {
		flags := []string{string(p), "--cluster", file, "--dir", filepath.Join(dir, string(p))}
		if p.Role() == cluster.RoleLog || p.Role() == cluster.RoleWitness {
			mustRun(t, append([]string{"format"}, flags...)...)
		}
		demotest.Background(t, append([]string{"serve"}, flags...)...)
	}
	demotest.Await(t, "writes in the newest format", func() error {
		var status admin.Status
		if err := json.Unmarshal([]byte(mustRun(t, "status", "--json", "--cluster", file)), &status); err != nil || !status.Writable {
			return fmt.Errorf("not writable: %v %s", err, status.Reason)
		}
		for _, p := range c.Processes() {
			if got := status.Software.Processes[p].Format; got != format.Newest {
				return fmt.Errorf("%s has format %d", p, got)
			}
		}
		return nil
	})
}
