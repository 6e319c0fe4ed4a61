package clustersim

import (
	"flag"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
)

var (
	first   = flag.Uint64("seed", 1, "the first seed")
	count   = flag.Int("schedules", 0, "how many each sweep runs, whatever the scale")
	scale   = flag.Int("scale", 2, "multiplies each sweep's number of schedules; .ci/run gives 32")
	workers = flag.Int("workers", runtime.GOMAXPROCS(0), "how many to run at once")
	traces  = flag.String("traces", filepath.Join(os.TempDir(), "holdout-traces"), "the folder for the traces of schedules that fail")
	keep    = flag.Bool("keep", false, "keep the traces of those that pass too")
)

// mixedSchedules is the size of the largest sweep, at a scale of one.
const mixedSchedules = 8

// mustHappen keeps the schedules from passing because they do nothing. It gives the least
// share of them that must have each thing, which is well below what they have.
var mustHappen = map[string]int{
	"trims of a log": 2, "flushes of a store": 2, "holds that expired": 2, "keys seen to have expired": 2, "orders paid by script": 2,
	"memories loaded in full": 4, "records compared with a store's": 4, "elections of a cold log": 4, "memories that were too small": 10,
	"ids seen to be forgotten": 3, "changes of membership": 3, "checks that writes resume": 3,
	"fetches hedged": 5, "rebuilds of a store": 5, "partitions moved": 5, "writes that had to be refused": 5, "runs that came down to one voter": 5,
	"payments sent again, safe only since outages do not count": 10, "sites destroyed": 25, "stores given up for a hot spare": 50,
}

func TestSchedules(t *testing.T) { sweep(t, Mixed, mixedSchedules, mustHappen) }

func TestLastingFaults(t *testing.T) {
	sweep(t, Lasting, 3, map[string]int{"losses on the word of can_lose": 2, "changes of membership": 2})
}

// Ids are remembered for less than the racing clock gains, so this also shows that no retry pays twice.
func TestWrongClocks(t *testing.T) {
	sweep(t, Clocks, 1, map[string]int{"holds that expired": 1, "ids seen to be forgotten": 2})
}

func TestFloods(t *testing.T) {
	sweep(t, Flooded, 1, map[string]int{"writes of a flood that were served": 2})
}

func TestStalls(t *testing.T) {
	sweep(t, Stalls, 0, map[string]int{"batches parked": 2, "pipelines with an unknown outcome": 8})
}

func TestFeed(t *testing.T) {
	sweep(t, Feed, 0, map[string]int{"pages compared with the feed": 2, "past balances compared with the feed": 2, "lists of a reference compared with the feed": 2, "postings seen to have lapsed": 4})
}

func TestHugeWrites(t *testing.T) { sweep(t, HugeWrite, 1, nil) }

// In the first two, one write would need 16 s and 8 s to cross. In the last, a new leader sent one twice.
func TestWhatALinkCannotCarryInTimeIsRefused(t *testing.T) { replay(t, HugeWrite, 18, 21, 38) }

func TestOldDisksAtEveryLog(t *testing.T) { sweep(t, OldDisks, 3, nil) }

// One seed for each kind of process that alone knows, and then the same with that kind away at first.
func TestOldDisksAtEveryLogBeforeAnUpgradeIsFinished(t *testing.T) {
	const s = OldestFormatSeeds
	replay(t, OldDisks, s, s+1, s+2, s+3, s+4, s+5)
}

// These seeds gave wrong answers that no smaller test shows. A seed does not decide the
// scheduler, and the second failed in only two runs of five.
func TestSeedsThatOnceFailed(t *testing.T) {
	ServeSweep(t, Mixed)
	t.Parallel()
	const idsForgottenEarly, expiredKeyRead = 1062462, 8008071
	seeds := []uint64{idsForgottenEarly}
	if !testing.Short() {
		seeds = append(seeds, slices.Repeat([]uint64{expiredKeyRead}, 8)...)
	}
	sweep := Sweep{Binary: os.Args[0], Test: t.Name(), Workers: *workers, Traces: *traces}
	for o := range sweep.Run(t.Context(), slices.Values(seeds)) {
		if o.Check != "" {
			t.Error(o)
		}
	}
}

func TestWiderShapes(t *testing.T) { sweepFrom(t, WideSeeds+*first, Mixed, 1, nil) }

func TestWiderShapesWithLastingFaults(t *testing.T) { sweepFrom(t, WideSeeds+*first, Lasting, 1, nil) }

func TestReshaping(t *testing.T) { sweepFrom(t, OldestFormatSeeds+*first, Reshaping, 0, nil) }

func TestReshapingLosses(t *testing.T) { sweepFrom(t, WideSeeds+*first, ReshapingLosses, 0, nil) }

// In these a burst passed log_limit before the stores had been asked to flush.
func TestABurstFillsNoLog(t *testing.T) { replay(t, Flooded, 13, 19) }

// In these only the leader's links were thin, and a flood that they just carried moved the lead.
func TestAFloodMovesNoLead(t *testing.T) { replay(t, Flooded, 5025, 6053) }

// In each of these, status counted on a thin link.
func TestSeedsThatOncePromisedTooMuch(t *testing.T) {
	replay(t, Lasting, 820194, 2590133, 2595078, 505, 949, 1168, 3873)
}

func TestCanLoseIsNotTooLow(t *testing.T) { replay(t, Margin, 3, 8) }

func TestAScanOverEmptyPagesIsAnswered(t *testing.T) { replay(t, Mixed, 2595287) }

func TestAnIdleLinkThatCannotCarryHeartbeatsIsFoundOut(t *testing.T) {
	replay(t, Lasting, 831441, 2600067)
}

func replay(t *testing.T, plot Plot, seeds ...uint64) {
	ServeSweep(t, plot)
	t.Parallel()
	if testing.Short() {
		t.Skip("the race detector makes each schedule ten times dearer")
	}
	sweep := Sweep{Binary: os.Args[0], Test: t.Name(), Workers: *workers, Traces: *traces}
	for o := range sweep.Run(t.Context(), slices.Values(seeds)) {
		if o.Check != "" {
			t.Error(o)
		}
	}
}

func sweep(t *testing.T, plot Plot, size int, mustHappen map[string]int) {
	sweepFrom(t, *first, plot, size, mustHappen)
}

func sweepFrom(t *testing.T, first uint64, plot Plot, size int, mustHappen map[string]int) {
	ServeSweep(t, plot)
	t.Parallel() // or the cores would idle during each sweep's last schedules
	schedules := *count
	if schedules == 0 && testing.Short() {
		schedules = max(1, *scale/4) // the race detector makes each ten times dearer
	} else if schedules == 0 {
		schedules = max(2, size**scale)
	}
	sweep := Sweep{Binary: os.Args[0], Test: t.Name(), Workers: *workers, Traces: filepath.Join(*traces, t.Name()), KeepAll: *keep}
	var tally Tally
	for o := range sweep.Run(t.Context(), Seeds(first, schedules)) {
		if tally.Add(o); o.Check != "" {
			t.Error(o)
		}
	}
	t.Log(&tally)
	for what, oneIn := range mustHappen {
		if got, want := tally.RunsWith[what], int64(schedules/oneIn); got < want && schedules >= 2*mixedSchedules {
			t.Errorf("only %d schedules have %s, and not %d or more", got, what, want)
		}
	}
}
