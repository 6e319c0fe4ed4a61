package acceptance

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"holdout/internal/cluster"
	"holdout/internal/lab/demotest"
	"holdout/internal/lab/ports"
	"holdout/internal/store"
)

// reshapeDemo runs a command that changes a demo's layout, and waits until the demo has followed.
func reshapeDemo(t *testing.T, d *demotest.Demo, words ...string) string {
	t.Helper()
	output, err := demotest.Run(t, append(strings.Fields(strings.Join(words, " ")), "--dir", d.Dir, "--yes")...)
	if err != nil {
		t.Fatalf("holdout %v: %v\n%s", words, err, output)
	}
	text, err := demotest.Run(t, "layout", "--dir", d.Dir)
	must(t, err)
	c, err := cluster.Parse([]byte(text))
	must(t, err)
	demotest.Await(t, "demo.json to follow", func() error {
		var listed []cluster.Process
		for _, p := range d.Manifest().Processes {
			listed = append(listed, p.Name)
		}
		if own := d.Cluster(); own.Version < c.Version || !slices.Equal(listed, own.Processes()) {
			return fmt.Errorf("it is at layout %d of %d, with %v", own.Version, c.Version, listed)
		}
		return nil
	})
	return output
}

func TestStoresComeAndGoUnderTraffic(t *testing.T) {
	o := newOutage(t, smallLog)
	site := o.leader
	name := func(n int) string { return string(cluster.StoreAt(site, n)) }

	reshapeDemo(t, o.Demo, "store rate 16KiB")
	reshapeDemo(t, o.Demo, "store add", site, "--count 2 --no-wait")
	o.awaitStore(cluster.StoreAt(site, 2), "to be in the middle of a move", func(s store.Status) bool { return s.Arrival.DoneBytes > 0 })
	for _, victim := range []string{name(2), name(0), site + "/log"} {
		o.Fault("kill", victim)
		o.traffic.goOn(2)
		o.Fault("start", victim)
	}
	reshapeDemo(t, o.Demo, "store rate 64MiB --no-wait")
	reshapeDemo(t, o.Demo, "store copies", site, "2 --no-wait") // a change of course
	o.Fault("kill", name(1))
	reshapeDemo(t, o.Demo, "store drain", name(0), name(1))
	if stores := o.Cluster().Stores(site); fmt.Sprint(stores) != fmt.Sprint([]string{name(2), name(3)}) {
		t.Fatalf("%s has %v", site, stores)
	}
	expectRefusal(t, "too few to keep each partition on 2", "store", "drain", name(2), "--dir", o.Dir)

	// All that is left of the data is on one store that was added.
	o.Fault("kill", name(2))
	o.proveAlone(site)
}

func TestBurntPlacesAreReplaced(t *testing.T) {
	t.Parallel()
	d := demotest.Start(t, "--no-delay", "--stores", "1")
	oldFile, seaLog := filepath.Join(t.TempDir(), "cluster.toml"), d.Process("sea/log").Dir
	text, err := os.ReadFile(filepath.Join(d.Dir, "cluster.toml"))
	must(t, err)
	must(t, os.WriteFile(oldFile, text, 0o644))
	expect(t, d.Client("den"), "SET k v", "OK")

	d.Fault("kill sea")
	d.Fault("pause lax") // it hears of nothing that follows
	reshapeDemo(t, d, "site add atl --count 3 --no-wait")
	expectRefusal(t, "not confirmed", "site", "retire", "sea", "--dir", d.Dir)
	if said := reshapeDemo(t, d, "site retire sea"); !strings.Contains(said, "never rejoin") {
		t.Errorf("it gave no warning: %s", said)
	}
	reshapeDemo(t, d, "entry add mia")
	reshapeDemo(t, d, "entry retire nyc")
	reshapeDemo(t, d, "layout readdress den/gateway")
	expectRefusal(t, "never rejoin", "site", "add", "sea", "--dir", d.Dir)
	expectRefusal(t, "only founders", "format", "atl/log", "--cluster", filepath.Join(d.Dir, "cluster.toml"), "--dir", t.TempDir())

	d.Fault("resume lax")
	for _, entry := range []string{"lax", "den", "mia"} {
		expect(t, d.Client(entry), "GET k", "v")
	}
	if layout, err := demotest.Run(t, "layout", "--cluster", oldFile); err != nil || !strings.Contains(layout, "atl") {
		t.Errorf("with the old file: %v: %s", err, layout)
	}
	d.AwaitVoters("ash", "chi", "dal", "sjc", "atl")

	// The burnt site turns up, with its disk and its old file. Its ports have new owners.
	elsewhere, old := ports.Reserve(t), string(text)
	oldLayout, err := cluster.Parse(text)
	must(t, err)
	for i, address := range oldLayout.Addresses("sea/log") {
		old = strings.Replace(old, address, fmt.Sprint("127.0.0.1:", elsewhere+i), 1)
	}
	must(t, os.WriteFile(oldFile, []byte(old), 0o644))
	if said, err := demotest.Run(t, "serve", "sea/log", "--cluster", oldFile, "--dir", seaLog); !strings.Contains(said, "dropped this process") && !strings.Contains(said, "never rejoin") {
		t.Errorf("sea/log ended with %v: %s", err, said)
	}
	expectRefusal(t, "never rejoin", "serve", "sea/log", "--cluster", oldFile, "--dir", seaLog)

	// The demo takes it all up again, on other ports, though it died before it could write its file.
	d.Stop(syscall.SIGKILL)
	must(t, os.WriteFile(filepath.Join(d.Dir, "cluster.toml"), text, 0o644))
	d.BasePort = elsewhere
	d.Start("--no-delay")
	d.AwaitVoters("ash", "chi", "dal", "sjc", "atl")
	expect(t, d.Client("mia"), "GET k", "v")
}
