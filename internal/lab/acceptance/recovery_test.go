package acceptance

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"holdout/internal/api/logapi"
	"holdout/internal/cluster"
	"holdout/internal/lab/demotest"
	"holdout/internal/lab/topology"
	"holdout/internal/net/adminrpc"
	"holdout/internal/operator/admin"
)

// forceRecovery types an answer to `holdout recover`, which must print all the given words.
func forceRecovery(t *testing.T, d *demotest.Demo, typed string, words ...string) error {
	t.Helper()
	return forceRecoveryWithout(t, d, "", typed, words...)
}

// forceRecoveryWithout is forceRecovery by an operator who names some places as destroyed.
func forceRecoveryWithout(t *testing.T, d *demotest.Demo, destroyed, typed string, words ...string) error {
	t.Helper()
	args := []string{"recover", "--dir", d.Dir}
	if destroyed != "" {
		args = append(args, "--destroyed", destroyed)
	}
	cmd := demotest.Command(t, args...)
	cmd.Stdin = strings.NewReader(typed + "\n")
	recovery := demotest.Spawn(t, cmd)
	err := recovery.Wait()
	for _, want := range words {
		if !strings.Contains(recovery.Output(), want) {
			t.Fatalf("holdout recover does not say %q", want)
		}
	}
	return err
}

func faultEach(d *demotest.Demo, verb string, targets ...string) {
	for _, target := range targets {
		d.Fault(verb, target)
	}
}

// killAtOnce leaves no time for a shrink between one site's death and the next.
func killAtOnce(t *testing.T, d *demotest.Demo, sites ...string) {
	for _, p := range d.Manifest().Processes {
		if slices.Contains(sites, p.Name.Place()) {
			must(t, syscall.Kill(p.PID, syscall.SIGSTOP))
		}
	}
	faultEach(d, "kill", sites...)
}

func logStatus(t *testing.T, d *demotest.Demo, site string) (status logapi.Status) {
	admin.Ask(t.Context(), adminrpc.NewClient(d.Cluster()), cluster.LogAt(site), &status)
	return status
}

// awaitStores waits until a site's log is in touch with all of its stores.
func awaitStores(t *testing.T, d *demotest.Demo, site string) {
	demotest.Await(t, "the stores of "+site, func() error {
		if own := logStatus(t, d, site).Sites[site]; !own.Whole {
			return fmt.Errorf("%+v", own)
		}
		return nil
	})
}

// keepClusterFile gives a function that puts the file back after a recovery. The demo
// keeps it current, but nobody does that for the machines that were lost.
func keepClusterFile(t *testing.T, d *demotest.Demo) (restore func()) {
	path := filepath.Join(d.Dir, "cluster.toml")
	old, err := os.ReadFile(path)
	must(t, err)
	return func() {
		demotest.Await(t, "the demo to rewrite its file", func() error {
			if d.Cluster().Era.Number == 0 {
				return errors.New("it has no era")
			}
			return nil
		})
		must(t, os.WriteFile(path, old, 0o644))
	}
}

// The lost voters are a majority by themselves, so no witness can stop them. They
// come back, elect a leader on their own history, and find a gateway and a witness
// that were down during the recovery.
func TestForcedRecoveryAndTheReturnOfTheOldVoters(t *testing.T) {
	t.Parallel()
	d := demotest.Start(t, "--no-delay", "--stores", "1")
	old, entries := []string{"ash", "chi", "dal"}, topology.Entries()
	nyc := d.Client("nyc")
	expect(t, nyc, "OPEN alice 100", 1)
	expect(t, nyc, "OPEN bob 0", 1)
	d.AwaitStatus("every site to have the accounts", func(s admin.Status) bool {
		return s.Writes == 2 && s.Sites["sea"].LagWrites == 0 && s.Sites["sjc"].LagWrites == 0
	})
	forceRecovery(t, d, "", "nothing to recover from")
	faultEach(d, "kill", "sea", "sjc")
	d.AwaitVoters(old...)
	for i := range 7 {
		expect(t, nyc, fmt.Sprint("TRANSFER lost-", i, " alice bob 1"), 99-i)
	}
	demotest.Await(t, "a witness to know of the writes", func() error {
		var witness struct {
			Voting struct{ Bulletin struct{ Writes int } }
		}
		if err := admin.Ask(t.Context(), adminrpc.NewClient(d.Cluster()), "den/witness", &witness); witness.Voting.Bulletin.Writes != 9 {
			return fmt.Errorf("%+v, %v", witness, err)
		}
		return nil
	})
	d.AwaitVoters(old...)
	killAtOnce(t, d, old...)
	faultEach(d, "kill", "lax", "den/witness")
	faultEach(d, "start", "sea", "den/witness")
	awaitStores(t, d, "sea")

	restoreFile := keepClusterFile(t, d)
	must(t, forceRecovery(t, d, "recover from sea", "AT LEAST 7 WRITES WILL BE LOST", "(ash, chi, dal) CANNOT BE FENCED", "gateway at lax", "has begun at sea"))
	expect(t, d.Client("den"), "TRANSFER kept alice bob 50", 50)

	restoreFile()
	for _, site := range old {
		faultEach(d, "cut "+site, "sea", "nyc", "den") // or they would hear of the recovery as they start, and stay out
	}
	faultEach(d, "cut lax", "nyc", "den")
	d.Fault("cut sea lax")
	faultEach(d, "start", "ash", "chi", "dal", "lax")
	demotest.Await(t, "the old voters to elect a leader", func() error {
		if !slices.ContainsFunc(old, func(site string) bool { return logStatus(t, d, site).Writable }) {
			return fmt.Errorf("none of %v is writable", old)
		}
		return nil
	})
	expect(t, d.Client("lax"), "BALANCE alice", [][]int{{93, 0}}) // just as the command warned
	for _, site := range old {
		faultEach(d, "heal "+site, "nyc", "den")
	}
	for _, entry := range []string{"nyc", "den"} {
		client := d.Client(entry)
		expect(t, client, "BALANCE alice bob", [][]int{{50, 0}, {50, 0}})
		expect(t, client, "SET from-"+entry+" 1", "OK")
	}

	d.Fault("heal")
	d.Fault("start sjc")
	d.AwaitVoters(topology.Sites()...)
	for process, pattern := range map[cluster.Process]string{"chi/log": "wal-lost-*", "chi/store-0": "lost-*"} {
		if aside, _ := filepath.Glob(filepath.Join(d.Process(process).Dir, pattern)); len(aside) != 1 {
			t.Errorf("%s has set aside %v", process, aside)
		}
	}
	// Now only an old voter is left to answer, from its own store.
	operate(t, d, "handover chi", "chi leads")
	faultEach(d, "kill", "sea/store-0", "sjc/store-0", "ash/store-0", "dal/store-0")
	for _, entry := range entries {
		client := d.Client(entry)
		expect(t, client, "BALANCE alice bob", [][]int{{50, 0}, {50, 0}})
		expect(t, client, "EXISTS from-nyc from-den", 2)
	}
	expect(t, d.Client("lax"), "TRANSFER lost-0 alice bob 10", 40)
}

// The last site needs its panel, so the witnesses fence it: it is never elected again.
func TestForcedRecoveryFencesTheLastSite(t *testing.T) {
	t.Parallel()
	d := demotest.Start(t, "--no-delay", "--stores", "1")
	expect(t, d.Client("nyc"), "SET k kept", "OK")
	drainOnto(t, d, "chi", "sea", "sjc", "dal", "ash")
	faultEach(d, "kill", "sjc", "dal", "ash")
	d.AwaitStatus("sea to have the write", func(s admin.Status) bool { return s.Writes == 1 && s.Sites["sea"].LagWrites == 0 })
	d.AwaitStatus("a full panel, of which no one disk can undo a fence", func(s admin.Status) bool { return slices.Equal(s.Panel, []string{"den", "lax", "nyc"}) })
	d.Fault("cut chi sea")
	expect(t, d.Client("nyc"), "SET k lost", "OK")
	d.Fault("kill chi")
	restoreFile := keepClusterFile(t, d)

	if forceRecovery(t, d, "yes", "(chi) can be fenced", "not confirmed") == nil {
		t.Fatal("the wrong phrase was enough")
	}
	if _, err := os.Stat(filepath.Join(d.Process("sea/log").Dir, "founding.json")); err == nil || d.Status().Writable {
		t.Fatal("the recovery went ahead without the phrase")
	}
	must(t, forceRecovery(t, d, "recover from sea", "(chi) are fenced"))
	restoreFile()
	d.Fault("start chi")
	demotest.Await(t, "chi to be shunned", func() error {
		logged, _ := os.ReadFile(filepath.Join(d.Dir, "logs", "chi-log.log"))
		if !strings.Contains(string(logged), "a recovery was forced") {
			return errors.New("nobody has refused it")
		}
		if status := logStatus(t, d, "chi"); status.Voting.Term.Era() != 0 || !strings.Contains(status.Refusal, "no quorum") {
			return fmt.Errorf("it says %q", status.Refusal)
		}
		return nil
	})
	for _, entry := range topology.Entries() {
		expect(t, d.Client(entry), "GET k", "kept")
	}
}

// The last site is fenced by two of its three witnesses, and then one of those goes back to a disk from before.
func TestAnOldDiskDoesNotReviveFencedVoters(t *testing.T) {
	t.Parallel()
	d := demotest.Start(t, "--no-delay", "--stores", "1")
	drainOnto(t, d, "chi", "sea", "sjc", "dal", "ash")
	faultEach(d, "kill", "sjc", "dal", "ash")
	d.AwaitStatus("a full panel", func(s admin.Status) bool { return slices.Equal(s.Panel, []string{"den", "lax", "nyc"}) })
	awaitStores(t, d, "sea")
	killAtOnce(t, d, "chi", "lax")
	dir, old, restoreFile := d.Process("nyc/witness").Dir, t.TempDir(), keepClusterFile(t, d)
	must(t, os.CopyFS(old, os.DirFS(dir)))
	must(t, forceRecovery(t, d, "recover from sea", "are fenced", "has begun at sea"))
	expect(t, d.Client("den"), "SET k new", "OK")
	restoreFile()
	killAtOnce(t, d, "sea", "nyc") // no log of the new era is left to tell anyone
	faultEach(d, "cut den", "chi", "lax")
	timesTold := func() int {
		logged, _ := os.ReadFile(filepath.Join(d.Dir, "logs", "nyc-witness.log"))
		return strings.Count(string(logged), "says that a recovery was forced")
	}
	revived := func(patience time.Duration, news int) error {
		must(t, errors.Join(os.RemoveAll(dir), os.CopyFS(dir, os.DirFS(old))))
		before := timesTold()
		d.Fault("start nyc/witness")
		d.AwaitStatus("the witness to have asked den", func(admin.Status) bool { return timesTold() >= before+news })
		faultEach(d, "start", "chi", "lax")
		defer faultEach(d, "kill", "nyc/witness", "chi", "lax")
		for began := time.Now(); time.Since(began) < patience; time.Sleep(50 * time.Millisecond) {
			if logStatus(t, d, "chi").Writable {
				return errors.New("the old voter takes writes")
			}
		}
		return nil
	}
	if err := revived(6*time.Second, 1); err != nil {
		t.Fatalf("%v, though the restored witness reaches den, which knows better", err)
	}
	d.Fault("cut den nyc")
	if err := revived(8*time.Second, 0); err != nil {
		t.Fatalf("%v, though the restored witness is all that shows that den was never told", err)
	}
}

// The first founder dies before it has told anyone. It has the higher host number,
// and must not overrule the second recovery when it is switched on again.
// Each operator is wrong to call the other founder destroyed.
func TestTheLaterOfTwoRecoveriesPrevails(t *testing.T) {
	t.Parallel()
	d := demotest.Start(t, "--no-delay", "--stores", "1")
	restoreFile := keepClusterFile(t, d)
	awaitStores(t, d, "sea")
	awaitStores(t, d, "chi")
	others := append([]string{"ash", "chi", "dal", "sjc"}, topology.Entries()...)
	killAtOnce(t, d, others...)
	d.Fault("start nyc")
	d.AwaitStatus("sea to lose the lead, if it had it", func(s admin.Status) bool { return s.Leader == "" })
	must(t, forceRecoveryWithout(t, d, "ash,chi,dal,sjc", "recover from sea", "has begun at sea"))
	restoreFile()
	killAtOnce(t, d, "sea", "nyc")

	faultEach(d, "start", "chi", "den")
	awaitStores(t, d, "chi")
	must(t, forceRecoveryWithout(t, d, "ash,dal,sjc,sea", "recover from chi", "has begun at chi"))
	expect(t, d.Client("den"), "SET k second", "OK")
	faultEach(d, "start", "sea", "nyc")
	d.AwaitVoters("chi", "sea")
	expect(t, d.Client("nyc"), "GET k", "second")

	// JavaScript and jq read every number as a float.
	output, err := demotest.Run(t, "status", "--json", "--all", "--dir", d.Dir)
	must(t, err)
	for _, number := range regexp.MustCompile(`"\w+": ?(\d+)`).FindAllStringSubmatch(output, -1) {
		if n, _ := strconv.ParseUint(number[1], 10, 64); n >= 1<<53 {
			t.Errorf("status has %s", number[0])
		}
	}
	d.AwaitStatus("the history to name the status's term", func(s admin.Status) bool {
		return s.Writable && strings.Contains(mustRun(t, "status", "--json", "--all", "--dir", d.Dir), fmt.Sprint("leads term ", s.Term))
	})
}

// Three clocks of eight are set ahead, and those are most of the survivors'.
func TestARecoveryIsMeasuredByTheClocksThatRanThroughIt(t *testing.T) {
	t.Parallel()
	d := demotest.Start(t, "--no-delay", "--stores", "1")
	d.AwaitVoters(topology.Sites()...)
	expect(t, d.Client("nyc"), "SET k v EX 3600", "OK")
	d.AwaitStatus("sea to have the write", func(s admin.Status) bool { return s.Writes == 1 && s.Sites["sea"].LagWrites == 0 })
	awaitStores(t, d, "sea")
	killAtOnce(t, d, "ash", "chi", "dal")
	for _, place := range []string{"sjc", "sea", "nyc"} {
		d.Fault("clock", place, "--step=2h")
	}
	d.AwaitStatus("no leader", func(s admin.Status) bool { return s.Leader == "" })
	cmd := demotest.Command(t, "recover", "--from", "sea", "--dir", d.Dir)
	cmd.Stdin = strings.NewReader("recover from sea\n")
	must(t, demotest.Spawn(t, cmd).Wait())
	d.AwaitStatus("den to take writes", func(s admin.Status) bool { return s.Entries["den"].Writable })
	expect(t, d.Client("den"), "GET k", "v")
}

// A site whose clock stands still could not lead the era that it founds. It says so, and does not hinder another.
func TestARecoveryBesideAClockThatStandsStill(t *testing.T) {
	t.Parallel()
	d := demotest.Start(t, "--no-delay", "--stores", "1")
	d.AwaitVoters(topology.Sites()...)
	expect(t, d.Client("nyc"), "SET k v", "OK")
	d.AwaitStatus("sea and sjc to have the write", func(s admin.Status) bool {
		return s.Writes == 1 && s.Sites["sea"].LagWrites == 0 && s.Sites["sjc"].LagWrites == 0
	})
	killAtOnce(t, d, "ash", "chi", "dal")
	d.AwaitStatus("no leader", func(s admin.Status) bool { return s.Leader == "" })
	d.Fault("clock sjc --step=-2h")
	demotest.Await(t, "sjc to notice", func() error {
		if !logStatus(t, d, "sjc").ClockStill {
			return errors.New("it says that its clock runs")
		}
		return nil
	})
	awaitStores(t, d, "sea")
	cmd := demotest.Command(t, "recover", "--from", "sea", "--dir", d.Dir)
	cmd.Stdin = strings.NewReader("recover from sea\n")
	must(t, demotest.Spawn(t, cmd).Wait())
	d.AwaitStatus("den to take writes", func(s admin.Status) bool { return s.Entries["den"].Writable })
	expect(t, d.Client("den"), "GET k", "v")
}

// spoil makes the next write of a file in the log's folder fail, until it is mended.
func spoil(t *testing.T, d *demotest.Demo, log cluster.Process, file string) (mend func()) {
	draft := filepath.Join(d.Process(log).Dir, file+".tmp")
	must(t, os.MkdirAll(filepath.Join(draft, "in-the-way"), 0o755)) // an empty folder would be replaced
	return func() { must(t, os.RemoveAll(draft)) }
}

// interruptRecovery has a recovery from sea fail on one of its files, and the old voters return without sea.
func interruptRecovery(t *testing.T, file string) *demotest.Demo {
	d, old := demotest.Start(t, "--no-delay", "--stores", "1"), []string{"ash", "chi", "dal", "sjc"}
	expect(t, d.Client("nyc"), "SET k before", "OK")
	d.AwaitStatus("sea to have the write", func(s admin.Status) bool { return s.Writes == 1 && s.Sites["sea"].LagWrites == 0 })
	awaitStores(t, d, "sea")
	killAtOnce(t, d, old...)
	d.AwaitStatus("sea to lose the lead, if it had it", func(s admin.Status) bool { return s.Leader == "" })
	mend := spoil(t, d, "sea/log", file)
	cmd := demotest.Command(t, "recover", "--dir", d.Dir)
	cmd.Stdin = strings.NewReader("recover from sea\n")
	recovery := demotest.Spawn(t, cmd)
	demotest.Await(t, "the recovery to get as far as it can", func() error {
		if file != "founding.json" {
			_, err := os.Stat(filepath.Join(d.Process("sea/log").Dir, "founding.json"))
			return err
		}
		for name, entry := range d.Status().Entries {
			if !strings.Contains(entry.Problem, "unfinished") {
				return fmt.Errorf("%s says %q", name, entry.Problem)
			}
		}
		return nil
	})
	recovery.Process.Kill()
	recovery.Wait()
	d.Fault("kill sea")
	mend()
	faultEach(d, "start", old...)
	d.AwaitStatus("the old voters to drop sea, and the remedy", func(s admin.Status) bool {
		if s.Writable {
			t.Fatalf("sea may yet set aside whatever the old voters take, and status says:\n%v", s)
		}
		return slices.Equal(s.Voters, old) && strings.Contains(s.Remedy, "recover --abandon")
	})
	if output, err := demotest.Run(t, "recover", "--abandon", "--dir", d.Dir); err == nil || !strings.Contains(output, "[sea/log] may hold the order") {
		t.Fatalf("with sea silent, --abandon gave %v: %s", err, output)
	}
	d.Fault("start sea")
	return d
}

// The founder dies with the order on its disk, before it has told anyone.
func TestAnInterruptedRecoveryCostsNoLaterWrite(t *testing.T) {
	t.Parallel()
	d := interruptRecovery(t, "layout.json")
	d.AwaitStatus("sea to ask for a word on its disk", func(s admin.Status) bool { return slices.Equal(s.Vouchable, []string{"sea"}) })
	operate(t, d, "vouch sea --yes", "writable")
	expect(t, d.Client("nyc"), "GET k", "before")
	if output, err := demotest.Run(t, "recover", "--abandon", "--dir", d.Dir); err == nil || !strings.Contains(output, "cannot be undone") {
		t.Errorf("once it had begun, --abandon gave %v: %s", err, output)
	}
}

func TestARecoveryThatNeverBeganCanBeAbandoned(t *testing.T) {
	t.Parallel()
	d := interruptRecovery(t, "founding.json")
	operate(t, d, "recover --abandon", "lax/gateway is back with the old voters")
	faultEach(d, "kill", "nyc/gateway")
	faultEach(d, "start", "nyc/gateway")
	d.AwaitStatus("every gateway to take writes", func(s admin.Status) bool {
		return s.Entries["nyc"].Writable && s.Entries["den"].Writable && s.Entries["lax"].Writable
	})
	expect(t, d.Client("nyc"), "SET k after GET", "before")
}
