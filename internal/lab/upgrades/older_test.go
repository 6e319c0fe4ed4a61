package upgrades

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"holdout/internal/cluster"
	"holdout/internal/format"
	"holdout/internal/lab/demotest"
	"holdout/internal/operator/admin"
)

// mixed is the demo of an older release, whose servers start on whichever binary was installed last.
type mixed struct {
	*demotest.Demo
	t         *testing.T
	installed string
}

func startMixed(t *testing.T, old string) mixed {
	installed := filepath.Join(t.TempDir(), "holdout")
	must(t, os.Symlink(old, installed))
	return mixed{startRelease(t, old, "--binary", installed), t, installed}
}

func (m mixed) install(binary string) {
	must(m.t, errors.Join(os.Remove(m.installed), os.Symlink(binary, m.installed)))
}

// restart kills each of some places or processes, and starts it on the installed binary.
func (m mixed) restart(names ...string) {
	for _, name := range names {
		m.Fault("kill", name)
		m.Fault("start", name)
	}
}

// awaitAdvice waits until a process has logged the ways to upgrade.
func (m mixed) awaitAdvice(p cluster.Process) { m.awaitLine(format.WaysToUpgrade, p) }

// awaitLine waits until any of some processes has logged the words.
func (m mixed) awaitLine(words string, anyOf ...cluster.Process) {
	demotest.Await(m.t, fmt.Sprint(anyOf, " to log ", words), func() (all error) {
		for _, p := range anyOf {
			text, err := os.ReadFile(m.Process(p).Log)
			if strings.Contains(string(text), words) {
				return nil
			}
			all = errors.Join(all, err, errors.New(string(text)))
		}
		return all
	})
}

// expectNoAnswerThrough demands that an entry point does not tell a balance, since its side has no quorum.
func (m mixed) expectNoAnswerThrough(entry string) {
	if balance, err := m.Client(entry).Do(m.t.Context(), "BALANCE", "shop").Result(); err == nil {
		m.t.Errorf("%s answered %v", entry, balance)
	}
}

// freeze stops the logs of some sites, so that none is voted out as they are killed in turn.
func (m mixed) freeze(sites ...string) {
	for _, site := range sites {
		must(m.t, syscall.Kill(m.Process(cluster.LogAt(site)).PID, syscall.SIGSTOP))
	}
}

// The operator stops nothing first, and clients pay throughout. The old voters have a quorum, and then the new ones.
func TestOlderFoldersAreRaisedBesideOldVotersThatRunOn(t *testing.T) {
	t.Parallel()
	m := startMixed(t, releaseBefore(t, format.Third))
	payments := startPaying(t, m.Demo)
	payments.awaitMore()
	m.install(demotest.Binary(t))
	m.restart("nyc", "ash", "nyc", "ash") // each crashes again just after its raise
	m.awaitAdvice("ash/log")
	m.AwaitVoters("chi", "dal", "sjc", "sea")
	payments.awaitMoreThrough("den", "lax")
	m.expectNoAnswerThrough("nyc")

	m.freeze("chi", "dal", "sjc")
	m.restart("chi", "dal", "sjc", "den")
	// As after any restart while two of those who vote are away. Only a log with the latest entries says so; the others say that they are behind.
	m.awaitLine("may be on an old disk", "chi/log", "dal/log", "sjc/log")
	m.restart("lax/witness")
	payments.awaitMoreThrough("nyc", "den")
	m.expectNoAnswerThrough("lax")
	m.Program = ""
	m.AwaitStatus("status to name the old places", func(s admin.Status) bool {
		return strings.Contains(s.String(), "This release refuses sea and lax/gateway,")
	})

	m.restart("sea", "lax")
	awaitFormat(m.Demo, format.Oldest, m.Cluster().Processes())
	m.AwaitWhole()
	payments.awaitMore()
	payments.audit()
	m.MustRun("scrub", "--dir", m.Dir)
}

// Release 1.3.0 would take format 8 from any peer that named it, though its operator may still want to go back.
func TestAnUnfinishedUpgradeIsRefusedAndNotFinishedByThisRelease(t *testing.T) {
	t.Parallel()
	last, next := releaseBefore(t, format.Oldest+1), demotest.Binary(t)
	m := startMixed(t, releaseBefore(t, format.Third))
	expect(t, m.Demo, "OPEN alice 100", "1")
	m.Stop(syscall.SIGTERM)
	m.install(last)
	m.Program = last
	m.Start("--no-delay", "--binary", m.installed)
	m.AwaitWhole()
	says(t, next, false, format.WaysToUpgrade, "safe-to-stop", "sea/log", "--dir", m.Dir)

	m.install(next)
	m.restart("sea", "lax")
	for _, p := range []cluster.Process{"sea/log", "sea/store-0", "lax/gateway", "lax/witness", "ash/log"} {
		m.awaitAdvice(p)
	}
	m.AwaitVoters("ash", "chi", "dal", "sjc")
	expect(t, m.Demo, "OPEN bob 0", "1")
	for p, running := range m.Status().Software.Processes {
		if running.Newest == format.Oldest && running.Format != format.Second {
			t.Errorf("%s was raised to format %d", p, running.Format)
		}
	}

	// The cluster now runs on the last release again, which finishes its upgrade.
	m.Fault("stop", "sea")
	m.Fault("stop", "lax")
	m.MustRun("finish-upgrade", "--yes", "--ignore=sea,lax", "--dir", m.Dir)
	m.Fault("start", "sea")
	m.Fault("start", "lax")
	m.AwaitWhole()
	expect(t, m.Demo, "TRANSFER t alice bob 30", "70")
}

func TestARecoveryIsForcedFromOlderFolders(t *testing.T) {
	t.Parallel()
	m := startMixed(t, releaseBefore(t, format.Third))
	for _, step := range [][2]string{{"OPEN alice 100", "1"}, {"OPEN bob 0", "1"}, {"TRANSFER paid alice bob 10", "90"}, {"HOLD open alice bob 20 EX 3600", "70"}} {
		expect(t, m.Demo, step[0], step[1])
	}
	m.AwaitStatus("sea to have the hold", func(s admin.Status) bool { return s.Writes == 4 && s.Sites["sea"].LagWrites == 0 })
	m.freeze("ash", "chi", "dal", "sjc")
	for _, site := range []string{"ash", "chi", "dal", "sjc"} {
		m.Fault("kill", site)
	}
	m.install(demotest.Binary(t))
	m.restart("sea", "nyc", "den")
	force := func() (string, error) {
		cmd := demotest.Command(t, "recover", "--dir", m.Dir)
		cmd.Stdin = strings.NewReader("recover from sea\n")
		child := demotest.Spawn(t, cmd)
		err := child.Wait()
		return child.Output(), err
	}
	if output, err := force(); err == nil || !strings.Contains(output, "lax/gateway runs in a format below") {
		t.Fatalf("beside an old survivor, the recovery gave %v: %s", err, output)
	}

	m.restart("lax")
	m.Program = ""
	demotest.Await(t, "a recovery", func() error { _, err := force(); return err })
	m.AwaitStatus("writes, with expiry paused", func(s admin.Status) bool { return s.Entries["nyc"].Writable && s.ExpiryPaused })
	for _, site := range []string{"ash", "chi", "dal", "sjc"} {
		m.Fault("start", site)
	}
	m.AwaitWhole()
	for _, step := range [][2]string{{"TRANSFER paid alice bob 10", "90"}, {"CAPTURE open", "20"}, {"BALANCE alice bob", "[[70 0] [30 0]]"}, {"XLEN postings", "1"}} {
		expect(t, m.Demo, step[0], step[1])
	}
	m.MustRun("scrub", "--dir", m.Dir)
}
