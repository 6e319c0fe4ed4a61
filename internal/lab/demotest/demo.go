package demotest

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/redis/go-redis/v9"

	"holdout/internal/auth/certs"
	"holdout/internal/auth/users"
	"holdout/internal/cluster"
	"holdout/internal/lab/demo"
	"holdout/internal/lab/ports"
	"holdout/internal/operator/admin"
	"holdout/internal/operator/setup"
)

// Demo is a `holdout demo` that belongs to one test.
type Demo struct {
	Dir      string
	BasePort int
	// Program, unless empty, runs the demo and its commands in place of Binary. It is for older releases.
	Program string

	t       testing.TB
	child   *Child // of the last start
	stopped bool   // by the test, since then
}

// Start runs a new demo with the given extra flags, and waits until it is whole.
// When the test ends the demo is stopped, and the test fails if any server
// panicked or raced.
func Start(t testing.TB, flags ...string) *Demo {
	t.Helper()
	d := New(t)
	d.Start(flags...)
	d.AwaitWhole()
	return d
}

// New reserves a folder and ports for a demo, without starting it.
func New(t testing.TB) *Demo {
	t.Helper()
	Binary(t) // before the ports are held
	d := &Demo{Dir: filepath.Join(t.TempDir(), "demo"), BasePort: ports.Reserve(t), t: t}
	KeepLogsOfFailure(t, d.Dir)
	t.Cleanup(d.finish)
	return d
}

// Args is the command line that starts this demo.
func (d *Demo) Args(flags ...string) []string {
	return append([]string{"demo", "--dir", d.Dir, "--base-port", strconv.Itoa(d.BasePort)}, flags...)
}

// Start runs the demo on whatever its folder holds, and waits until it takes writes.
func (d *Demo) Start(flags ...string) {
	d.t.Helper()
	d.child, d.stopped = startChild(d.t, d.command(d.Args(flags...)...)), false
	go keepLinksFirst(d.child)
	Await(d.t, "the demo to take writes", func() error {
		if d.child.Ended() {
			d.t.Fatal("the demo ended")
		}
		if printed := d.Output(); !strings.Contains(printed, "Holdout is writable") {
			return fmt.Errorf("it printed:\n%s", printed)
		}
		return nil
	})
}

// Stop signals the demo, waits for it to end, and returns its exit code.
func (d *Demo) Stop(signal syscall.Signal) int {
	d.stopped = true
	d.child.Process.Signal(signal)
	d.child.Wait()
	return d.child.ProcessState.ExitCode()
}

// Output is what the demo has printed since its last start.
func (d *Demo) Output() string { return d.child.Output() }

// Fault runs `holdout fault` with the given words, such as "cut ash chi --one-way".
func (d *Demo) Fault(words ...string) {
	d.t.Helper()
	d.MustRun(append([]string{"fault", "--dir", d.Dir}, strings.Fields(strings.Join(words, " "))...)...)
}

// Status runs `holdout status`.
func (d *Demo) Status() admin.Status {
	d.t.Helper()
	var status admin.Status
	d.must(json.Unmarshal([]byte(d.MustRun("status", "--dir", d.Dir, "--json")), &status))
	return status
}

// StatusFromLeader returns the first status that a leader has answered in time. Any other has zero for what only a leader knows.
func (d *Demo) StatusFromLeader() admin.Status {
	d.t.Helper()
	return d.AwaitStatus("a leader's answer", func(s admin.Status) bool { return s.IDRetention.Seconds != 0 })
}

// AwaitStatus returns the first status for which holds is true.
func (d *Demo) AwaitStatus(what string, holds func(admin.Status) bool) (status admin.Status) {
	d.t.Helper()
	c := d.Cluster()
	Await(d.t, what, func() error {
		if status = admin.Collect(d.t.Context(), demo.OperatorOf(d.Dir, c)); !holds(status) {
			return errors.New(status.String())
		}
		return nil
	})
	return status
}

// AwaitWhole waits until every process answers, every site votes with a whole copy, and the outside witnesses are seated.
// A demo takes writes before that, and on a busy machine a site may start so late that it is voted out at first.
func (d *Demo) AwaitWhole() admin.Status {
	d.t.Helper()
	processes := len(d.Cluster().Processes())
	return d.AwaitStatus("every process to play its part", func(s admin.Status) bool {
		for _, site := range s.Sites {
			if site.State != admin.Voting && site.State != admin.Standby || !site.Whole {
				return false
			}
		}
		builtIn := slices.ContainsFunc(s.Panel, func(place string) bool { return slices.Contains(s.Voters, place) })
		return s.Writable && len(s.Software.Processes) == processes && len(s.Panel) >= 3 && !builtIn
	})
}

// AwaitVoters waits until the cluster is writable with exactly these sites voting, and all of them in touch.
// It looks twice, since the leader may drop a stalled site while the first status still waits for that site's answer.
func (d *Demo) AwaitVoters(sites ...string) admin.Status {
	d.t.Helper()
	want := slices.Sorted(slices.Values(sites))
	what, vote := fmt.Sprint("writes with voters ", want), func(s admin.Status) bool {
		return s.Writable && slices.Equal(s.Voters, want) && s.Leader != "" &&
			!slices.ContainsFunc(want, func(site string) bool { return s.Sites[site].State != admin.Voting })
	}
	d.AwaitStatus(what, vote)
	return d.AwaitStatus(what, vote)
}

// Cluster reads the demo's cluster file.
func (d *Demo) Cluster() *cluster.Cluster {
	d.t.Helper()
	c, err := demo.LoadCluster(d.Dir)
	d.must(err)
	return c
}

// Manifest reads demo.json.
func (d *Demo) Manifest() demo.Manifest {
	d.t.Helper()
	manifest, err := demo.ReadManifest(d.Dir)
	d.must(err)
	return manifest
}

// Process is what demo.json says of one process now.
func (d *Demo) Process(name cluster.Process) demo.ProcessInfo {
	d.t.Helper()
	for _, p := range d.Manifest().Processes {
		if p.Name == name {
			return p
		}
	}
	d.t.Fatalf("demo.json has no process %s", name)
	return demo.ProcessInfo{}
}

// Client connects to an entry point's first gateway. It never retries, so that the test
// sees every error that the cluster gives. At a secure demo it is the first admin.
func (d *Demo) Client(entry string) *redis.Client {
	d.t.Helper()
	return d.ClientAt(d.Manifest().Gateways[entry])
}

// Do sends a command to nyc's gateway, and gives the reply or the error as fmt prints it.
func (d *Demo) Do(command string) string {
	d.t.Helper()
	var args []any
	for word := range strings.FieldsSeq(command) {
		args = append(args, word)
	}
	client := d.Client("nyc")
	defer client.Close()
	reply, err := client.Do(d.t.Context(), args...).Result()
	if err != nil {
		return err.Error()
	}
	return fmt.Sprint(reply)
}

// ClientAt is Client for any address.
func (d *Demo) ClientAt(address string) *redis.Client {
	d.t.Helper()
	options := &redis.Options{Addr: address, MaxRetries: -1, ReadTimeout: Patience}
	if office := d.Office(); office.Keys.Exists() {
		login := d.Login(setup.FirstAdmin)
		options.Username, options.Password = login.Name, login.Secret
		options.Dialer = func(ctx context.Context, network, address string) (net.Conn, error) {
			trust, err := office.Keys.Authorities() // as they are by now
			if err != nil {
				return nil, err
			}
			return (&tls.Dialer{Config: trust.ForClients()}).DialContext(ctx, network, address)
		}
	}
	client := redis.NewClient(options)
	d.t.Cleanup(func() { client.Close() })
	return client
}

// Office holds the keys of a demo that was started with --secure.
func (d *Demo) Office() setup.Office {
	return setup.Office{Keys: certs.Beside(demo.ClusterFile(d.Dir))}
}

// Login reads the secret of one of a secure demo's users.
func (d *Demo) Login(user string) users.Login {
	d.t.Helper()
	login, err := setup.ReadLogin(user, d.Office().SecretFile(user))
	d.must(err)
	return login
}

func (d *Demo) command(args ...string) *exec.Cmd {
	return exec.Command(cmp.Or(d.Program, Binary(d.t)), args...)
}

// Run runs a command of the demo's program, and returns all that it printed.
func (d *Demo) Run(args ...string) (output string, err error) {
	d.t.Helper()
	return runToEnd(d.t, d.command(args...))
}

// MustRun is Run for a command that must succeed.
func (d *Demo) MustRun(args ...string) string {
	d.t.Helper()
	output, err := d.Run(args...)
	if err != nil {
		d.t.Fatalf("holdout %s: %v\n%s", strings.Join(args, " "), err, output)
	}
	return output
}

func (d *Demo) must(err error) {
	d.t.Helper()
	if err != nil {
		d.t.Fatal(err)
	}
}

// finish stops the demo. After a failure it shows the end of each log, and keeps them whole, with every process's stacks.
func (d *Demo) finish() {
	if d.child == nil {
		return
	}
	if d.child.Ended() && !d.stopped {
		d.t.Errorf("the demo ended by itself: %v", d.child.ProcessState)
	}
	printed, waits := d.Output(), "" // from before the servers are made to quit
	if d.t.Failed() && !d.child.Ended() {
		waits = waitsForCores(d.child.Process.Pid)
		demo.QuitServers(d.Dir)
	}
	d.Stop(syscall.SIGTERM)
	files, _ := filepath.Glob(filepath.Join(d.Dir, "logs", "*"))
	var tails strings.Builder
	for _, file := range files {
		text, _ := os.ReadFile(file)
		for _, alarm := range []string{"panic: ", "fatal error: ", "WARNING: DATA RACE"} {
			if _, rest, found := strings.Cut("\n"+string(text), "\n"+alarm); found {
				d.t.Errorf("%s has %s%.4000s", filepath.Base(file), alarm, rest)
			}
		}
		beforeStacks, _, _ := strings.Cut(string(text), "SIGQUIT: quit")
		lines := slices.Collect(strings.Lines(beforeStacks))
		fmt.Fprintf(&tails, "--- %s\n%s", filepath.Base(file), strings.Join(lines[max(0, len(lines)-15):], ""))
	}
	if d.t.Failed() {
		d.t.Logf("%sthe demo printed:\n%s%s", waits, printed, &tails)
	}
}
