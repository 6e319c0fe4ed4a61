package acceptance

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"holdout/internal/lab/demotest"
	"holdout/internal/operator/admin"
)

const lostCaptureHoldLife = 20 * time.Second

// holdAll has alice hold all her 100, and returns a time by which both holds are overdue.
func holdAll(t *testing.T, d *demotest.Demo) (overdue time.Time) {
	client, life := d.Client("nyc"), strings.TrimSuffix(lostCaptureHoldLife.String(), "s")
	expect(t, client, "OPEN alice 100", 1)
	expect(t, client, "OPEN bob 0", 1)
	expect(t, client, "HOLD order alice bob 60 EX "+life, 40)
	expect(t, client, "HOLD abandoned alice bob 40 EX "+life, 0)
	return time.Now().Add(lostCaptureHoldLife + 4*time.Second)
}

// sendTheLostCaptureAgain needs a cluster that has lost `CAPTURE order`, and whose holds are overdue.
func sendTheLostCaptureAgain(t *testing.T, d *demotest.Demo) {
	d.AwaitStatus("the warning", func(s admin.Status) bool { return s.Entries["nyc"].Writable && warnsOf(s, "HoldoutExpiryPaused") })
	time.Sleep(time.Second) // in which a sweep would have released them
	client := d.Client("nyc")
	expect(t, client, "BALANCE alice", "[[0 100]]")
	expect(t, client, "CAPTURE order", 60)
	expectError(t, client, "TRANSFER later alice bob 40", "UNAVAILABLE this may depend on a write")
	expectError(t, client, "TRANSFER dear alice bob 41", "UNAVAILABLE this may depend on a write") // a payment to alice may be waiting too

	operate(t, d, "resume-expiry", "Holds expire")
	expectError(t, client, "TRANSFER dear alice bob 41", "NOFUNDS")
	expect(t, client, "TRANSFER later alice bob 40", 0)
	expectError(t, client, "CAPTURE abandoned", "SETTLED")
	if warnsOf(d.StatusFromLeader(), "HoldoutExpiryPaused") {
		t.Error("status still warns")
	}
}

func TestACaptureThatARestoreGaveUpCanBeSentAgain(t *testing.T) {
	t.Parallel()
	old, backup := demotest.Start(t, "--no-delay", "--stores=1"), filepath.Join(t.TempDir(), "backup")
	overdue := holdAll(t, old)
	mustRun(t, "backup", backup, "--plain", "--dir", old.Dir)
	expect(t, old.Client("nyc"), "CAPTURE order", 60)
	old.Stop(syscall.SIGTERM)
	time.Sleep(time.Until(overdue))

	d := demotest.Start(t, "--no-delay", "--stores=1", "--restore", backup)
	d.Stop(syscall.SIGTERM)
	d.Start("--no-delay")
	sendTheLostCaptureAgain(t, d)

	d.Stop(syscall.SIGTERM)
	d.Start("--no-delay")
	expect(t, d.Client("nyc"), "HOLD brief bob alice 1 EX 1", 99)
	demotest.Await(t, "a hold to expire after a restart", func() error {
		if got := d.Do("BALANCE bob"); got != "[[100 0]]" {
			return errors.New(got)
		}
		return nil
	})
}

func TestACaptureThatARecoveryGaveUpCanBeSentAgain(t *testing.T) {
	t.Parallel()
	d := demotest.Start(t, "--no-delay", "--stores=1")
	d.AwaitVoters("ash", "chi", "dal", "sea", "sjc")
	overdue := holdAll(t, d)
	demotest.Await(t, "sea to have the holds", func() error {
		if writes := logStatus(t, d, "sea").Sites["sea"].Writes; writes < 4 {
			return fmt.Errorf("it has %d writes", writes)
		}
		return nil
	})
	d.Fault("kill", "sea") // a cut would deliver the CAPTURE when it heals
	expect(t, d.Client("nyc"), "CAPTURE order", 60)
	killAtOnce(t, d, "ash", "chi", "dal", "sjc")
	d.Fault("start", "sea")
	awaitStores(t, d, "sea")
	time.Sleep(time.Until(overdue))

	cmd := demotest.Command(t, "recover", "--dir", d.Dir, "--destroyed", "ash,chi,dal,sjc")
	cmd.Stdin = strings.NewReader("recover from sea\n")
	recovery := demotest.Spawn(t, cmd)
	if err := recovery.Wait(); err != nil || !strings.Contains(recovery.Output(), "`holdout resume-expiry`") {
		t.Fatalf("recover gave %v, and should name the command that resumes expiry:\n%s", err, recovery.Output())
	}
	sendTheLostCaptureAgain(t, d)
}
