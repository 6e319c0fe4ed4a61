package model

import (
	"context"
	"embed"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"
)

//go:embed *.pml
var sources embed.FS

var jobs = flag.Int("jobs", runtime.GOMAXPROCS(0), "the most searches to run at once")

// slots bounds memory, however many tests `go test` runs in parallel.
var slots = sync.OnceValue(func() chan struct{} { return make(chan struct{}, max(*jobs, 1)) })

// effort is how a verifier is built and run.
type effort struct {
	optimize  string
	memoryMiB int
	hashBits  int
	maxDepth  int
}

var (
	// A search that stops at a counterexample takes less time than the optimizer.
	quickEffort = effort{optimize: "-O0", memoryMiB: 900, hashBits: 20, maxDepth: 200_000}
	fullEffort  = effort{optimize: "-O1", memoryMiB: 900, hashBits: 22, maxDepth: 500_000}
	largeEffort = effort{optimize: "-O2", memoryMiB: 12_000, hashBits: 27, maxDepth: 20_000_000}
)

// report is what the verifier, pan, printed.
type report struct {
	output string
	story  string // the steps of the counterexample, if there is one
}

// search generates, compiles and runs the verifier of one model in a temporary folder.
func search(t *testing.T, model, defines string, e effort) report {
	t.Helper()
	compiler := findTools(t)
	slots() <- struct{}{}
	defer func() { <-slots() }()

	dir := t.TempDir()
	if err := os.CopyFS(dir, sources); err != nil {
		t.Fatal(err)
	}
	generate := []string{"-P" + compiler + " -E -x c"}
	for define := range strings.FieldsSeq(defines) {
		generate = append(generate, "-D"+define)
	}
	run(t, dir, "spin", append(generate, "-a", model+".pml")...)
	run(t, dir, compiler, e.optimize, "-w", "-DSAFETY", "-DNOREDUCE", fmt.Sprintf("-DMEMLIM=%d", e.memoryMiB), "-o", "pan", "pan.c")
	r := report{output: run(t, dir, "./pan", "-n", fmt.Sprintf("-w%d", e.hashBits), fmt.Sprintf("-m%d", e.maxDepth))}
	if r.violated() != "" {
		r.story, _, _ = strings.Cut(run(t, dir, "./pan", "-S"), "pan:")
	}
	return r
}

// findTools returns the C compiler. Without the tools, only a CI run fails.
func findTools(t *testing.T) string {
	t.Helper()
	if _, err := exec.LookPath("spin"); err == nil {
		for _, compiler := range []string{"gcc", "cc", "clang"} {
			if _, err := exec.LookPath(compiler); err == nil {
				return compiler
			}
		}
	}
	const missing = "the formal model needs spin and a C compiler: apt-get install spin gcc"
	if os.Getenv("CI") == "true" {
		t.Fatal(missing)
	}
	t.Skip(missing)
	return ""
}

func run(t *testing.T, dir, program string, args ...string) string {
	t.Helper()
	ctx := t.Context()
	if deadline, ok := t.Deadline(); ok {
		// The timeout of `go test` would leave the search running, and its folder behind.
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, deadline.Add(-5*time.Second))
		defer cancel()
	}
	cmd := exec.CommandContext(ctx, program, args...)
	cmd.Dir = dir
	output, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %v\n%s", cmd, errors.Join(err, ctx.Err()), output)
	}
	return string(output)
}

func (r report) find(pattern string) string {
	if match := regexp.MustCompile(pattern).FindStringSubmatch(r.output); match != nil {
		return match[1]
	}
	return ""
}

// violated names the property that failed, if one did.
func (r report) violated() string { return r.find(`pan:1: assertion violated (\w+) `) }

// proof returns nil if the search visited every state and found no error. When
// pan runs out of depth or memory it still prints "errors: 0" and exits with 0.
func (r report) proof() error {
	if r.find(`errors: (\d+)`) != "0" {
		return fmt.Errorf("the search found an error:\n%s", r.story)
	}
	if reason := r.find(`(?i)(search not completed|depth too small|out of memory|MEMLIM bound)`); reason != "" {
		return fmt.Errorf("the search was cut short: %s", reason)
	}
	if r.find(`(Full statespace search) for:\s+never claim.*\s+assertion violations\s+\+`) == "" {
		return errors.New("the search did not store whole states, or did not check assertions")
	}
	return nil
}

func (r report) summary() string {
	return fmt.Sprintf("%s states, depth %s, %s MiB, %s s", r.find(`(\S+) states, stored`), r.find(`depth reached (\d+)`),
		r.find(`(\d+)\.\d+\s+total actual memory`), r.find(`elapsed time (\S+) seconds`))
}
