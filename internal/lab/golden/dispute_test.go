package golden

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"holdout/internal/cluster"
	"holdout/internal/format"
	"holdout/internal/lab/backuptest"
	"holdout/internal/lab/demo"
	"holdout/internal/lab/demotest"
	"holdout/internal/lab/release"
	"holdout/internal/operator/admin"
)

// The customers of the disputed cluster, by where its stores have their records.
const (
	rewritten = 30  // those below this are in two generations of Pebble's tables
	inTables  = 120 // those below this are in the tables, and in the backup
	customers = 123 // the rest came just before the crash
)

const farDeadline = 3_400_000_000 // in Unix seconds: the year 2077

// join gives each of some customers an account, a payment, a refusal, an open hold and a key with a deadline.
func join(from, to int) (steps []step) {
	for n := from; n < to; n++ {
		steps = append(steps,
			step{fmt.Sprintf("OPEN c%d %d", n, 100+n), "1"},
			step{fmt.Sprintf("TRANSFER paid%d c%[1]d shop 10", n), fmt.Sprint(90 + n)},
			step{fmt.Sprintf("TRANSFER refused%d c%[1]d shop 999", n), "NOFUNDS"},
			step{fmt.Sprintf("HOLD hold%d c%[1]d shop 5 EX 1600000000", n), fmt.Sprint(85 + n)},
			step{fmt.Sprintf("SET key%d value%[1]d EXAT %d", n, farDeadline+n), "OK"})
	}
	return steps
}

// leave ends the holds and the keys of the first customers.
func leave() (steps []step) {
	for n := range rewritten {
		steps = append(steps, step{fmt.Sprintf("CAPTURE hold%d 2", n), "2"}, step{fmt.Sprint("DEL key", n), "1"})
	}
	return steps
}

// expectCustomers asks for all that join and leave have made for the first so many.
func expectCustomers(t *testing.T, d *demotest.Demo, count int) {
	t.Helper()
	postings := 1 + 3*count + 2*rewritten // a capture of a part releases the rest
	ask(t, d, []step{{"GET contested", "right"}, {"BALANCE shop", fmt.Sprintf("[[%d 0]]", 10*count+2*rewritten)}, {"XLEN postings", fmt.Sprint(postings)}})
	if got := strings.Count(d.Do("XRANGE postings - + COUNT 1000"), "[kind "); got != postings {
		t.Errorf("the feed has %d postings, want %d", got, postings)
	}
	for n := range count {
		balance, hold, value, deadline, latest := fmt.Sprintf("[[%d 5]]", 85+n), "held", fmt.Sprint("value", n), farDeadline+n, "hold"
		if n < rewritten {
			balance, hold, value, deadline, latest = fmt.Sprintf("[[%d 0]]", 88+n), "captured", "<nil>", -2, "capture"
		}
		ask(t, d, []step{
			{fmt.Sprint("BALANCE c", n), balance},
			{fmt.Sprintf("TRANSFER paid%d c%[1]d shop 10", n), fmt.Sprint(90 + n)},
			{fmt.Sprintf("TRANSFER refused%d c%[1]d shop 1", n), "IDCONFLICT"},
			{fmt.Sprint("LOOKUP hold", n), "map[amount:5 * state:" + hold},
			{fmt.Sprint("MGET key", n), "[" + value + "]"},
			{fmt.Sprint("EXPIRETIME key", n), fmt.Sprint(deadline)},
			{fmt.Sprint("STATEMENT c", n), "[[* [kind " + latest + " *[kind transfer *[kind open"},
		})
	}
}

// writeDispute leaves the last two sites after a crash, with a partition in dispute, and a backup of chi's copy.
func writeDispute(t *testing.T, released string) []byte {
	seed, d := demotest.New(t), demotest.New(t)
	if released != "" {
		binary, err := release.Find(t.Context(), released, t.TempDir())
		if err != nil {
			t.Fatal(err)
		}
		seed.Program, d.Program = binary, binary
	}
	backUp := []string{"backup", "--plain"}
	if released == "1.3.0" { // which has no such flag
		backUp = backUp[:1]
	}
	startWithWrongCopy(t, seed, d, backUp)
	ask(t, d, append([]step{{"OPEN shop 0", "1"}}, join(0, inTables/2)...))
	for _, steps := range [][]step{append(join(inTables/2, inTables), leave()...), nil} {
		for _, store := range []string{"chi/store-0", "sea/store-0"} {
			d.MustRun("safe-to-stop", store, "--dir", d.Dir, "--wait", "80s")
			d.Fault("stop", store) // which flushes it
			d.Fault("start", store)
		}
		ask(t, d, steps)
	}
	d.MustRun("safe-to-stop", "nyc/gateway", "--dir", d.Dir, "--wait", "80s")
	for _, site := range []string{"ash", "dal", "sjc"} {
		d.MustRun("drain", site, "--dir", d.Dir, "--yes")
		d.Fault("kill", site)
	}
	demotest.Await(t, "a dispute", func() error {
		if output, _ := d.Run("scrub", "--dir", d.Dir); d.Status().Scrub.Disputed == 0 { // it fails when it finds one
			return errors.New(output)
		}
		return nil
	})
	d.MustRun(slices.Concat(backUp, []string{filepath.Join(d.Dir, "backup"), "--dir", d.Dir, "--from", "chi", "--disputed"})...)
	if ask(t, d, join(inTables, customers)); t.Failed() {
		t.Fatal("if one of the last names is in the disputed partition, write the file again")
	}
	lastValue := fmt.Append(nil, "value", customers-1)
	demotest.Await(t, "the last write to reach a redo log", func() error {
		if !anyFileHas(d.Dir+"/chi/store-0/data/*/redo-*", lastValue) {
			return os.ErrNotExist
		}
		return nil
	})
	for _, p := range d.Manifest().Processes {
		if p.Running {
			_ = syscall.Kill(p.PID, syscall.SIGSTOP) // so that all crash at one moment; the kill follows anyway
		}
	}
	places := []string{"chi", "sea", "nyc", "den", "lax"}
	for _, place := range places {
		d.Fault("kill", place)
	}
	d.Stop(syscall.SIGTERM)
	return tar(t, nil, d.Dir, append([]string{"-c", "--exclude=*.spare", "backup", "cluster.toml"}, places...)...)
}

func anyFileHas(pattern string, text []byte) bool {
	files, _ := filepath.Glob(pattern) // the pattern is valid
	return slices.ContainsFunc(files, func(file string) bool {
		content, _ := os.ReadFile(file)
		return bytes.Contains(content, text)
	})
}

// startWithWrongCopy restores d from a backup of seed, and sea from a forged one, in which the key "contested" has another value.
func startWithWrongCopy(t *testing.T, seed, d *demotest.Demo, backUp []string) {
	backup := filepath.Join(t.TempDir(), "backup")
	seed.Start("--no-delay", "--stores=1")
	ask(t, seed, []step{{"SET contested right", "OK"}})
	seed.MustRun(slices.Concat(backUp, []string{backup, "--dir", seed.Dir})...)
	seed.Stop(syscall.SIGTERM)
	forged := backuptest.Forge(t, backup, func(records map[string][]byte) {
		records["kcontested"] = bytes.Replace(records["kcontested"], []byte("right"), []byte("wrong"), 1)
	})

	d.Start("--no-delay", "--stores=1", "--restore", backup)
	d.AwaitWhole()
	d.MustRun("resume-expiry", "--dir", d.Dir)
	d.Stop(syscall.SIGTERM)
	c := d.Cluster()
	c.Settings.LogBytes, c.Settings.StoreMemoryBytes = 16<<20, 64<<20 // for small files
	save := func(c *cluster.Cluster, path string) {
		text, err := c.Marshal()
		if err = errors.Join(err, os.WriteFile(path, text, 0o600)); err != nil {
			t.Fatal(err)
		}
	}
	save(c, demo.ClusterFile(d.Dir))
	c.RestoredFrom = forged.ID
	file, dir := filepath.Join(t.TempDir(), "cluster.toml"), filepath.Join(d.Dir, "sea/store-0")
	save(c, file)
	removal := os.RemoveAll(dir)
	d.MustRun("restore", "sea/store-0", "--from", forged.Dir, "--cluster", file, "--dir", dir)
	if err := errors.Join(removal, os.Remove(filepath.Join(dir, "restored-from"))); err != nil { // or the store would refuse to start
		t.Fatal(err)
	}
	d.Start("--no-delay")
	d.AwaitWhole()
}

func TestACrashedClusterWithADisputeOfEachFormatIsRead(t *testing.T) {
	t.Parallel()
	EachSince(t, format.Fourth, "dispute.tar.gz", writeDispute, func(t *testing.T, _ format.Version, archive []byte) {
		d := demotest.New(t)
		tar(t, archive, d.Dir, "-x", "--no-same-owner")
		d.Start("--no-delay")
		d.AwaitStatus("the dispute", func(s admin.Status) bool { return s.Scrub.Disputed == 1 })
		ask(t, d, []step{{"GET contested", "UNAVAILABLE the copies of this data disagree"}})
		expectFoldersTakenUp(t, d, "chi", "sea", "nyc", "den", "lax")
		holdout(t, "scrub", "--dir", d.Dir, "--trust", "chi", "--yes")
		d.AwaitStatus("the repair", func(s admin.Status) bool { return s.Scrub.Disputed+s.Scrub.Repairing == 0 })
		expectCustomers(t, d, customers)
		holdout(t, "scrub", "--dir", d.Dir) // so sea has the same
		d.Stop(syscall.SIGTERM)

		expectCustomers(t, demotest.Start(t, "--no-delay", "--stores=1", "--restore", filepath.Join(d.Dir, "backup")), inTables)
	})
}
