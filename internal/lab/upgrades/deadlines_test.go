package upgrades

import (
	"errors"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"holdout/internal/format"
	"holdout/internal/lab/demotest"
	"holdout/internal/operator/admin"
)

// Release 1.1.0 set these deadlines by the time of day, and they are now read by a stopwatch.
func TestOpenHoldsKeepTheirDeadlinesThroughAnUpgradeAndABackupOfTheRelease(t *testing.T) {
	t.Parallel()
	old, backup := releaseBefore(t, format.Third), filepath.Join(t.TempDir(), "backup")
	d := startRelease(t, old)
	for _, step := range [][2]string{
		{"OPEN alice 100", "1"}, {"OPEN bob 0", "1"}, {"SET key v EX 7200", "OK"},
		{"HOLD first alice bob 10 EX 3600", "90"}, {"HOLD second alice bob 20 EX 7200", "70"}, {"HOLD third alice bob 40 EX 10800", "30"},
	} {
		expect(t, d, step[0], step[1])
	}
	deadline := deadlineOfKey(t, d)
	demotest.Await(t, "the old release to have a lease", func() error { // it loses that on starved cores
		output, err := d.Run("backup", backup, "--dir", d.Dir)
		if err != nil && !strings.Contains(output, "the leader has no lease") {
			t.Fatalf("holdout backup gave %v: %s", err, output)
		}
		return err
	})
	d.Stop(syscall.SIGTERM)

	restartOnThisRelease(d)
	raiseAndOutlast(t, d, deadline)

	restoredByOld := startRelease(t, old, "--restore", backup)
	restoredByOld.Stop(syscall.SIGTERM)
	restartOnThisRelease(restoredByOld)
	raiseAndOutlast(t, restoredByOld, deadline)

	restored := demotest.Start(t, "--no-delay", "--stores=1", "--restore", backup)
	restored.AwaitStatus("expiry to be paused", func(s admin.Status) bool { return s.ExpiryPaused })
	says(t, demotest.Binary(t), true, "", "resume-expiry", "--dir", restored.Dir)
	raiseAndOutlast(t, restored, deadline)
}

func raiseAndOutlast(t *testing.T, d *demotest.Demo, deadline time.Time) {
	expect(t, d, "BALANCE alice", "[[30 70]]")
	sent := time.Now()
	expect(t, d, "HOLD brief alice bob 1 EX 2", "29")
	finishUpgrade(t, d)
	awaitFormat(d, format.Newest, d.Cluster().Processes())
	if awaitBalance(t, d, "[[30 70]]"); time.Since(sent) < 1800*time.Millisecond {
		t.Errorf("a hold of 2 s ended within %v", time.Since(sent))
	}
	if moved := deadlineOfKey(t, d).Sub(deadline); moved.Abs() > time.Second {
		t.Errorf("the deadline of a key has moved by %v", moved)
	}

	// Only an outage lets hours pass at once. This one ends ten minutes before the second hold does.
	loseTime(d, "110m")
	awaitBalance(t, d, "[[40 60]]")
	loseTime(d, "10m")
	awaitBalance(t, d, "[[60 40]]")
	expect(t, d, "EXISTS key", "0")
	expect(t, d, "CAPTURE third", "40")
	d.Stop(syscall.SIGTERM)
}

func deadlineOfKey(t *testing.T, d *demotest.Demo) time.Time {
	ms, err := strconv.ParseInt(d.Do("PEXPIRETIME key"), 10, 64)
	must(t, err)
	return time.UnixMilli(ms)
}

func awaitBalance(t *testing.T, d *demotest.Demo, want string) {
	t.Helper()
	demotest.Await(t, "alice to have "+want, func() error {
		if got := d.Do("BALANCE alice"); got != want {
			return errors.New(got)
		}
		return nil
	})
}

// loseTime is an outage of every place, which their clocks take to be so long.
func loseTime(d *demotest.Demo, length string) {
	places := d.Cluster().Places()
	for _, p := range d.Manifest().Processes {
		if p.Running {
			_ = syscall.Kill(p.PID, syscall.SIGSTOP) // so that none is voted out; the kill follows anyway
		}
	}
	for _, place := range places {
		d.Fault("kill", place)
		d.Fault("clock", place, "--step="+length)
	}
	for _, place := range places {
		d.Fault("start", place)
	}
}
