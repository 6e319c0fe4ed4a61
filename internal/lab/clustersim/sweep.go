package clustersim

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"iter"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"holdout/internal/lab/spawn"
)

// Each schedule has a process of its own. A panic or a hang then costs one schedule and
// leaves its stacks in the trace, and on one thread a schedule takes far less CPU.

const (
	seedVariable = "HOLDOUT_SCHEDULE"
	resultPrefix = "RESULT "
	// A schedule hangs if it writes no line while so many pauses of real time go by. They are
	// counted and not timed, so that a machine that is short of CPU does not pass for a hang.
	quietPauses, pause = 200, 100 * time.Millisecond
	// While the only gateway is dead there is nothing to write. So each step in the first seconds of virtual time after a line counts as one.
	// The steps are short, since the second in which all processes start and dial each other takes seconds of CPU.
	silence, step = 30 * time.Second, 10 * time.Millisecond
)

// awaitHang returns once quiet, which progress resets, has counted quietPauses in which the process was idle, or
// has spun for most of that time. One that works, but is short of CPU, gets the CPU that it would have had.
// wait lets one pause go by, and gives the CPU time used so far.
func awaitHang(quiet *atomic.Int64, wait func() time.Duration) {
	const idle, spun = quietPauses * pause / 200, quietPauses * pause * 3 / 4
	var began, checked time.Duration
	for {
		switch used, n := wait(), quiet.Add(1); {
		case n == 1:
			began, checked = used, used
		case n%quietPauses != 0:
		case used-checked < idle || used-began >= spun:
			return
		default:
			checked = used
		}
	}
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // without it, every silence is a hang
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// ServeSweep begins the test that a Sweep names. If a Sweep has started this process, it runs
// one schedule and exits. Otherwise it does nothing.
func ServeSweep(t *testing.T, plot Plot) {
	seed, err := strconv.ParseUint(os.Getenv(seedVariable), 10, 64)
	if err != nil {
		return
	}
	var quiet, silent atomic.Int64
	go func() {
		awaitHang(&quiet, func() time.Duration { time.Sleep(pause); return cpuTime() })
		debug.SetTraceback("all")
		panic("virtual time stands still: some goroutine below spins, or waits for a sync.Mutex whose holder is asleep")
	}()
	out := writerFunc(func(line []byte) {
		quiet.Store(0)
		silent.Store(0)
		os.Stdout.Write(line)
	})
	synctest.Test(t, func(*testing.T) {
		go func() {
			for range time.Tick(step) {
				if silent.Add(1) <= int64(silence/step) {
					quiet.Store(0)
				}
			}
		}()
		Run(plot, seed, out, func(r Result) {
			text, _ := json.Marshal(r) // plain data
			fmt.Printf("%s%s\n", resultPrefix, text)
			os.Exit(0)
		})
	})
	t.Fatal("the schedule ended without a result")
}

// Sweep runs schedules side by side.
type Sweep struct {
	Binary  string   // a test binary
	Test    string   // its test that calls ServeSweep
	Env     []string // beside this process's own
	Workers int
	// Traces is the folder for the traces of the schedules that fail, or of all.
	Traces  string
	KeepAll bool
}

// Outcome is a Result, with what only the process around it can know.
type Outcome struct {
	Result
	CPU   time.Duration
	Trace string // the file, if it was kept
	// Ending is the part of a failed schedule's trace that says most. CI's log outlasts the file.
	Ending string
}

func (o Outcome) String() string {
	return fmt.Sprintf("seed %d breaks %q %s\ntrace: %s\n%s", o.Seed, o.Check, o.Why, o.Trace, o.Ending)
}

// Run yields outcomes as they come. Schedules that are under way when the loop ends are given up.
func (s Sweep) Run(ctx context.Context, seeds iter.Seq[uint64]) iter.Seq[Outcome] {
	return func(yield func(Outcome) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		todo, done := make(chan uint64), make(chan Outcome)
		var workers sync.WaitGroup
		for range s.Workers {
			workers.Go(func() {
				for seed := range todo {
					done <- s.runOne(ctx, seed)
				}
			})
		}
		go func() {
			for seed := range seeds {
				if todo <- seed; ctx.Err() != nil {
					break
				}
			}
			close(todo)
			workers.Wait()
			close(done)
		}()
		for o := range done {
			if ctx.Err() == nil && !yield(o) {
				cancel()
			}
		}
	}
}

var firstComplaint = regexp.MustCompile(`(?m)^(panic:|fatal error:|WARNING: DATA RACE).*`)

// ending is the last lines of a trace. After a crash, it is those before the complaint, and the stacks that follow.
func ending(trace []byte) string {
	const traceLines, stackLines, width = 60, 400, 400
	crash := len(trace)
	complaint := firstComplaint.FindIndex(trace)
	if complaint != nil {
		crash = complaint[0]
	}
	before, after := slices.Collect(bytes.Lines(trace[:crash])), slices.Collect(bytes.Lines(trace[crash:]))
	var b strings.Builder
	for _, line := range slices.Concat(before[max(0, len(before)-traceLines):], after[:min(len(after), stackLines)]) {
		fmt.Fprintf(&b, "%.*s\n", width, bytes.TrimSuffix(line, []byte("\n")))
	}
	return b.String()
}

// turns limits how many schedules run at once. Those of wide shapes take several times as long
// as the others, so they go first. Otherwise the last of them would keep one core busy, and the rest idle.
type turns struct {
	taken  chan struct{}
	toWide chan struct{} // hands a turn on without freeing it
}

func newTurns(n int) turns { return turns{make(chan struct{}, n), make(chan struct{})} }

func (t turns) take(seed uint64) {
	if seed < WideSeeds {
		t.taken <- struct{}{}
		return
	}
	select {
	case t.taken <- struct{}{}:
	case <-t.toWide:
	}
}

func (t turns) give() {
	select {
	case t.toWide <- struct{}{}:
	default:
		<-t.taken
	}
}

// cores is shared by all sweeps of a process. A schedule takes about 0.7 GB, and 2.5 GB under the race detector.
var cores = newTurns(runtime.GOMAXPROCS(0))

func (s Sweep) runOne(ctx context.Context, seed uint64) (o Outcome) {
	cores.take(seed)
	defer cores.give()
	var trace bytes.Buffer
	child := exec.CommandContext(ctx, s.Binary, "-test.run=^"+s.Test+"$")
	child.Env = slices.Concat([]string{"GOGC=400"}, os.Environ(), s.Env, []string{fmt.Sprint(seedVariable, "=", seed), "GOMAXPROCS=1", "GORACE=halt_on_error=1"})
	child.Stdout, child.Stderr = &trace, &trace
	err := spawn.Run(child)
	if child.ProcessState != nil {
		o.CPU = child.ProcessState.UserTime() + child.ProcessState.SystemTime()
	}
	_, last, _ := bytes.Cut(trace.Bytes(), []byte("\n"+resultPrefix))
	if err != nil || json.Unmarshal(last, &o.Result) != nil {
		o.Result = Result{Seed: seed, Check: Crashed, Why: fmt.Sprintf("%v: %s", err, firstComplaint.Find(trace.Bytes()))}
	}
	if o.Check != "" {
		o.Ending = ending(trace.Bytes())
	}
	if ctx.Err() == nil && (o.Check != "" || s.KeepAll) {
		if o.Trace, err = s.keep(seed, trace.Bytes()); err != nil {
			o.Trace = "not kept: " + err.Error()
		}
	}
	return o
}

func (s Sweep) keep(seed uint64, trace []byte) (path string, err error) {
	if err := os.MkdirAll(s.Traces, 0o755); err != nil {
		return "", err
	}
	path = filepath.Join(s.Traces, fmt.Sprint("seed-", seed, ".txt"))
	return path, os.WriteFile(path, trace, 0o644)
}

// Seeds counts up from the first.
func Seeds(first uint64, count int) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for n := range uint64(count) {
			if !yield(first + n) {
				return
			}
		}
	}
}

// Tally sums up outcomes.
type Tally struct {
	Schedules, Failed int
	CPU               time.Duration
	LongestPause      time.Duration
	PausedSeed        uint64
	Counts, RunsWith  map[string]int64
}

// Add takes in one more.
func (t *Tally) Add(o Outcome) {
	if t.Counts == nil {
		t.Counts, t.RunsWith = map[string]int64{}, map[string]int64{}
	}
	t.Schedules, t.CPU = t.Schedules+1, t.CPU+o.CPU
	if o.LongestPause > t.LongestPause {
		t.LongestPause, t.PausedSeed = o.LongestPause, o.Seed
	}
	if o.Check != "" {
		t.Failed++
	}
	for what, n := range o.Counts {
		t.Counts[what] += n
		t.RunsWith[what] += min(n, 1)
	}
}

func (t *Tally) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "%d schedules, %d failed, %.0f s of CPU; the longest pause where service was owed, in seed %d: %.2f s\n%10s %9s\n",
		t.Schedules, t.Failed, t.CPU.Seconds(), t.PausedSeed, t.LongestPause.Seconds(), "in all", "schedules")
	for _, what := range slices.Sorted(maps.Keys(t.Counts)) {
		fmt.Fprintf(&b, "%10d %9d  %s\n", t.Counts[what], t.RunsWith[what], what)
	}
	return b.String()
}
