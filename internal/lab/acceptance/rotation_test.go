package acceptance

import (
	"crypto/tls"
	"errors"
	"os"
	"strings"
	"testing"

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
	traffic.goOn(250) // longer than connections under the old authority may last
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
