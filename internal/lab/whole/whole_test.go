package whole

import (
	"flag"
	"os"
	"path/filepath"
	"runtime"
	"testing"
)

var (
	first   = flag.Uint64("seed", 1, "the first seed")
	count   = flag.Int("schedules", 0, "how many to run; by default, some for each core")
	workers = flag.Int("workers", runtime.GOMAXPROCS(0), "how many to run at once")
	traces  = flag.String("traces", filepath.Join(os.TempDir(), "holdout-traces"), "the folder for the traces of schedules that fail")
	keep    = flag.Bool("keep", false, "keep the traces of those that pass too")
)

const schedulesPerCore = 10

func TestOneSchedule(t *testing.T) { ServeSweep(t) }

func TestSchedules(t *testing.T) {
	schedules := *count
	if schedules == 0 && testing.Short() {
		schedules = max(1, *workers/4) // the race detector makes each ten times dearer
	} else if schedules == 0 {
		schedules = schedulesPerCore * *workers
	}
	sweep := Sweep{Binary: os.Args[0], Test: "TestOneSchedule", Workers: *workers, Traces: *traces, KeepAll: *keep}
	var tally Tally
	for o := range sweep.Run(t.Context(), Seeds(*first, schedules)) {
		if tally.Add(o); o.Check != "" {
			t.Error(o)
		}
	}
	t.Log(&tally)
}
