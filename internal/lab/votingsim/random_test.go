package votingsim

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

const (
	usualSeeds     = 2000
	operatorSeeds  = 500
	oldDiskSeeds   = 300
	hugeWriteSeeds = 100
	backlogSeeds   = 150
	twinSeeds      = 400
	clockSeeds     = 1000
	lastingSeeds   = 500
	badPolicySeeds = 300
	shortSeeds     = 100
	// porcupineEvery is how many seeds share one check by Porcupine.
	porcupineEvery = 10
	// maxReports is how many failures of one kind are spelled out.
	maxReports = 3
)

func TestRandomSeeds(t *testing.T) { runSeeds(t, RunSeed, usualSeeds) }

func TestRandomSeedsWithOperators(t *testing.T) { runSeeds(t, RunOperatorSeed, operatorSeeds) }

func TestRandomSeedsWithOldDisks(t *testing.T) { runSeeds(t, RunOldDiskSeed, oldDiskSeeds) }

func TestRandomSeedsWithHugeWrites(t *testing.T) { runSeeds(t, RunHugeWriteSeed, hugeWriteSeeds) }

func TestRandomSeedsWithABacklog(t *testing.T) {
	var skipped atomic.Int64
	runSeeds(t, func(seed uint64, options Options) (Outcome, error) {
		outcome, err := RunBacklogSeed(seed, options)
		skipped.Add(int64(min(outcome.Skips, 1)))
		return outcome, err
	}, backlogSeeds)
	if t.Logf("a site skipped its backlog in %d runs", skipped.Load()); skipped.Load() == 0 && *oneSeed < 0 {
		t.Error("the seeds no longer reach their case")
	}
}

func TestRandomSeedsWithTwins(t *testing.T) { runSeeds(t, RunTwinsSeed, twinSeeds) }

func TestRandomSeedsWithWildClocks(t *testing.T) { runSeeds(t, RunClockSeed, clockSeeds) }

// These seeds once ended with no leader. A change to the core may take them elsewhere.
func TestSeedsThatFoundALivelock(t *testing.T) {
	if _, err := RunClockSeed(10345, Options{}); err != nil {
		t.Error(err)
	}
	if _, err := RunOperatorSeed(20582, Options{}); err != nil {
		t.Error(err)
	}
}

// A change to the core may take this seed elsewhere. The story absent_successor_gives_a_laggard_no_fresh_start does not depend on chance.
func TestALeaderBackFromAnOldDiskKeepsTheLagBound(t *testing.T) {
	if _, err := RunHugeWriteSeed(700189, Options{}); err != nil {
		t.Error(err)
	}
}

// In this seed, sjc is elected over a thin link, and drops two sites that any other leader would have kept.
func TestCanLoseAllowsForALeaderThatAThinLinkElects(t *testing.T) {
	if _, err := RunLastingSeed(820161, Options{}); err != nil {
		t.Error(err)
	}
}

func TestRandomSeedsWithLastingFaults(t *testing.T) { runSeeds(t, RunLastingSeed, lastingSeeds) }

func TestRandomSeedsWithABadPolicy(t *testing.T) { runSeeds(t, RunBadPolicySeed, badPolicySeeds) }

func runSeeds(t *testing.T, run func(uint64, Options) (Outcome, error), count int) {
	if *oneSeed >= 0 {
		if _, err := run(uint64(*oneSeed), replaying()); err != nil {
			t.Fatal(err)
		}
		return
	}
	if testing.Short() {
		count = shortSeeds
	}
	count = cmp.Or(*seedCount, count)

	sum := summary{gaps: map[string][]seededGap{}, failures: map[string]int{}}
	var taken atomic.Uint64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for n := taken.Add(1); n <= uint64(count); n = taken.Add(1) {
				seed := *firstSeed + n - 1
				outcome, err := run(seed, Options{Porcupine: seed%porcupineEvery == 0})
				if sum.add(seed, outcome, err) {
					t.Errorf("%v\nreplay: %s '%s$' -seed %d", err, replayCommand, t.Name(), seed)
				}
			}
		})
	}
	workers.Wait()
	t.Logf("%d seeds from %d: %v", count, *firstSeed, &sum)
}

type summary struct {
	sync.Mutex
	total    Outcome
	stranded int
	gaps     map[string][]seededGap // by what happened
	failures map[string]int
}

type seededGap struct {
	length time.Duration
	seed   uint64
}

// add reports whether the run failed in a way that is worth spelling out.
func (s *summary) add(seed uint64, o Outcome, err error) bool {
	s.Lock()
	defer s.Unlock()
	s.total.Simulated += o.Simulated
	s.total.Changes += o.Changes
	s.total.Elections += o.Elections
	s.total.LostDisks += o.LostDisks
	if o.Stranded {
		s.stranded++
	}
	for _, gap := range o.Gaps {
		whose := "a follower"
		if gap.Leader {
			whose = "the leader"
		}
		kind := fmt.Sprintf("%s of %s, of %d", gap.Failure, whose, gap.Voters)
		s.gaps[kind] = append(s.gaps[kind], seededGap{gap.Length, seed})
	}
	if err == nil {
		return false
	}
	check := err.(*Violation).Check
	s.failures[check]++
	return s.failures[check] <= maxReports
}

func (s *summary) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "%.1f simulated hours, %d elections, %d changes of the voting set, %d old or empty disks; %d runs rightly ended refusing; failures: %v\n",
		s.total.Simulated.Hours(), s.total.Elections, s.total.Changes, s.total.LostDisks, s.stranded, s.failures)
	fmt.Fprintf(&b, "%-36s %6s %8s %8s %8s\n", "pause in writes after", "count", "median", "worst", "in seed")
	for _, kind := range slices.Sorted(maps.Keys(s.gaps)) {
		gaps := s.gaps[kind]
		slices.SortFunc(gaps, func(a, b seededGap) int { return cmp.Compare(a.length, b.length) })
		median, worst := gaps[len(gaps)/2], gaps[len(gaps)-1]
		fmt.Fprintf(&b, "%-36s %6d %6.2f s %6.2f s %8d\n", kind, len(gaps), median.length.Seconds(), worst.length.Seconds(), worst.seed)
	}
	return b.String()
}

func TestSameSeedSameRun(t *testing.T) {
	var previous []byte
	for seed := range uint64(8) {
		var first, second bytes.Buffer
		watched, _ := RunSeed(seed, Options{Trace: &first, Messages: true})
		RunSeed(seed, Options{Trace: &second, Messages: true})
		if !bytes.Equal(first.Bytes(), second.Bytes()) {
			t.Errorf("seed %d ran in two ways", seed)
		}
		if unwatched, _ := RunSeed(seed, Options{}); fmt.Sprint(unwatched) != fmt.Sprint(watched) {
			t.Errorf("watching seed %d changed it from %v to %v", seed, unwatched, watched)
		}
		if bytes.Equal(first.Bytes(), previous) {
			t.Errorf("seed %d ran like the one before", seed)
		}
		previous = first.Bytes()
	}
}
