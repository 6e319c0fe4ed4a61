package acceptance

import (
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"holdout/internal/lab/demo"
	"holdout/internal/lab/demotest"
	"holdout/internal/operator/admin"
)

// setLogMemory edits the demo's cluster file, which each process reads at its next start.
func setLogMemory(t *testing.T, d *demotest.Demo, bytes int64) {
	c := d.Cluster().Clone()
	c.Settings.LogMemoryBytes, c.Settings.CheckEveryAnswer = bytes, true
	text, err := c.Marshal()
	must(t, err)
	must(t, os.WriteFile(demo.ClusterFile(d.Dir), text, 0o600))
}

// The load checks every answer and every balance, and the leaders compare all that they find in memory with the stores.
func TestPaymentsAreRightWhetherTheLeaderIsWarmColdOrShortOfMemory(t *testing.T) {
	t.Parallel()
	const accounts = 20_000
	d := demotest.Start(t, "--no-delay", "--stores=1")
	d.Stop(syscall.SIGTERM)
	setLogMemory(t, d, 1<<30)
	d.Start("--no-delay")
	d.AwaitWhole()
	load := demotest.Background(t, "bench", "--dir", d.Dir, "--accounts=20000", "--writes=500", "--reads=100", "--duration=1h") // until it is interrupted
	warm := func(s admin.Status, site string) bool {
		m := s.Sites[site].LogMemory
		return m.Warmth() == 1 && m.Accounts >= accounts
	}
	requireChecked := func(site string) {
		d.AwaitStatus(site+" to answer from its memory", func(s admin.Status) bool { return s.Sites[site].LogMemory.Checked > 100 })
	}
	leadAt := func(site string) {
		demotest.Await(t, site+" to lead", func() error {
			_, err := demotest.Run(t, "handover", site, "--dir", d.Dir)
			return err
		})
	}

	// One log has room for a quarter of the accounts, and leads as soon as it can.
	d.AwaitStatus("all accounts to be open", func(s admin.Status) bool { return warm(s, "ash") && warm(s, "chi") })
	leastLoad := time.After(16 * time.Second)
	setLogMemory(t, d, 256<<10)
	d.Fault("kill", "dal/log")
	d.Fault("start", "dal/log")
	leadAt("dal")
	requireChecked("dal")

	// A warm leader is cut off with entries that it cannot release, and later leads again.
	leadAt("chi")
	requireChecked("chi")
	d.Fault("isolate", "chi")
	d.AwaitStatus("another leader", func(s admin.Status) bool { return s.Writable && s.Leader != "chi" })
	d.Fault("heal")
	leadAt("chi")
	time.Sleep(time.Second)
	<-leastLoad
	must(t, load.Process.Signal(os.Interrupt))

	if err := load.Wait(); err != nil || !strings.Contains(load.Output(), "Passed") {
		t.Fatalf("the load ended with %v:\n%s", err, load.Output())
	}
	status := d.AwaitStatus("dal to be short of memory", func(s admin.Status) bool { return s.Sites["dal"].LogMemory.Full && warm(s, "chi") })
	for name, site := range status.Sites {
		if m := site.LogMemory; m.Mismatches > 0 || m.Bytes > m.Limit {
			t.Errorf("the memory of %s is %+v", name, m)
		}
	}
}
