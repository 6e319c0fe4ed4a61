package upgrades

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"holdout/internal/format"
	"holdout/internal/lab/demotest"
	"holdout/internal/operator/admin"
)

// One store of a site stops on release 1.3.0, and its neighbour is converted and goes on. A recovery then takes that one back
// through a checkpoint and a redo log that the old release wrote. After that, partitions move from each release to the other.
func TestARecoveryGoesBackBehindAConversionAndPartitionsMoveBetweenReleases(t *testing.T) {
	t.Parallel()
	old, next := releaseBefore(t, format.Fifth), demotest.Binary(t)
	installed := filepath.Join(t.TempDir(), "holdout")
	must(t, os.Symlink(old, installed))
	m := mixed{demotest.Start(t, "--no-delay", "--stores=2", "--binary", installed), t, installed}
	m.AwaitWhole()

	const accounts = 100
	var names []string
	for i := range accounts {
		names = append(names, fmt.Sprint("a", i))
		expect(t, m.Demo, "OPEN "+names[i]+" 100", "1")
	}
	expect(t, m.Demo, "OPEN shop 0", "1")
	payAll := func(id string, left int) {
		for _, name := range names {
			expect(t, m.Demo, fmt.Sprintf("TRANSFER %s-%s %[2]s shop 1", id, name), fmt.Sprint(left))
		}
	}
	expectAll := func(left int) {
		t.Helper()
		want := fmt.Sprintf("[[%d 0]%s]", accounts*(100-left), strings.Repeat(fmt.Sprintf(" [%d 0]", left), accounts))
		expect(t, m.Demo, "BALANCE shop "+strings.Join(names, " "), want)
	}
	awaitStoresOfSea := func(writes uint64, stores int) {
		m.AwaitStatus("the stores of sea to have every write", func(s admin.Status) bool {
			lags := func(store admin.StoreStatus) bool { return store.State != admin.StoreServing || store.LagWrites > 0 }
			return s.Writes == writes && !slices.ContainsFunc(s.Sites["sea"].StoreList[:stores], lags)
		})
	}
	payAll("kept", 99)
	awaitStoresOfSea(2*accounts+1, 2)
	m.Fault("stop", "sea/store-1")
	payAll("lost", 98)

	m.install(next)
	m.Fault("stop", "sea/store-0")
	m.Fault("start", "sea/store-0")
	m.awaitLine("kind=openings", "sea/store-0")
	payAll("lost-after-the-conversion", 97)
	awaitStoresOfSea(4*accounts+1, 1)
	m.Fault("stop", "sea/store-0")

	others, log := []string{"ash", "chi", "dal", "sjc"}, m.Process("sea/log").Dir
	m.freeze(others...)
	for _, name := range append(others, "sea/log") {
		m.Fault("kill", name)
	}
	must(t, os.RemoveAll(log))
	m.Fault("start", "sea/store-0")
	m.install(old)
	m.Fault("start", "sea")
	demotest.Await(t, "a recovery", func() error {
		cmd := demotest.Command(t, "recover", "--destroyed", strings.Join(others, ","), "--dir", m.Dir)
		cmd.Stdin = strings.NewReader("recover from sea\n")
		child := demotest.Spawn(t, cmd)
		if err := child.Wait(); err != nil {
			return fmt.Errorf("%w: %s", err, child.Output())
		}
		return nil
	})
	m.AwaitStatus("writes", func(s admin.Status) bool { return s.Entries["nyc"].Writable })
	expectAll(99)
	payAll("kept", 99)
	payAll("lost", 98)

	m.Fault("start", "sjc/log")
	m.Fault("start", "sjc/store-1")
	m.install(next)
	m.Fault("start", "sjc/store-0")
	m.AwaitVoters("sea", "sjc")
	m.MustRun("store", "drain", "sea/store-0", "--yes", "--dir", m.Dir)
	m.MustRun("store", "drain", "sjc/store-1", "--yes", "--dir", m.Dir)
	expectAll(98)
	says(t, next, true, "Compared 512 copies of 256 partitions", "scrub", "--dir", m.Dir)
	says(t, next, true, "no copies differed", "scrub", "--last", "--dir", m.Dir)
}
