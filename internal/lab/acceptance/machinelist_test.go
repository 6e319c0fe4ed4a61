package acceptance

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
)

func TestPushAndRollReachALastMachineWithoutANewline(t *testing.T) {
	t.Parallel()
	// Functions stand in for the programs, and ssh notes each machine that it is asked for.
	const standIns = `ssh() { cat >/dev/null; printf '%s\n' "$@" | grep ^root@ >>reached; }; tar() { :; }; holdout() { :; }; export -f ssh tar holdout; `
	for script, calls := range map[string]int{"deploy/push": 1, "deploy/roll": 2} {
		shell := exec.Command("bash", "-c", standIns+`"$0" . /dev/null`, inRepository(t, script))
		shell.Dir = t.TempDir()
		must(t, os.WriteFile(filepath.Join(shell.Dir, "cluster.toml"), nil, 0o600))
		must(t, os.WriteFile(filepath.Join(shell.Dir, "machines"), []byte("127.0.0.2 ash log\n127.0.0.3 nyc gateway"), 0o600))
		output, err := shell.CombinedOutput()
		if reached, _ := os.ReadFile(filepath.Join(shell.Dir, "reached")); err != nil || string(reached) != strings.Repeat("root@127.0.0.2\n", calls)+strings.Repeat("root@127.0.0.3\n", calls) {
			t.Errorf("%s reached %q (%v): %s", script, reached, err, output)
		}
	}
}

// rehearseScript gives a line for each call of ssh or holdout that a script makes.
func rehearseScript(t *testing.T, script, machines string) (calls string, err error) {
	const standIns = `ssh() { cat >/dev/null; echo "$@" >>calls; }; tar() { :; }; holdout() { echo "$@" >>calls; }; export -f ssh tar holdout; `
	shell := exec.Command("bash", "-c", standIns+`"$0" . /dev/null`, inRepository(t, script))
	shell.Dir, shell.Stderr = t.TempDir(), t.Output()
	must(t, os.WriteFile(filepath.Join(shell.Dir, "cluster.toml"), nil, 0o600))
	must(t, os.WriteFile(filepath.Join(shell.Dir, "machines"), []byte(machines), 0o600))
	err = shell.Run()
	noted, _ := os.ReadFile(filepath.Join(shell.Dir, "calls"))
	return string(noted), err
}

func TestPushDoesNotRenameAMachineWithTwoPlaces(t *testing.T) {
	t.Parallel()
	calls, err := rehearseScript(t, "deploy/push", "127.0.0.2 ash log\n127.0.0.2 nyc gateway\n127.0.0.3 chi log\n127.0.0.3 chi store-0\n")
	if err == nil || strings.Count(calls, "tar -C") != 4 || strings.Count(calls, "PLACE=") != 2 || strings.Count(calls, "PLACE=chi") != 2 {
		t.Errorf("it ended with %v, after:\n%s", err, calls)
	}
}

func TestRollAsksBetweenTheUploadAndTheRestart(t *testing.T) {
	t.Parallel()
	calls, err := rehearseScript(t, "deploy/roll", "127.0.0.2 ash log\n")
	if err != nil || !regexp.MustCompile(`^.*cat >.*--version\nsafe-to-stop ash/log.*\n.*restart holdout@log\n`).MatchString(calls) {
		t.Errorf("it ended with %v, after:\n%s", err, calls)
	}
}

func TestPushAndRollReadTheMachinesHoweverTheyAreSaved(t *testing.T) {
	t.Parallel()
	const clean = "127.0.0.2 ash log store-0\n127.0.0.3 nyc gateway\n"
	wide := strings.Join(strings.Split(clean, ""), "\x00") + "\x00"
	for _, script := range []string{"deploy/push", "deploy/roll"} {
		want, err := rehearseScript(t, script, clean)
		must(t, err)
		for _, saved := range []string{strings.ReplaceAll(clean, "\n", "\r"), strings.ReplaceAll(clean, "\n", " \r\n\r\n"), "\ufeff" + clean, "\xff\xfe" + wide} {
			if calls, err := rehearseScript(t, script, saved); err != nil || calls != want {
				t.Errorf("with %q, %s ended with %v, after:\n%s", saved, script, err, calls)
			}
		}
		for _, unfit := range []string{"", "\n", wide, clean + "127.0.0.4 de"} {
			if calls, err := rehearseScript(t, script, unfit); err == nil || calls != "" {
				t.Errorf("with %q, %s ended with %v, after:\n%s", unfit, script, err, calls)
			}
		}
	}
}

func TestPushSucceedsOnlyOnceEveryProcessHasTheFiles(t *testing.T) {
	t.Parallel()
	push := func(upToDateAfter int, args ...string) error {
		const standIns = `ssh() { cat >/dev/null; }; tar() { :; }; sleep() { :; }; holdout() { echo "$@" >>asked; (($(grep -c '^cert status' asked) > AFTER)); }; export -f ssh tar sleep holdout; `
		shell := exec.Command("bash", append([]string{"-c", standIns + `"$0" . "$@"`, inRepository(t, "deploy/push")}, args...)...)
		shell.Dir, shell.Env = t.TempDir(), append(os.Environ(), "AFTER="+strconv.Itoa(upToDateAfter))
		must(t, os.WriteFile(filepath.Join(shell.Dir, "cluster.toml"), nil, 0o600))
		must(t, os.WriteFile(filepath.Join(shell.Dir, "machines"), []byte("127.0.0.2 ash log\n"), 0o600))
		return shell.Run()
	}
	must(t, push(2))
	must(t, push(1000, "--not-started"))
	if push(1000) == nil {
		t.Error("it succeeds although a process lacks the files")
	}
}
