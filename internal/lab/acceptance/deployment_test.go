package acceptance

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"holdout/internal/lab/demotest"
	"holdout/internal/lab/ports"
)

// inRepository gives the absolute path of one of the repository's files.
func inRepository(t *testing.T, name string) string {
	path, err := filepath.Abs(filepath.Join("../../..", name))
	must(t, err)
	return path
}

// TestTheDeploymentGuide runs the page's own commands, and then those for an upgrade. Its six machines become
// folders, and addresses on the loopback network.
func TestTheDeploymentGuide(t *testing.T) {
	t.Parallel()
	demotest.Require(t, "redis-cli")
	page, err := os.ReadFile(inRepository(t, "docs/deployment.md"))
	must(t, err)
	// The guide keeps the benchmark out of a real ledger. This one is thrown away, and so can show that it works with keys.
	page = append(page, "```sh\nholdout bench --cluster kestrel/cluster.toml --user payments --accounts 100 --writes 100 --reads 100 --warmup 0s --duration 1s\n```"...)
	page = append(page, readFromRepository(t, "docs/upgrades.md")...)
	var script strings.Builder
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllSubmatch(page, -1) {
		script.Write(block[1])
	}
	network := fmt.Sprintf("127.%d.", ports.Reserve(t)/ports.Count) // ours for as long as the ports are
	home, machines := t.TempDir(), t.TempDir()
	must(t, os.Symlink(inRepository(t, "deploy"), filepath.Join(home, "deploy")))
	output := runGuide(t, strings.ReplaceAll(script.String(), "10.0.", network), home, machines)

	for _, want := range []string{"\nHEALTHY", "\n1\n1\n-1\n0\n", "all 100 balances are right", "up to date", "All are restarted", "is active"} {
		if !strings.Contains(output, want) {
			t.Errorf("%q is not in:\n%s", want, output)
		}
	}
	gateway := filepath.Join(machines, network+"6.1", "etc/holdout")
	var held []string
	must(t, filepath.WalkDir(gateway, func(path string, entry os.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			held = append(held, strings.TrimPrefix(path, gateway+"/"))
		}
		return err
	}))
	if want := []string{"cluster.toml", "keys/authority.crt", "keys/nyc/gateway.pem", "keys/nyc/witness.pem", "keys/users", "place"}; !slices.Equal(held, want) {
		t.Errorf("a gateway's machine has %v, want %v", held, want)
	}
}

// runGuide returns once the script has ended, and all that it started has been killed.
func runGuide(t *testing.T, script, home, machines string) string {
	path := []string{inRepository(t, "internal/lab/acceptance/testdata/machines"), filepath.Dir(demotest.Binary(t)), os.Getenv("PATH")}
	ctx, cancel := context.WithTimeout(t.Context(), 4*demotest.Patience) // The script waits many times, and takes 50 s on a busy machine.
	defer cancel()
	shell := exec.CommandContext(ctx, "bash", "-eu", "-c", script)
	shell.Dir, shell.SysProcAttr = home, &syscall.SysProcAttr{Setpgid: true}
	shell.Env = append(os.Environ(), "PATH="+strings.Join(path, ":"), "MACHINES="+machines, "GOMAXPROCS=2")
	output, err := shell.CombinedOutput()
	if shell.Process != nil {
		syscall.Kill(-shell.Process.Pid, syscall.SIGKILL)
	}
	if err != nil {
		logs, _ := exec.Command("bash", "-c", `tail -n 5 "$0"/*/*.log`, machines).CombinedOutput()
		t.Fatalf("the guide failed: %v\n%s\n%s", err, output, logs)
	}
	return string(output)
}

func TestSystemdTakesTheUnits(t *testing.T) {
	t.Parallel()
	demotest.Require(t, "systemd-analyze")
	dir := t.TempDir()
	for _, name := range []string{"holdout", "holdout-format"} {
		unit, err := os.ReadFile(inRepository(t, "deploy/"+name+"@.service"))
		must(t, err)
		instance := filepath.Join(dir, name+"@log.service")
		must(t, os.WriteFile(instance, []byte(strings.ReplaceAll(string(unit), "/usr/local/bin/holdout", demotest.Binary(t))), 0o644))
		// An unknown setting is only a warning, which names the unit.
		if output, err := exec.Command("systemd-analyze", "verify", instance).CombinedOutput(); err != nil || strings.Contains(string(output), name+"@") {
			t.Errorf("%s: %v\n%s", name, err, output)
		}
	}
}
