package acceptance

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"holdout/internal/lab/demotest"
	"holdout/internal/operator/admin"
)

// setRetention edits the demo's cluster file, which each process reads at its next start.
func setRetention(t *testing.T, d *demotest.Demo, retention time.Duration) (file string) {
	c := d.Cluster().Clone()
	c.Settings.IDRetention = retention
	text, err := c.Marshal()
	must(t, err)
	file = filepath.Join(d.Dir, "cluster.toml")
	must(t, os.WriteFile(file, text, 0o600))
	return file
}

func warnsOf(s admin.Status, runbook string) bool {
	return slices.ContainsFunc(s.Concerns, func(c admin.Concern) bool { return c.Runbook == runbook })
}

func awaitRetention(d *demotest.Demo, inForce time.Duration, filesDiffer bool) {
	d.AwaitStatus("a retention of "+inForce.String(), func(s admin.Status) bool {
		return s.Entries["nyc"].Writable && s.IDRetention.Seconds == inForce.Seconds() && warnsOf(s, "HoldoutRetentionDiffers") == filesDiffer
	})
}

func TestTheRetentionRisesOnOneFileFallsOnAllAndOutlivesARestore(t *testing.T) {
	t.Parallel()
	const short, long = 10 * time.Second, 72 * time.Hour
	d := demotest.Start(t, "--no-delay", "--stores=1")
	d.Stop(syscall.SIGTERM)
	setRetention(t, d, short)
	d.Start("--no-delay")
	d.AwaitWhole() // so that no process has yet to read the file
	awaitRetention(d, short, false)
	client := d.Client("nyc")
	expect(t, client, "OPEN alice 100", 1)
	expect(t, client, "OPEN bob 0", 1)
	expect(t, client, "TRANSFER paid alice bob 30", 70)

	// Only one gateway gets the longer setting, and the next leader never hears from it.
	setRetention(t, d, long)
	d.Fault("kill", "den/gateway")
	d.Fault("start", "den/gateway")
	awaitRetention(d, long, true)
	d.Fault("kill", "den/gateway")
	operate(t, d, "handover", "leads")
	time.Sleep(short + 3*time.Second)
	awaitRetention(d, long, true)
	expect(t, client, "TRANSFER paid alice bob 30", 70)
	mustRun(t, "scrub", "--dir", d.Dir)

	backup := filepath.Join(t.TempDir(), "backup")
	mustRun(t, "backup", backup, "--plain", "--dir", d.Dir)
	d.Stop(syscall.SIGTERM)
	restored := demotest.Start(t, "--no-delay", "--stores=1", "--restore", backup)
	awaitRetention(restored, long, false)
	expect(t, restored.Client("nyc"), "TRANSFER paid alice bob 30", 70)
	expectRefusal(t, `id_retention = "72h0m0s"`, "restore", "ash/store-0", "--from", backup, "--cluster", setRetention(t, restored, 24*time.Hour), "--dir", t.TempDir())
}

func TestTheExampleRetriesNoIDThatWasForgottenBeforeARaise(t *testing.T) {
	t.Parallel()
	const short, long = 10 * time.Second, 72 * time.Hour
	d := demotest.Start(t, "--no-delay", "--stores=1")
	d.Stop(syscall.SIGTERM)
	setRetention(t, d, short)
	d.Start("--no-delay")
	d.AwaitWhole()
	awaitRetention(d, short, false)
	since, client := time.Now().Unix(), d.Client("nyc")
	expect(t, client, "OPEN alice 100", 1)
	expect(t, client, "OPEN bob 0", 1)
	expect(t, client, "TRANSFER paid alice bob 30", 70)
	demotest.Await(t, "the id to be forgotten", func() error {
		if lookup := client.Do(t.Context(), "LOOKUP", "paid"); lookup.Err() != redis.Nil {
			return errors.New(lookup.String())
		}
		return nil
	})

	setRetention(t, d, long)
	d.Fault("kill", "den/gateway")
	d.Fault("start", "den/gateway")
	awaitRetention(d, long, true)
	example := exec.CommandContext(t.Context(), "go", "run", inRepository(t, "examples/go/main.go"), d.Manifest().Gateways["den"])
	example.Stdin, example.Stderr = strings.NewReader(fmt.Sprintln("paid alice bob 30", since)), t.Output()
	if report, err := example.Output(); err != nil || !strings.HasPrefix(string(report), "paid unresolved") {
		t.Errorf("the example ended with %v, and reported %s", err, report)
	}
	expect(t, client, "BALANCE bob", [][]int{{30, 0}})
}
