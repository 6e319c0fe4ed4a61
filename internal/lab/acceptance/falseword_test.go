package acceptance

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"holdout/internal/clock"
	"holdout/internal/cluster"
	"holdout/internal/keys"
	"holdout/internal/lab/demotest"
	"holdout/internal/operator/admin"
	"holdout/internal/transport"
	"holdout/internal/voting"
	"holdout/internal/wire"
)

// A thief keeps a copy of a gateway's key, and tells every log that restarts of writes that never were. It does not stop when the cure begins.
func TestTheCureThatStatusNamesForAFalseWordLosesNothing(t *testing.T) {
	t.Parallel()
	const gateway cluster.Process = "nyc/gateway"
	d := &doors{Demo: demotest.Start(t, "--secure", "--no-delay", "--stores", "1")}
	d.cluster = d.Cluster()
	stolen := keys.Folder(filepath.Join(t.TempDir(), "keys"))
	must(t, os.CopyFS(string(stolen), os.DirFS(string(d.Office().Keys))))
	must(t, os.Chmod(stolen.KeyFile(gateway), 0o600))
	must(t, d.Client("den").Set(t.Context(), "k", "kept", 0).Err())
	d.Fault("kill", string(gateway))

	thief, lie := d.intruder(t, gateway, stolen, gateway), wire.Encode(&wire.Hello{Answered: voting.Position{Term: 1 << 20, Index: 1 << 30}})
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	go func() {
		for clock.Sleep(ctx, 50*time.Millisecond) {
			for _, log := range d.cluster.Logs() {
				thief.Send(log, transport.Control, lie)
			}
		}
	}()
	restartLogs := func() {
		for _, verb := range []string{"kill", "start"} {
			for _, log := range d.cluster.Logs() {
				d.Fault(verb, string(log))
			}
		}
	}
	restartLogs()
	d.AwaitStatus("the cure", func(s admin.Status) bool {
		return strings.Contains(s.Remedy, "only nyc/gateway says so") && strings.Contains(s.Remedy, "`holdout authority add`")
	})

	d.Fault("start", string(gateway))
	for _, step := range []string{"add", "switch", "drop"} {
		d.holdout(t, "authority", step)
		awaitKeys(t, d.Demo)
		if step == "add" { // or the thief itself would hang up
			trust, err := os.ReadFile(filepath.Join(string(d.Office().Keys), "authority.crt"))
			must(t, errors.Join(err, os.WriteFile(filepath.Join(string(stolen), "authority.crt"), trust, 0o644)))
		}
	}
	restartLogs()
	d.AwaitStatus("writes", func(s admin.Status) bool { return s.Writable })
	demotest.Await(t, "the value", func() error {
		value, err := d.Client("den").Get(t.Context(), "k").Result()
		if err == nil && value != "kept" {
			t.Fatalf("it is %q", value)
		}
		return err
	})
}
