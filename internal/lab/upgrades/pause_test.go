package upgrades

import (
	"errors"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"holdout/internal/cluster"
	"holdout/internal/format"
	"holdout/internal/lab/demotest"
	"holdout/internal/operator/admin"
)

// startBeforeResend starts a cluster of the last release that has no RESEND, and gives it a hold of 60.
func startBeforeResend(t *testing.T) (d *demotest.Demo, old string) {
	old = binaryBefore(t, format.Fifth)
	d = demotest.Start(t, "--no-delay", "--stores=1", "--binary", old)
	if d.Status().Software.Format >= format.Fifth {
		demotest.CannotRun(t, "release 1.3.0 is not in this checkout's history")
	}
	expect(t, d, "OPEN alice 100", "1")
	expect(t, d, "OPEN bob 0", "1")
	expect(t, d, "HOLD deposit alice bob 60 EX 3600", "40")
	return d, old
}

// resend gives the reply to RESEND if that is an error, and else the reply to EXEC.
func resend(t *testing.T, d *demotest.Demo, args ...any) (err error) {
	client := d.Client("nyc").Conn()
	defer client.Close()
	must(t, client.Do(t.Context(), "MULTI").Err())
	err = client.Do(t.Context(), "RESEND").Err()
	must(t, client.Do(t.Context(), args...).Err())
	return errors.Join(err, client.Do(t.Context(), "EXEC").Err())
}

func expectPostponed(t *testing.T, d *demotest.Demo, commands ...string) {
	t.Helper()
	for _, command := range commands {
		demotest.Await(t, command+" to be postponed", func() error {
			got := d.Do(command)
			if !strings.HasPrefix(got, "UNAVAILABLE") {
				t.Fatalf("%s gave %s", command, got)
			}
			if !strings.Contains(got, "resume-expiry") {
				return errors.New(got)
			}
			return nil
		})
	}
}

func expectResendToNeedTheUpgrade(t *testing.T, d *demotest.Demo) {
	t.Helper()
	demotest.Await(t, "RESEND to ask for the upgrade", func() error {
		err := resend(t, d, "TRANSFER", "rent", "alice", "bob", 70)
		if err == nil || !strings.Contains(err.Error(), "EXECABORT") {
			t.Fatalf("RESEND gave %v in format 8", err)
		}
		if !strings.HasPrefix(err.Error(), "ERR") || !strings.Contains(err.Error(), "`holdout finish-upgrade`") {
			return err
		}
		return nil
	})
}

func TestTheUpgradeCanBeFinishedWhileCommandsAreOnTheWaitlistOfRelease130(t *testing.T) {
	t.Parallel()
	const rent, fare = "TRANSFER rent alice bob 70", "POST fare HOLD deposit LEGS alice bob 110"
	first, old := startBeforeResend(t)
	backup, ofOld, ofNew := filepath.Join(t.TempDir(), "backup"), filepath.Join(t.TempDir(), "old"), filepath.Join(t.TempDir(), "new")
	says(t, old, true, "", "backup", backup, "--dir", first.Dir)
	first.Stop(syscall.SIGTERM)

	d := demotest.Start(t, "--no-delay", "--stores=1", "--restore", backup, "--binary", old)
	expectPostponed(t, d, rent, fare, "ALTER freeze alice STATE FROZEN")
	says(t, old, true, "", "backup", ofOld, "--dir", d.Dir)
	d.Stop(syscall.SIGTERM)

	d.Start("--no-delay")
	expectResendToNeedTheUpgrade(t, d)
	expectPostponed(t, d, rent, fare)
	if got := d.Do("ALTER freeze alice STATE FROZEN"); !strings.HasPrefix(got, "map[") {
		t.Fatalf("the freeze gave %s", got)
	}
	unraised := filepath.Join(t.TempDir(), "unraised") // the stores have converted their folders, so a backup is the way back
	says(t, demotest.Binary(t), true, "", "backup", unraised, "--plain", "--dir", d.Dir)
	d.Stop(syscall.SIGTERM)

	back := demotest.Start(t, "--no-delay", "--stores=1", "--restore", unraised, "--binary", old)
	expectPostponed(t, back, rent, fare)
	back.Stop(syscall.SIGTERM)

	d.Start("--no-delay")
	d.AwaitWhole()
	finishUpgrade(t, d)
	finish := func(d *demotest.Demo) {
		must(t, resend(t, d, "POST", "fare", "HOLD", "deposit", "LEGS", "alice", "bob", 110))
		must(t, resend(t, d, "TRANSFER", "rent", "alice", "bob", 70))
		says(t, demotest.Binary(t), true, "Holds expire", "resume-expiry", "--dir", d.Dir)
		expect(t, d, "BALANCE alice bob", "[[-80 0] [180 0]]")
	}
	finish(d)
	says(t, demotest.Binary(t), true, "", "scrub", "--dir", d.Dir)
	says(t, demotest.Binary(t), true, "", "backup", ofNew, "--plain", "--dir", d.Dir)
	says(t, demotest.Binary(t), true, "", "backup", "verify", ofNew)
	d.Stop(syscall.SIGTERM)

	finish(demotest.Start(t, "--no-delay", "--stores=1", "--restore", ofOld))
}

func TestAHoldOfTheLastReleaseIsListedAndPaidLateAfterTheUpgrade(t *testing.T) {
	t.Parallel()
	d, _ := startBeforeResend(t)
	d.Stop(syscall.SIGTERM)
	d.Start("--no-delay")
	d.AwaitWhole()
	for _, command := range []string{"HOLDS alice", "ALTER limit alice DAILY 5", "POST late HOLD deposit LATE LEGS alice bob 1"} {
		demotest.Await(t, command+" to ask for the upgrade", func() error {
			if got := d.Do(command); !strings.HasPrefix(got, "ERR") || !strings.Contains(got, "finish-upgrade") {
				return errors.New(got)
			}
			return nil
		})
	}
	finishUpgrade(t, d)
	demotest.Await(t, "the hold to be listed", func() error {
		if got := d.Do("HOLDS alice"); !strings.HasPrefix(got, "[[deposit [state held amount 60 from alice to bob") || !strings.HasSuffix(got, "captured 0]]]") {
			return errors.New(got)
		}
		return nil
	})
	expect(t, d, "RELEASE deposit", "60")
	expect(t, d, "HOLDS alice", "[]")
	d.Do("POST late HOLD deposit LATE LEGS alice bob 1")
	expect(t, d, "BALANCE bob", "[[1 0]]")
}

func TestTheUpgradeCanBeFinishedAfterAForcedRecovery(t *testing.T) {
	t.Parallel()
	d, _ := startBeforeResend(t)
	d.Stop(syscall.SIGTERM)
	d.Start("--no-delay")
	d.AwaitVoters("ash", "chi", "dal", "sea", "sjc")
	expect(t, d, "BALANCE alice", "[[40 60]]")
	d.Fault("kill", "sea")
	for _, p := range d.Manifest().Processes {
		if p.Running && p.Name.Role() == cluster.RoleLog && p.Name.Place() != "sea" {
			must(t, syscall.Kill(p.PID, syscall.SIGSTOP)) // so that none is voted out
		}
	}
	for _, site := range []string{"ash", "chi", "dal", "sjc"} {
		d.Fault("kill", site)
	}
	d.Fault("start", "sea")
	demotest.Await(t, "a recovery", func() error {
		cmd := demotest.Command(t, "recover", "--dir", d.Dir)
		cmd.Stdin = strings.NewReader("recover from sea\n")
		recovery := demotest.Spawn(t, cmd)
		err := recovery.Wait()
		if err == nil && !strings.Contains(recovery.Output(), "`holdout finish-upgrade`") {
			t.Fatalf("recover does not name the upgrade:\n%s", recovery.Output())
		}
		return err
	})
	d.AwaitStatus("the pause", func(s admin.Status) bool { return s.ExpiryPaused && s.Entries["nyc"].Writable })
	expectPostponed(t, d, "TRANSFER rent alice bob 70")
	expectResendToNeedTheUpgrade(t, d)
	finishUpgrade(t, d, "--ignore", "ash,chi,dal,sjc")
	must(t, resend(t, d, "TRANSFER", "rent", "alice", "bob", 70))
	expect(t, d, "BALANCE alice bob", "[[-30 60] [70 0]]")
	if !d.StatusFromLeader().ExpiryPaused {
		t.Error("the upgrade has ended the pause")
	}
}
