package acceptance

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"holdout/internal/api/logapi"
	"holdout/internal/cluster"
	"holdout/internal/lab/demotest"
	"holdout/internal/lab/topology"
	"holdout/internal/logpos"
	"holdout/internal/operator/admin"
	"holdout/internal/store"
)

// outage is a demo under traffic, with a log so small that it is soon trimmed.
// Whatever befalls a site, it is afterwards left as the last one: only then
// can no other copy answer for it.
type outage struct {
	*demotest.Demo
	t       *testing.T
	traffic *traffic
	leader  string
}

func newOutage(t *testing.T, logBytes int64) *outage {
	t.Parallel()
	d := demotest.Start(t, "--no-delay")
	d.Stop(syscall.SIGTERM)
	c := d.Cluster()
	c.Settings.LogBytes, c.Settings.StoreMemoryBytes = logBytes, 32<<20
	text, err := c.Marshal()
	must(t, err)
	must(t, os.WriteFile(filepath.Join(d.Dir, "cluster.toml"), text, 0o644))
	d.Start("--no-delay")

	o := &outage{Demo: d, t: t, traffic: startTraffic(t, d)}
	o.traffic.goOn(20)
	o.leader = d.AwaitVoters(topology.Sites()...).Leader
	return o
}

const (
	smallLog = 2 << 20
	ampleLog = 1 << 30
)

func without(sites []string, site string) []string {
	return slices.DeleteFunc(slices.Clone(sites), func(s string) bool { return s == site })
}

func (o *outage) follower() string { return without(topology.Sites(), o.leader)[3] }

func statusOf[T any](o *outage, p cluster.Process) (status T, err error) {
	response, err := http.Get("http://" + o.Cluster().Endpoint(p).Admin + "/status")
	if err != nil {
		return status, err
	}
	defer response.Body.Close()
	return status, json.NewDecoder(response.Body).Decode(&status)
}

func (o *outage) awaitStore(p cluster.Process, what string, holds func(store.Status) bool) (status store.Status) {
	o.t.Helper()
	demotest.Await(o.t, fmt.Sprint(p, " ", what), func() (err error) {
		if status, err = statusOf[store.Status](o, p); err == nil && !holds(status) {
			err = fmt.Errorf("%+v", status)
		}
		return err
	})
	return status
}

// now is an index that no stopped process has reached.
func (o *outage) now() logpos.Index {
	o.traffic.goOn(2)
	leader := o.AwaitStatus("a leader", func(s admin.Status) bool { return s.Writable }).Leader
	status, err := statusOf[logapi.Status](o, cluster.LogAt(leader))
	must(o.t, err)
	return status.Voting.Released.Index
}

// awaitTrim waits until the sites' logs have forgotten all that happened so far.
func (o *outage) awaitTrim(sites ...string) {
	o.t.Helper()
	past := o.now()
	for _, site := range sites {
		demotest.Await(o.t, site+" to trim its log", func() error {
			status, err := statusOf[logapi.Status](o, cluster.LogAt(site))
			if err == nil && status.Base < past {
				err = fmt.Errorf("its base is %d, below %d", status.Base, past)
			}
			return err
		})
	}
}

// backUp keeps an image of a running process's disk, and returns the function that restores it.
func (o *outage) backUp(p cluster.Process) (restore func()) {
	dir, image := o.Process(p).Dir, o.t.TempDir()
	o.Fault("pause", string(p))
	must(o.t, os.CopyFS(image, os.DirFS(dir)))
	o.Fault("resume", string(p))
	return func() {
		must(o.t, os.RemoveAll(dir))
		must(o.t, os.CopyFS(dir, os.DirFS(image)))
	}
}

// expectReturn waits until a store is current, and checks how it got there.
func (o *outage) expectReturn(p cluster.Process, byCopy bool) {
	o.t.Helper()
	now := o.now()
	status := o.awaitStore(p, "to be current", func(s store.Status) bool { return s.Serving && s.Applied.Index >= now })
	if copied := status.Copies > 0; copied != byCopy {
		o.t.Fatalf("%s made %d copies", p, status.Copies)
	}
}

// proveAlone kills the other sites one by one, and audits what is left.
func (o *outage) proveAlone(site string) {
	o.t.Helper()
	alive := topology.Sites()
	o.AwaitVoters(alive...)
	for _, other := range without(alive, site) {
		o.traffic.goOn(5)
		o.AwaitVoters(alive...) // A stall may have cost the site its vote meanwhile.
		o.Fault("kill", other)
		alive = without(alive, other)
		o.AwaitVoters(alive...)
	}
	o.traffic.goOn(5)
	o.traffic.audit()
}

func TestAStoreOfTheLeadersSiteReturnsOnItsOwnDisk(t *testing.T) {
	o := newOutage(t, ampleLog)
	victim := cluster.StoreAt(o.leader, 0)
	o.awaitStore(victim, "to flush", func(s store.Status) bool { return s.Flushed > 1 })
	o.Fault("kill", string(victim))
	o.traffic.goOn(50) // other sites answer for it
	o.Fault("start", string(victim))
	o.expectReturn(victim, false)
	o.proveAlone(o.leader)
}

func TestStoresReturnOnAnOldAndOnAnEmptyDisk(t *testing.T) {
	o := newOutage(t, smallLog)
	site := o.follower()
	old, empty := cluster.StoreAt(site, 0), cluster.StoreAt(site, 1)
	o.awaitStore(old, "to flush", func(s store.Status) bool { return s.Flushed > 1 })
	restore := o.backUp(old)
	o.awaitTrim(site)
	o.Fault("kill", string(old))
	o.Fault("kill", string(empty))
	restore()
	must(t, os.RemoveAll(o.Process(empty).Dir))
	o.Fault("start", site)
	o.expectReturn(old, true)
	o.expectReturn(empty, true)
	o.proveAlone(site)
}

func TestAStoreOfTheLeadersSiteReturnsWithFlippedBits(t *testing.T) {
	o := newOutage(t, smallLog)
	victim := cluster.StoreAt(o.leader, 1)
	o.awaitTrim(o.leader)
	o.Fault("kill", string(victim))
	tables, _ := filepath.Glob(filepath.Join(o.Process(victim).Dir, "data", "*.sst"))
	for _, table := range tables {
		data, err := os.ReadFile(table)
		must(t, err)
		for i := 100; i < len(data); i += 500 {
			data[i] ^= 0x10
		}
		must(t, os.WriteFile(table, data, 0o644))
	}
	o.Fault("start", string(victim))
	o.awaitStore(victim, "to begin a copy", func(s store.Status) bool { return s.Copies > 0 })
	o.expectReturn(victim, true)
	if log, _ := os.ReadFile(filepath.Join(o.Dir, "logs", o.leader+"-store-1.log")); !strings.Contains(string(log), "damaged") {
		t.Errorf("its log does not speak of damage:\n%s", log)
	}
	o.proveAlone(o.leader)
}

func TestASiteReturns(t *testing.T) {
	t.Parallel()
	nothing := func(*outage, cluster.Process) func() { return func() {} }
	erase := func(o *outage, p cluster.Process) func() {
		return func() { must(o.t, os.RemoveAll(o.Process(p).Dir)) }
	}
	cases := map[string]struct {
		// prepare returns what is done to a process's disk while it is down.
		prepare func(*outage, cluster.Process) func()
		trimmed bool
	}{
		"on its own disks":     {nothing, false},
		"on old disks":         {(*outage).backUp, false},
		"behind a trimmed log": {nothing, true},
		"on empty disks":       {erase, true},
		"with a log that is older than its stores": {func(o *outage, p cluster.Process) func() {
			if p.Role() == cluster.RoleLog {
				return o.backUp(p)
			}
			return func() {}
		}, false},
	}
	for name, c := range cases {
		t.Run(name, func(t *testing.T) {
			o := newOutage(t, map[bool]int64{true: smallLog, false: ampleLog}[c.trimmed])
			site := o.follower()
			others := without(topology.Sites(), site)
			var changes []func()
			for _, p := range o.Cluster().ProcessesAt(site) {
				changes = append(changes, c.prepare(o, p))
			}
			since := o.now()
			o.awaitStore(cluster.StoreAt(site, 0), "to flush", func(s store.Status) bool { return s.Flushed > since })

			o.Fault("kill", site)
			o.AwaitVoters(others...)
			if o.traffic.goOn(20); c.trimmed {
				o.awaitTrim(others...)
			}
			for _, change := range changes {
				change()
			}
			o.Fault("start", site)
			for _, p := range o.Cluster().Stores(site) {
				o.expectReturn(p, c.trimmed)
			}
			o.proveAlone(site)
		})
	}
}
