package acceptance

import (
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"holdout/internal/lab/demo"
	"holdout/internal/lab/demotest"
	"holdout/internal/lab/topology"
	"holdout/internal/operator/admin"
	"holdout/internal/storage/datadir"
)

// compareFields reads JSON without our structs, as a script does. Paths are dotted.
func compareFields(t *testing.T, text string, want map[string]string) error {
	t.Helper()
	var root any
	must(t, json.Unmarshal([]byte(text), &root))
	for path, wantJSON := range want {
		value := root
		for name := range strings.SplitSeq(path, ".") {
			object, _ := value.(map[string]any)
			value = object[name]
		}
		if got, _ := json.Marshal(value); string(got) != wantJSON {
			return fmt.Errorf("%s is %s, not %s, in %s", path, got, wantJSON, text)
		}
	}
	return nil
}

func get(t *testing.T, url string) string {
	t.Helper()
	response, err := http.Get(url)
	must(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	must(t, err)
	return string(body)
}

func TestStatus(t *testing.T) {
	t.Parallel()
	d := demotest.Start(t, "--no-delay", "--stores", "1")
	status := func(flags ...string) string {
		t.Helper()
		output, err := demotest.Run(t, append([]string{"status"}, flags...)...)
		must(t, err)
		return output
	}
	changes := countChanges(t, d)
	changes.expect(0)
	d.AwaitStatus("health", func(s admin.Status) bool { return s.Health == admin.Healthy })
	changes.willRemove("sea")
	d.Fault("kill sea")
	for i := range 7 {
		expect(t, d.Client("nyc"), "INCR n", i+1)
	}
	demotest.Await(t, "the JSON to show that sea is dropped", func() error {
		settled := d.AwaitVoters("ash", "chi", "dal", "sjc")
		return compareFields(t, status("--dir", d.Dir, "--json"), map[string]string{
			"writable": `true`, "leader": `"` + settled.Leader + `"`, "term": fmt.Sprint(settled.Term),
			"voters": `["ash","chi","dal","sjc"]`, "panel": `["den","lax","nyc"]`, "voting_set_changes": fmt.Sprint(changes.expect(1)),
			"sites.sea.state": `"down"`, "sites.sea.lag_writes": `7`, "sites.dal.state": `"voting"`, "sites.dal.lag_writes": `0`,
		})
	})
	const headline = "DEGRADED: writable, 4 of 5 sites voting, can lose 3 more"
	// Status must promise less while a busy machine makes probes late, and never more. That it
	// otherwise says 3 at once is demanded in virtual time, by TestCanLoseIsNotTooLow.
	awaitHeadlineIn := func(what string, read func() string, has func(text, headline string) bool) {
		demotest.Await(t, what+" to have the headline", func() error {
			text := read()
			if strings.Contains(text, "can lose 4") {
				t.Fatalf("%s promises too much:\n%s", what, text)
			}
			if !has(text, headline) {
				return fmt.Errorf("it lacks %q:\n%s", headline, text)
			}
			return nil
		})
	}
	awaitHeadlineIn("the text", func() string { return status("--cluster", filepath.Join(d.Dir, "cluster.toml")) }, strings.HasPrefix)
	awaitHeadlineIn("the dashboard", func() string { return get(t, d.Manifest().Dashboard) }, strings.Contains)
	if profile := get(t, d.Process("chi/log").Admin+"/debug/pprof/goroutine?debug=1"); !strings.Contains(profile, "lognode") {
		t.Errorf("no profile of the log: %s", profile)
	}

	d.Fault("kill lax")
	d.AwaitStatus("a built-in witness to take lax's seat", func(s admin.Status) bool {
		return fmt.Sprint(s.Panel) == "[ash den nyc]"
	})
	changes.expect(1) // of which a new panel is not one
	d.Fault("isolate nyc")
	d.Fault("kill den/gateway")
	d.AwaitStatus("a leader that no gateway reaches", func(s admin.Status) bool {
		return !s.Writable && strings.Contains(s.Reason, "no gateway is in touch")
	})

	for _, place := range append(topology.Sites(), topology.Entries()...) {
		d.Fault("pause", place)
	}
	must(t, compareFields(t, status("--dir", d.Dir, "--json"), map[string]string{
		"writable": `false`, "leader": `""`, "voters": `[]`, "sites.chi.state": `"down"`, "reason": `"no site answers"`,
	}))
}

func TestNoProcessOutlivesTheDemo(t *testing.T) {
	t.Parallel()
	d := demotest.New(t)
	for i, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGTERM} {
		d.Start("--no-delay", "--stores", "1")
		expect(t, d.Client("nyc"), "INCR starts", i+1)
		d.Fault("pause sea")
		processes := d.Manifest().Processes
		d.Stop(signal)
		for _, p := range processes {
			demotest.Await(t, fmt.Sprint(p.Name, " to end on ", signal), func() error {
				if state := stateOf(p.PID); state != gone {
					return fmt.Errorf("it is %s", state)
				}
				return nil
			})
		}
	}
	expectRefusal(t, "is not running", "fault", "--dir", d.Dir, "heal")
}

func TestMistakesAreRefusedAndHarmNothing(t *testing.T) {
	t.Parallel()
	d := demotest.Start(t, "--no-delay", "--stores", "1")
	expect(t, d.Client("nyc"), "SET k v", "OK")
	clusterFile, chiLog := filepath.Join(d.Dir, "cluster.toml"), d.Process("chi/log").Dir
	original, err := os.ReadFile(clusterFile)
	must(t, err)
	edited := func(old, new string) string {
		path := filepath.Join(t.TempDir(), "cluster.toml")
		must(t, os.WriteFile(path, []byte(strings.Replace(string(original), old, new, 1)), 0o644))
		return path
	}
	serve := func(process, file, dir string) []string {
		return []string{"serve", process, "--cluster", file, "--dir", dir}
	}

	expectRefusal(t, "in use by another demo", d.Args()...)
	expectRefusal(t, "give another --base-port", d.Args("--dir", t.TempDir())...)
	expectRefusal(t, "there is no demo in", "status", "--dir", t.TempDir())
	expectRefusal(t, "has no process", serve("paris/log", clusterFile, t.TempDir())...)
	expectRefusal(t, "not the name of a process", serve("chi", clusterFile, t.TempDir())...)
	expectRefusal(t, "is an entry point", "drain", "nyc", "--dir", d.Dir, "--yes")
	expectRefusal(t, "unknown field", serve("chi/log", edited("log_size", "log_sise"), t.TempDir())...)
	var doubles sync.WaitGroup // each first waits, in case the holder is dying
	for _, p := range d.Manifest().Processes {
		if place := p.Name.Place(); place == "chi" || place == "nyc" {
			doubles.Go(func() { expectRefusal(t, "in use by another process", serve(string(p.Name), clusterFile, p.Dir)...) })
			expectRefusal(t, "address already in use", serve(string(p.Name), clusterFile, t.TempDir())...)
		}
	}
	doubles.Wait()

	d.Fault("kill chi/log")
	squatter, err := net.Listen("tcp", d.Cluster().Endpoint("chi/log").Peer)
	must(t, err)
	expectRefusal(t, "address already in use", "fault", "--dir", d.Dir, "start", "chi")
	squatter.Close()

	d.Stop(syscall.SIGTERM)
	expectRefusal(t, "belongs to chi/log", serve("ash/log", clusterFile, chiLog)...)
	expectRefusal(t, "belongs to cluster", serve("chi/log", edited(d.Cluster().ID, "another"), chiLog)...)
	expectRefusal(t, "already", "format", "chi/log", "--cluster", clusterFile, "--dir", chiLog)
	expectRefusal(t, "has 1 stores a site", d.Args("--stores", "3")...)
	must(t, os.Remove(clusterFile))
	expectRefusal(t, "but no cluster.toml", d.Args()...)
	must(t, os.WriteFile(clusterFile, original, 0o644))

	d.Start("--no-delay")
	expect(t, d.Client("lax"), "GET k", "v")
}

func TestAnInterruptedCreationStartsOver(t *testing.T) {
	t.Parallel()
	d := demotest.New(t)
	must(t, os.MkdirAll(filepath.Join(d.Dir, "ash", "log"), 0o755))
	must(t, os.WriteFile(filepath.Join(d.Dir, "ash", "log", "identity.json"), []byte("half-written"), 0o644))
	must(t, os.WriteFile(filepath.Join(d.Dir, "cluster.toml.new"), nil, 0o644))
	d.Start("--no-delay", "--stores", "1")
	d.AwaitWhole()
	if history := admin.History(t.Context(), demo.OperatorOf(d.Dir, d.Cluster())); strings.Contains(fmt.Sprint(history), "the new disk of ash") {
		t.Errorf("ash is no founder: %v", history)
	}
}

// The processes of a demo that was killed outlive it by a moment, and hold their folders until they have ended.
func TestADemoWaitsForTheProcessesOfTheLastOneToEnd(t *testing.T) {
	t.Parallel()
	d := demotest.Start(t, "--no-delay", "--stores", "1")
	ashLog := d.Process("ash/log").Dir
	d.Stop(syscall.SIGTERM)
	straggler, err := datadir.Lock(ashLog)
	must(t, err)
	time.AfterFunc(2*time.Second, func() { straggler.Close() })
	d.Start("--no-delay")
	if printed := d.Output(); strings.Contains(printed, "in use") {
		t.Errorf("the demo printed:\n%s", printed)
	}
}

func TestAProcessWaitsForItsDyingPredecessorToLetGoOfTheFolder(t *testing.T) {
	t.Parallel()
	d := demotest.Start(t, "--no-delay", "--stores", "1")
	dir := d.Process("ash/store-0").Dir
	d.Fault("kill ash/store-0")
	dying, err := datadir.Lock(dir)
	must(t, err)
	time.AfterFunc(2*time.Second, func() { dying.Close() })
	successor := demotest.Background(t, "serve", "ash/store-0", "--cluster", demo.ClusterFile(d.Dir), "--dir", dir)
	demotest.Await(t, "it to start", func() error {
		if successor.Ended() {
			t.Fatalf("it has ended: %s", successor.Output())
		} else if !strings.Contains(successor.Output(), "started") {
			return fmt.Errorf("it has printed: %s", successor.Output())
		}
		return nil
	})
}
