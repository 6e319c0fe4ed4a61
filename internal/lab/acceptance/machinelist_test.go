package acceptance

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

func TestPushAndRollReachALastMachineWithoutANewline(t *testing.T) {
	t.Parallel()
	// Functions stand in for the programs, and ssh notes each machine that it is asked for.
	const standIns = `ssh() { cat >/dev/null; printf '%s\n' "$@" | grep ^root@ >>reached; }; tar() { :; }; holdout() { :; }; export -f ssh tar holdout; `
	for _, script := range []string{"deploy/push", "deploy/roll"} {
		shell := exec.Command("bash", "-c", standIns+`"$0" . /dev/null`, inRepository(t, script))
		shell.Dir = t.TempDir()
		must(t, os.WriteFile(filepath.Join(shell.Dir, "cluster.toml"), nil, 0o600))
		must(t, os.WriteFile(filepath.Join(shell.Dir, "machines"), []byte("127.0.0.2 ash log\n127.0.0.3 nyc gateway"), 0o600))
		output, err := shell.CombinedOutput()
		if reached, _ := os.ReadFile(filepath.Join(shell.Dir, "reached")); err != nil || string(reached) != "root@127.0.0.2\nroot@127.0.0.3\n" {
			t.Errorf("%s reached %q (%v): %s", script, reached, err, output)
		}
	}
}
