// Package demotest lets a test use the holdout binary as a user would: start a
// demo, break it, ask for its status and talk to it with a Redis client.
//
// A package that uses it must call Main from its TestMain. To run the servers
// under the race detector too, set GOFLAGS=-race.
package demotest

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"holdout/internal/format"
	"holdout/internal/lab/cores"
	"holdout/internal/lab/spawn"
)

// Patience bounds every wait. It is far above what anything takes, so that a slow
// machine fails no test: these tests are about what happens, not how soon.
const Patience = 90 * time.Second

var (
	buildDir    string
	linkerFlags string
)

// Main runs the tests, and removes the binary that they built. The package has every core that it may use
// to itself, and runs only as many tests at once as those cores can carry clusters.
func Main(m *testing.M) {
	limitParallelTests(max(1, runtime.NumCPU()/coresOfACluster))
	runOnCores(m, runtime.NumCPU())
}

// MainOfOneCluster is Main for a package whose tests run one cluster at a time. It leaves the other cores to other packages.
func MainOfOneCluster(m *testing.M) { runOnCores(m, coresOfACluster+coresOfItsClients) }

const (
	// An idle cluster uses about one core. When it had no more, its own links looked lossy and its backups crawled.
	coresOfACluster   = 2
	coresOfItsClients = 2
)

func limitParallelTests(most int) {
	flag.Parse()
	if parallel := flag.Lookup("test.parallel").Value; parallel.(flag.Getter).Get().(int) > most {
		parallel.Set(strconv.Itoa(most))
	}
}

func runOnCores(m *testing.M, count int) {
	release, err := cores.Take(count)
	if err != nil {
		panic(err)
	}
	defer release()
	if buildDir, err = os.MkdirTemp("", "holdout-test-"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(buildDir)
	m.Run()
}

// MainAsNextRelease is Main, but the tests and their Binary claim one more format than the sources have.
func MainAsNextRelease(m *testing.M) {
	format.Newest, linkerFlags = format.Newest+1, format.RehearsalFlags
	Main(m)
}

// PlainBinary is Binary without that claim.
func PlainBinary(t testing.TB) string {
	t.Helper()
	Binary(t) // which leaves only the linking to do
	binary, err := buildIn(t.TempDir(), "holdout")
	if err != nil {
		t.Fatal(err)
	}
	return binary
}

var build = sync.OnceValues(func() (string, error) {
	if buildDir == "" {
		return "", errors.New("TestMain must call demotest.Main")
	}
	return buildIn(buildDir, "holdout", "-ldflags="+linkerFlags)
})

var buildLab = sync.OnceValues(func() (string, error) { return buildIn(buildDir, "holdout-lab", "-ldflags="+linkerFlags) })

// LabBinary is the path of holdout-lab, which lies beside Binary as it does in a release.
func LabBinary(t testing.TB) string {
	t.Helper()
	Binary(t)
	binary, err := buildLab()
	if err != nil {
		t.Fatal(err)
	}
	return binary
}

var moduleRoot = sync.OnceValues(func() (string, error) {
	goMod, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return "", fmt.Errorf("finding the module: %w", err)
	}
	return filepath.Dir(string(bytes.TrimSpace(goMod))), nil
})

func buildIn(dir, name string, flags ...string) (binary string, err error) {
	root, err := moduleRoot()
	if err != nil {
		return "", err
	}
	if err := dependOnSources(root); err != nil {
		return "", err
	}
	binary = filepath.Join(dir, name)
	// The compiler gives way to the clusters of other tests.
	compiler := exec.Command("nice", slices.Concat([]string{"go", "build", "-C", root, "-o", binary}, flags, []string{"./cmd/" + name})...)
	var output bytes.Buffer
	compiler.Stdout, compiler.Stderr = &output, &output
	if err := spawn.Run(compiler); err != nil {
		return "", fmt.Errorf("building %s: %w\n%s", name, err, &output)
	}
	return binary, nil
}

// Mutant builds a binary with a planted bug: in one file of the module, text that occurs once is replaced.
func Mutant(t testing.TB, file, old, new string) (binary string) {
	t.Helper()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	root, err := moduleRoot()
	must(err)
	source, err := os.ReadFile(filepath.Join(root, file))
	must(err)
	if n := strings.Count(string(source), old); n != 1 {
		t.Fatalf("%s has %q %d times", file, old, n)
	}
	dir := t.TempDir()
	edited, overlay := filepath.Join(dir, "edited.go"), filepath.Join(dir, "overlay.json")
	must(os.WriteFile(edited, []byte(strings.Replace(string(source), old, new, 1)), 0o600))
	must(os.WriteFile(overlay, fmt.Appendf(nil, `{"Replace": {%q: %q}}`, file, edited), 0o600))
	binary, err = buildIn(dir, "holdout", "-overlay", overlay)
	must(err)
	return binary
}

// dependOnSources keeps `go test` from reusing a cached pass after a change to a
// server that the test does not import. It watches the files that a test looks at.
// Only the binaries' own packages count, or a test that writes in its folder would have every other one run again.
func dependOnSources(root string) error {
	const sources = `{{if and .Module .Module.Main}}{{println .Dir}}{{range .GoFiles}}{{$.Dir}}/{{println .}}{{end}}{{range .EmbedFiles}}{{$.Dir}}/{{println .}}{{end}}{{end}}`
	paths, err := exec.Command("go", "list", "-C", root, "-deps", "-f", sources, "./cmd/...").Output()
	if err != nil {
		return fmt.Errorf("listing the binaries' sources: %w", err)
	}
	for path := range strings.Lines(string(paths)) {
		os.Stat(strings.TrimSuffix(path, "\n"))
	}
	return nil
}

// Binary is the path of the holdout binary, built once from the current sources.
func Binary(t testing.TB) string {
	t.Helper()
	binary, err := build()
	if err != nil {
		t.Fatal(err)
	}
	return binary
}

// Await polls until check returns nil, and fails the test with its last error if
// it never does.
func Await(t testing.TB, what string, check func() error) {
	t.Helper()
	for deadline := time.Now().Add(Patience); ; time.Sleep(100 * time.Millisecond) {
		err := check()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting for %s: %v", what, err)
		}
	}
}

// Require skips the test if a program is not installed. In CI it fails instead.
func Require(t testing.TB, programs ...string) {
	t.Helper()
	for _, name := range programs {
		if _, err := exec.LookPath(name); err != nil {
			CannotRun(t, name+" is not installed: .ci/install names its Debian package")
		}
	}
}

// CannotRun skips the test for want of something from outside. In CI it fails instead.
func CannotRun(t testing.TB, why string) {
	t.Helper()
	if os.Getenv("CI") == "true" {
		t.Fatal(why)
	}
	t.Skip(why)
}
