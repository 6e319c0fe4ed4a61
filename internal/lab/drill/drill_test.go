package drill

import (
	"errors"
	"fmt"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/semaphore"

	"holdout/internal/lab/demo"
	"holdout/internal/lab/demotest"
	"holdout/internal/lab/disks"
	"holdout/internal/lab/oracle"
	"holdout/internal/lab/ports"
	"holdout/internal/operator/admin"
)

func TestMain(m *testing.M) { demotest.Main(m) }

// A share is eight cores or more, or all of a smaller machine. It decides the load of a drill.
var (
	shares        = max(runtime.NumCPU()/8, 1)
	coresOfAShare = runtime.NumCPU() / shares
	freeCores     = semaphore.NewWeighted(int64(shares * coresOfAShare))
)

// takeTurn waits for half a share, but at least four cores. A cluster of 21 processes under a short drill's load uses about two.
func takeTurn(t *testing.T) { takeCores(t, min(max(coresOfAShare/2, 4), coresOfAShare)) }

func takeCores(t *testing.T, n int) {
	t.Parallel()
	if err := freeCores.Acquire(t.Context(), int64(n)); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { freeCores.Release(int64(n)) })
}

// needsAShare is true of the drills that use every core that they can get, or that any stall of a server would fail.
func needsAShare(v Variant) bool {
	drill, _, _ := strings.Cut(v.Name, "/")
	return slices.Contains([]string{"storm", "neighbour", "laggard", "machine", "maintenance"}, drill)
}

// runShort scales the load to the cores that one cluster gets.
func runShort(t *testing.T, v Variant) *Result {
	return runShortOn(t, demotest.Binary, chosenSeed(t), v)
}

func runShortOn(t *testing.T, binary func(testing.TB) string, seed uint64, v Variant) *Result {
	if needsAShare(v) {
		takeCores(t, coresOfAShare)
	} else {
		takeTurn(t)
	}
	t.Logf("-seed %d repeats these choices. If they fail, add that seed to failedSeeds.", seed)
	o := Options{
		Demo: demo.Options{Dir: filepath.Join(t.TempDir(), "demo"), BasePort: ports.Reserve(t), Binary: binary(t)},
		Lab:  demotest.LabBinary(t), Load: DefaultLoad(), Short: true, Seed: seed, Log: t.Output(),
	}
	cores := float64(coresOfAShare)
	o.Load.WriteRate, o.Load.ReadRate, o.Load.Accounts = 50*cores, 200*cores, 1000
	demotest.KeepLogsOfFailure(t, o.Demo.Dir)
	result, err := Run(t.Context(), v, o)
	if errors.Is(err, disks.ErrUnsupported) {
		t.Skip(err)
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if t.Failed() {
			for _, e := range result.Events {
				t.Logf("%6.1f s  %s", e.At.Seconds(), e.Text)
			}
		}
	})
	return result
}

func limitsWaits(v Variant) bool { return strings.HasPrefix(v.Name, "machine/") }

// These drills hold each request to a second, so they do not run beside the storm, which takes every core.
func TestNoClientWaitsLongForADeadStore(t *testing.T) { runShortForms(t, limitsWaits) }

func TestShortFormsKeepThePromises(t *testing.T) {
	runShortForms(t, func(v Variant) bool { return !limitsWaits(v) })
}

func runShortForms(t *testing.T, wanted func(Variant) bool) {
	variants, err := Select("all")
	if err != nil {
		t.Fatal(err)
	}
	variants = slices.DeleteFunc(variants, func(v Variant) bool { return !v.Tested })
	if testing.Short() {
		variants = variants[:1]
	}
	for _, v := range variants {
		if !wanted(v) {
			continue
		}
		t.Run(v.Name, func(t *testing.T) {
			if result := runShort(t, v); !result.Passed {
				t.Error(result)
			}
		})
		for _, seed := range failedSeeds[v.Name] {
			t.Run(fmt.Sprint(v.Name, "-seed-", seed), func(t *testing.T) {
				if result := runShortOn(t, demotest.Binary, seed, v); !result.Passed {
					t.Error(result)
				}
			})
		}
	}
}

// trustingLeases builds servers that take every round for confirmed.
func trustingLeases(t testing.TB) string {
	return demotest.Mutant(t, "internal/readquorum/rounds.go", "	return r.confirmed\n", "	return r.next\n")
}

// A leader whose clock is stopped never sees its lease end. Among servers that
// trust the lease, that plants two real leaders.
func TestTwoLeadersAreCaught(t *testing.T) {
	result := runShortOn(t, trustingLeases, chosenSeed(t), Variant{Name: "stopped-clock", Schedule: func(s *Stage) {
		leader, _ := s.Roles()
		s.Do("clock %s --rate=0", leader)
		s.Divide(leader, "lax")
		s.Await("a second leader", func(status admin.Status) bool { return status.Leader != leader && status.Writable })
		s.AwaitService("nyc", "den")
		s.Wait(3 * time.Second)
		s.Do("clock %s --rate=1", leader)
	}})
	t.Log(result)
	for _, p := range []oracle.Promise{oracle.Linearizable, oracle.OneLeader} {
		if v := result.Verdicts[p-1]; v.Ruling != oracle.Broken {
			t.Errorf("promise %d is %s", p, v.Ruling)
		}
	}
	if v := result.Verdicts[oracle.Durable-1]; v.Ruling != oracle.Kept {
		t.Errorf("a bad clock must not lose or double a write: %+v", v)
	}
	if result.Passed {
		t.Error("the drill passed")
	}
}

func TestACrashOrAFailedStepFailsADrill(t *testing.T) {
	result := runShort(t, Variant{Name: "crash", Schedule: func(s *Stage) {
		manifest, err := demo.ReadManifest(s.options.Demo.Dir)
		s.must(err)
		n := slices.IndexFunc(manifest.Processes, func(p demo.ProcessInfo) bool { return p.Name == "lax/witness" })
		s.must(syscall.Kill(manifest.Processes[n].PID, syscall.SIGKILL))
		s.Await("the crash", func(admin.Status) bool { return s.Demo.Crashes() != nil })
		s.Do("start lax")
		s.Do("kill atlantis")
	}})
	troubles := strings.Join(result.Troubles, "\n")
	if result.Passed || !strings.Contains(troubles, "lax/witness ended") || !strings.Contains(troubles, "atlantis") {
		t.Error(result)
	}
}

func TestSelect(t *testing.T) {
	all, _ := Select("all")
	for _, v := range all {
		if one, err := Select(v.Name); len(one) != 1 {
			t.Errorf("%s names %d variants: %v", v.Name, len(one), err)
		}
	}
	if _, err := Select("picnic"); err == nil {
		t.Error("found a drill that does not exist")
	}
}

func TestChangesLeaveOutReelectionsAndGaps(t *testing.T) {
	r := Result{States: []State{
		{}, {At: 1, Leader: "ash"}, {At: 2, Leader: "chi", Changes: 1},
		{At: 11, Changes: 1}, {At: 12, Leader: "chi", Term: 5, Changes: 1}, {At: 13, Leader: "dal", Changes: 3},
		{At: 21, Leader: "sea", Changes: 4},
	}}
	if voters, leader := r.changes(oracle.Span{From: 10, To: 20}); voters != 2 || leader != 1 {
		t.Errorf("counted %d changes of voting set and %d of leader, want 2 and 1", voters, leader)
	}
}
