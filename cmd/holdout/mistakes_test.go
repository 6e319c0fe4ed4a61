package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"holdout/internal/lab/ports"
)

// holdout runs a command line in this process.
func holdout(ctx context.Context, args ...string) (output string, err error) {
	var printed strings.Builder
	root := rootCommand()
	root.SetArgs(args)
	root.SetOut(&printed)
	root.SetErr(&printed)
	err = root.ExecuteContext(ctx)
	return printed.String(), err
}

func expectRefusal(t *testing.T, why string, args ...string) {
	t.Helper()
	if output, err := holdout(t.Context(), args...); err == nil || !strings.Contains(err.Error(), why) {
		t.Errorf("holdout %s: want an error with %q, got %v:\n%s", strings.Join(args, " "), why, err, output)
	}
}

// stoppedCluster gives the file of a real cluster, none of whose processes runs.
func stoppedCluster(t *testing.T) (clusterFile string) {
	dir, port := t.TempDir(), ports.Reserve(t)
	if _, err := holdout(t.Context(), "init", dir, "--site=ash=127.0.0.1", "--entry=nyc=127.0.0.1",
		fmt.Sprint("--client-port=", port), fmt.Sprint("--first-port=", port+1)); err != nil {
		t.Fatal(err)
	}
	return filepath.Join(dir, "cluster.toml")
}

// A script would take `holdout user delete bob` to have removed him.
func TestAMistypedVerbFails(t *testing.T) {
	for _, cmd := range rootCommand().Commands() {
		if cmd.HasSubCommands() && cmd.Name() != "backup" && cmd.Name() != "layout" { // these are verbs themselves
			expectRefusal(t, `"delete"`, cmd.Name(), "delete", "bob")
			expectRefusal(t, `"delete"`, cmd.Name(), "delete", "bob", "--cluster", "cluster.toml")
			expectRefusal(t, "needs one of", cmd.Name())
		}
	}
}

// Taken for a demo, it would have its new site dial through a link simulator that is not there.
func TestARealClusterIsNotTakenForADemo(t *testing.T) {
	dir := filepath.Dir(stoppedCluster(t))
	expectRefusal(t, "is not a demo's", "site", "add", "chi", "--log=127.0.0.1:1,127.0.0.1:2", "--store=127.0.0.1:3,127.0.0.1:4", "--dir", dir)
}

func TestADemoLeavesTheFileOfARealClusterAlone(t *testing.T) {
	dir := t.TempDir()
	if _, err := holdout(t.Context(), "init", dir, "--name=demo", "--site=ash=10.0.1.1", "--entry=nyc=10.0.1.1"); err != nil {
		t.Fatal(err)
	}
	before, _ := os.ReadFile(filepath.Join(dir, "cluster.toml"))
	expectRefusal(t, "is not a demo's", "demo", "--dir", dir, fmt.Sprint("--base-port=", ports.Reserve(t)))
	if after, _ := os.ReadFile(filepath.Join(dir, "cluster.toml")); string(after) != string(before) {
		t.Errorf("the cluster file has become:\n%s", after)
	}
}

// The process would start, and nobody could ever reach it.
func TestAProcessDoesNotListenOnAPortOfTheKernelsChoice(t *testing.T) {
	file := stoppedCluster(t)
	for _, local := range []string{"127.0.0.1:0", "127.0.0.1:", "127.0.0.1", "", ":65536"} {
		expectRefusal(t, "a port from 1 to 65535", "serve", "ash/log", "--cluster", file, "--dir", t.TempDir(), "--listen", "127.0.0.1:7000="+local)
	}
}

// After a forced recovery, its output is what fences the machines that were lost.
func TestAnOldFileIsNotPassedOffAsTheCurrentLayout(t *testing.T) {
	expectRefusal(t, "no log answers", "layout", "--cluster", stoppedCluster(t))
}

func TestAnInterruptedStatusIsNoSuccess(t *testing.T) {
	ctx, interrupt := context.WithCancel(t.Context())
	interrupt()
	if output, err := holdout(ctx, "status", "--json", "--cluster", stoppedCluster(t)); err == nil {
		t.Errorf("it succeeded, with %q", output)
	}
}

func TestACommandThatHasMovedNamesItsBinary(t *testing.T) {
	expectRefusal(t, "`holdout-lab drill`", "drill", "flap", "--short")
	expectRefusal(t, "`holdout-lab drill`", "drill", "--help")
	expectRefusal(t, "`holdout-lab trial`", "trial", "judge", "1.json")
}
