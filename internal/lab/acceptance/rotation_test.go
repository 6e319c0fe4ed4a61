package acceptance

import (
	"crypto/tls"
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"holdout/internal/lab/demotest"
)

// The traffic tolerates no error, and its client never retries.
func TestKeysAreReplacedUnderLoad(t *testing.T) {
	t.Parallel()
	d := demotest.Start(t, "--secure", "--no-delay", "--stores", "1")
	folder, before := d.Office().Keys, d.Manifest().Processes
	oldTrust, err := folder.Authorities()
	must(t, err)
	traffic := startTraffic(t, d)
	step := func(args ...string) {
		succeed(t, append(args, "--dir", d.Dir)...)
		awaitKeys(t, d)
		traffic.goOn(10)
	}
	step("cert", "issue", "--all", "--days", "30")
	step("authority", "add")

	// A process that cannot use its files keeps serving, and holds up the next step.
	must(t, os.Truncate(folder.KeyFile("sea/log"), 0))
	expectRefusal(t, "sea/log", "authority", "switch", "--dir", d.Dir)
	demotest.Await(t, "a complaint", func() error {
		if output, _ := demotest.Run(t, "cert", "status", "--dir", d.Dir); !strings.Contains(output, "log.pem is empty") {
			return errors.New(output)
		}
		return nil
	})
	expectRefusal(t, "cannot tell which hosts", "cert", "issue", "sea/log", "--dir", d.Dir)
	must(t, os.Remove(folder.KeyFile("sea/log")))
	step("cert", "issue", "sea/log")

	step("authority", "switch")
	step("authority", "drop")
	keepsItsPace(t, traffic, 250) // longer than connections under the old authority may last
	traffic.audit()
	if conn, err := tls.Dial("tcp", d.Manifest().Gateways["nyc"], oldTrust.ForClients()); err == nil {
		conn.Close()
		t.Error("the gateway still shows a certificate of the old authority")
	}
	for i, p := range d.Manifest().Processes {
		if !p.Running || p.PID != before[i].PID {
			t.Errorf("%s did not run throughout", p.Name)
		}
	}
}

// keepsItsPace waits for many rounds. If those outlast the patience, either the cluster or the machine is slow.
// A cluster whose keys were never replaced then tells which.
func keepsItsPace(t *testing.T, rotated *traffic, rounds int64) {
	target := rotated.rounds.Load() + rounds
	for began := time.Now(); time.Since(began) < demotest.Patience; rotated.goOn(1) {
		if rotated.rounds.Load() >= target {
			return
		}
	}
	const leastCompared, tolerance = 40, 2
	control := startTraffic(t, demotest.Start(t, "--secure", "--no-delay", "--stores", "1"))
	defer control.stop()
	ours, theirs := rotated.rounds.Load(), control.rounds.Load()
	control.goOn(leastCompared)
	for rotated.rounds.Load() < max(target, ours+leastCompared) {
		rotated.goOn(1)
	}
	if ours, theirs = rotated.rounds.Load()-ours, control.rounds.Load()-theirs; theirs > tolerance*ours {
		t.Errorf("with new keys the traffic did %d rounds, while a cluster with its first keys did %d", ours, theirs)
	}
}
