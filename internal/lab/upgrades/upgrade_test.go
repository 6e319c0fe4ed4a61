package upgrades

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"holdout/internal/cluster"
	"holdout/internal/format"
	"holdout/internal/lab/demo"
	"holdout/internal/lab/demotest"
	"holdout/internal/lab/drill"
	"holdout/internal/lab/ports"
	"holdout/internal/lab/release"
	"holdout/internal/operator/admin"
)

func TestMain(m *testing.M) { demotest.MainAsNextRelease(m) }

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// says runs a binary, which must print the words, and succeed or fail as told.
func says(t *testing.T, binary string, succeeds bool, words string, args ...string) {
	t.Helper()
	cmd := demotest.Command(t, args...)
	cmd.Path = binary
	child := demotest.Spawn(t, cmd)
	if err := child.Wait(); (err == nil) != succeeds || !strings.Contains(child.Output(), words) {
		t.Fatalf("holdout %s gave %v: %s; want %q", strings.Join(args, " "), err, child.Output(), words)
	}
}

// finishUpgrade runs the command again only if a process was too slow to answer it, in which case it has changed nothing.
func finishUpgrade(t *testing.T, d *demotest.Demo, flags ...string) {
	t.Helper()
	demotest.Await(t, "every process to answer finish-upgrade", func() error {
		output, err := demotest.Run(t, append([]string{"finish-upgrade", "--yes", "--dir", d.Dir}, flags...)...)
		if err != nil && strings.Contains(output, "nothing was changed: there is no answer from") {
			return errors.New(output)
		}
		if err != nil || !strings.Contains(output, fmt.Sprint("Format ", format.Newest, " is active")) {
			t.Fatalf("holdout finish-upgrade gave %v: %s", err, output)
		}
		return nil
	})
}

func releases(t *testing.T) []release.Release {
	changelog, err := os.ReadFile("../../../CHANGELOG.md")
	must(t, err)
	return release.In(changelog)
}

// building lets the first test compile the release, and the others find it in Go's cache.
var building sync.Mutex

// fromEachRollingRelease runs a test with each release that a rolling upgrade can start from, and that release's format.
func fromEachRollingRelease(t *testing.T, test func(t *testing.T, old string, from format.Version)) {
	t.Parallel()
	for _, r := range releases(t) {
		if r.Format >= format.Oldest {
			t.Run(r.Name, func(t *testing.T) {
				t.Parallel()
				test(t, binaryBefore(t, r.Format+1), r.Format)
			})
		}
	}
}

// binaryBefore is the latest release that does not speak a format, if this checkout has its commit. Otherwise it is the
// present sources, one format behind the new binary: the drill then still rolls and
// raises, and the golden files alone speak for the release.
func binaryBefore(t *testing.T, v format.Version) string {
	if binary := findRelease(t, v); binary != "" {
		return binary
	}
	t.Log("no release is in this checkout's history, so the old binary is built from the present sources")
	return demotest.PlainBinary(t)
}

// releaseBefore is the latest release that does not speak a format. The test cannot run without one.
func releaseBefore(t *testing.T, v format.Version) string {
	binary := findRelease(t, v)
	if binary == "" {
		demotest.CannotRun(t, fmt.Sprintf("no release before format %d is in this checkout's history", v))
	}
	return binary
}

func findRelease(t *testing.T, lacking format.Version) string {
	building.Lock()
	defer building.Unlock()
	for _, r := range releases(t) {
		if r.Format < lacking && exec.Command("git", "cat-file", "-e", r.Commit).Run() == nil {
			binary, err := release.Find(t.Context(), r.Name, t.TempDir())
			must(t, err)
			return binary
		}
	}
	return ""
}

// startRelease runs the demo of another binary.
func startRelease(t *testing.T, binary string, flags ...string) *demotest.Demo {
	d := demotest.New(t)
	d.Program = binary
	d.Start(append([]string{"--no-delay", "--stores=1"}, flags...)...)
	d.AwaitWhole()
	return d
}

// restartOnThisRelease starts a demo that another binary has left.
func restartOnThisRelease(d *demotest.Demo) {
	d.Program = ""
	d.Start("--no-delay")
}

func TestTheUpgradeDrill(t *testing.T) { fromEachRollingRelease(t, runUpgradeDrill) }

func runUpgradeDrill(t *testing.T, old string, _ format.Version) {
	variants, err := drill.Select("upgrade/there-and-back")
	must(t, err)
	o := drill.Options{From: old, Load: drill.DefaultLoad(), Short: true, Log: t.Output()}
	o.Demo = demo.Options{Dir: filepath.Join(t.TempDir(), "demo"), Binary: demotest.Binary(t), BasePort: ports.Reserve(t), Stores: 1, NoDelay: true}
	o.Load.WriteRate, o.Load.ReadRate, o.Load.Accounts = 100, 400, 1000
	result, err := drill.Run(t.Context(), variants[0], o)
	must(t, err)
	raised := slices.ContainsFunc(result.Faults, func(n drill.Note) bool { return strings.HasPrefix(n.Text, "raise the format") })
	if !result.Passed || !raised {
		t.Error(result)
	}
}

func awaitFormat(d *demotest.Demo, want format.Version, processes []cluster.Process) {
	d.AwaitStatus(fmt.Sprint("writes, and format ", want), func(s admin.Status) bool {
		return s.Writable && !slices.ContainsFunc(processes, func(p cluster.Process) bool { return s.Software.Processes[p].Format != want })
	})
}

func expect(t *testing.T, d *demotest.Demo, command, want string) {
	t.Helper()
	if got := d.Do(command); got != want {
		t.Fatalf("%s gave %v; want %s", command, got, want)
	}
}

func TestTheActiveFormatOutlivesEveryKindOfLoss(t *testing.T) {
	t.Parallel()
	old, next := demotest.PlainBinary(t), demotest.Binary(t)
	d := demotest.Start(t, "--no-delay", "--stores=1", "--binary", old)
	expect(t, d, "OPEN alice 100", "1")
	d.Stop(syscall.SIGTERM)
	d.Start("--no-delay")
	all, file := d.Cluster().Processes(), demo.ClusterFile(d.Dir)
	oldFile, err := os.ReadFile(file)
	must(t, err)

	// Until the raise, all that the new binaries write is for the old one to read.
	before, after := filepath.Join(t.TempDir(), "before"), filepath.Join(t.TempDir(), "after")
	says(t, next, true, "", "backup", before, "--plain", "--dir", d.Dir)
	says(t, old, true, "", "backup", "verify", before)
	d.AwaitWhole()
	says(t, old, true, "HoldoutUpgradeUnfinished", "status", "--dir", d.Dir)
	says(t, old, false, "run a later release", "finish-upgrade", "--yes", "--dir", d.Dir)

	d.AwaitStatus("sea to have the account", func(s admin.Status) bool { return s.Writes == 1 && s.Sites["sea"].LagWrites == 0 })
	d.Fault("stop sea")
	d.AwaitVoters("ash", "chi", "dal", "sjc")
	says(t, next, false, "no answer from sea", "finish-upgrade", "--yes", "--dir", d.Dir)
	says(t, next, false, "not confirmed", "finish-upgrade", "--ignore=sea", "--dir", d.Dir)
	for range 2 {
		finishUpgrade(t, d, "--ignore=sea")
	}
	says(t, next, true, "", "backup", after, "--plain", "--dir", d.Dir)
	says(t, old, false, "run a later release", "backup", "verify", after)
	demotest.Await(t, "the demo to rewrite its file", func() error {
		if d.Cluster().Format != format.Newest {
			return os.ErrNotExist
		}
		return os.WriteFile(file, oldFile, 0o600) // real machines keep theirs
	})
	says(t, old, false, "run a later release", "status", "--dir", d.Dir)

	// Each kind of process refuses a rollback, and learns the format anew on an empty disk.
	present := slices.DeleteFunc(slices.Clone(all), func(p cluster.Process) bool { return p.Place() == "sea" })
	awaitFormat(d, format.Newest, present)
	for _, p := range []cluster.Process{"sjc/log", "sjc/store-0", "lax/gateway", "lax/witness"} {
		dir := d.Process(p).Dir
		d.Fault("kill", string(p))
		says(t, old, false, "run a later release", "serve", string(p), "--cluster", file, "--dir", dir)
		must(t, os.Remove(filepath.Join(dir, "layout.json")))
		says(t, old, false, "run a later release", "serve", string(p), "--cluster", file, "--dir", dir)
		must(t, os.RemoveAll(dir))
		d.Fault("start", string(p))
	}
	awaitFormat(d, format.Newest, present)

	// The one site that missed the raise founds a new era.
	for _, p := range d.Manifest().Processes {
		if p.Running && p.Name.Role() == cluster.RoleLog {
			must(t, syscall.Kill(p.PID, syscall.SIGSTOP)) // so that none is voted out
		}
	}
	for _, site := range []string{"ash", "chi", "dal", "sjc"} {
		d.Fault("kill", site)
	}
	d.Fault("start sea")
	demotest.Await(t, "a recovery", func() error {
		cmd := demotest.Command(t, "recover", "--dir", d.Dir)
		cmd.Stdin = strings.NewReader("recover from sea\n")
		return demotest.Spawn(t, cmd).Wait()
	})
	awaitFormat(d, format.Newest, append(d.Cluster().ProcessesAt("sea"), d.Cluster().ProcessesAt("nyc")...))
	expect(t, d, "BALANCE alice", "[[100 0]]")
	d.Stop(syscall.SIGTERM)

	restored := demotest.Start(t, "--no-delay", "--stores=1", "--restore", after)
	awaitFormat(restored, format.Newest, all)
	expect(t, restored, "BALANCE alice", "[[100 0]]")
}
