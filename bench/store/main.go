//go:build linux

// Store compares what a store costs in two builds, with real processes at one store's share of the peak.
//
//	go run ./bench/store -phases peak              # or return, keys, accounts; all four by default
//	go run ./bench/store -scale 0.02 -duration 20s # a quick look
//
// It prints one table, last. It fails if an answer or a balance is wrong, a rate is not carried, a vote is lost
// or a figure is missing. At full size it needs about 32 cores and 64 GiB. journal/store-benchmark.md has the method.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"holdout/internal/lab/load"
	"holdout/internal/lab/release"
)

// build is one of the two that are compared, and a column of the table.
type build int

const (
	oldBuild build = iota
	newBuild
	builds
)

func (b build) String() string { return [builds]string{"old", "new"}[b] }

// The full size.
const (
	fullAccounts     = 20_000_000
	fullWriteRate    = 75_000
	fullReadRate     = 300_000
	fullMissedWrites = 4_000_000
)

// bench is what the phases share.
type bench struct {
	binaries [builds]string
	scale    float64
	duration time.Duration
	port     int
	profiles string // a folder, or empty
	dir      string
	progress io.Writer
	began    time.Time
	table    table
}

var phases = map[string]func(*bench, context.Context) error{
	"peak": (*bench).peak, "return": (*bench).restartAndReturn, "keys": (*bench).keysBeyondMemory, "accounts": (*bench).accountsBeyondMemory,
}

func main() {
	b := &bench{progress: os.Stdout}
	flag.StringVar(&b.binaries[oldBuild], "old", "1.3.0", "the old build: a binary, or a release or commit to build from git")
	flag.StringVar(&b.binaries[newBuild], "new", "", "the new build, likewise (default: build this checkout)")
	chosen := flag.String("phases", "peak,return,keys,accounts", "which phases to run")
	flag.Float64Var(&b.scale, "scale", 1, "multiplies the accounts, keys, rates and missed writes, but not the memory")
	flag.DurationVar(&b.duration, "duration", 6*time.Minute, "how long the peak lasts; the other phases' loads follow from it")
	flag.IntVar(&b.port, "port", 7000, "the first of 60 ports")
	flag.StringVar(&b.profiles, "profiles", "", "a folder in which to keep CPU profiles of the stores, and at the peak of the logs")
	flag.Parse()

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := b.run(ctx, strings.Split(*chosen, ","))
	stop()
	fmt.Printf("\nAt scale %g, for %v:\n%s", b.scale, b.duration, &b.table)
	if err != nil {
		fmt.Printf("FAILED: %.400s\n", err)
		os.Exit(1)
	}
	fmt.Println("Passed: every answer and balance was right.")
}

// run goes on after a phase has failed, since the others have clusters of their own.
func (b *bench) run(ctx context.Context, chosen []string) (err error) {
	for _, name := range chosen {
		if phases[name] == nil {
			return fmt.Errorf("there is no phase %q; choose from peak, return, keys and accounts", name)
		}
	}
	if !(b.scale >= 0.001 && b.scale <= 10) || b.duration < 2*time.Second {
		return errors.New("the scale must be from 0.001 to 10, and the duration at least 2 s")
	}
	b.began = time.Now()
	if b.dir, err = os.MkdirTemp("", "holdout-store."); err != nil {
		return err
	}
	defer os.RemoveAll(b.dir)
	if err := b.findBinaries(ctx); err != nil {
		return err
	}
	if b.profiles != "" {
		if err := os.MkdirAll(b.profiles, 0o755); err != nil {
			return err
		}
	}
	for _, name := range chosen {
		b.say("The phase %s begins.", name)
		if failure := phases[name](b, ctx); failure != nil {
			b.say("It has failed: %v", failure)
			err = errors.Join(err, fmt.Errorf("%s: %w", name, failure))
		}
	}
	b.say("Done.")
	return errors.Join(err, b.table.missing())
}

func (b *bench) findBinaries(ctx context.Context) error {
	for which, name := range b.binaries {
		scratch, err := os.MkdirTemp(b.dir, "build.")
		if err != nil {
			return err
		}
		if name == "" { // with the flags of a release
			name = filepath.Join(scratch, "holdout")
			compile := exec.CommandContext(ctx, "env", "CGO_ENABLED=0", "go", "build", "-trimpath", "-o", name, "holdout/cmd/holdout")
			if output, err := compile.CombinedOutput(); err != nil {
				return fmt.Errorf("building this checkout: %w: %s", err, output)
			}
		}
		if b.binaries[which], err = release.Find(ctx, name, scratch); err != nil {
			return err
		}
	}
	return nil
}

func (b *bench) say(format string, values ...any) {
	fmt.Fprintf(b.progress, "%4.0f s  %s\n", time.Since(b.began).Seconds(), fmt.Sprintf(format, values...))
}

// peakLoad is the usual mix, but a quarter of the holds that get settled stay open, and one transfer in 50 is refunded.
func (b *bench) peakLoad(c *testbed) load.Options {
	o := load.DefaultOptions()
	o.Gateways, o.Pipeline, o.Day, o.Patience = load.GatewaysOf(c.layout), true, 0, patience
	o.Accounts, o.WriteRate, o.ReadRate = int(b.scale*fullAccounts), b.scale*fullWriteRate, b.scale*fullReadRate
	o.LongHolds, o.Refunds, o.LongestWait = 0.25, 0.02, b.duration/2
	o.Warmup, o.Duration = b.duration/36, b.duration
	return o
}

var errNotCarried = errors.New("the load was not carried")

// leastShare is how much of a load must be answered before its end. A short one is excused its last half second.
func leastShare(length time.Duration) float64 { return min(0.99, 1-0.5/length.Seconds()) }

// carried fails unless the cluster kept up.
func carried(r *load.Report) error {
	least := leastShare(r.Options.Duration)
	if r.Unsent > 0 || r.Writes.Rate < least*r.Options.WriteRate || r.Reads.Rate < least*r.Options.ReadRate {
		return fmt.Errorf("%w: %.0f of %.0f writes and %.0f of %.0f reads a second, and %d requests were never sent",
			errNotCarried, r.Writes.Rate, r.Options.WriteRate, r.Reads.Rate, r.Options.ReadRate, r.Unsent)
	}
	return nil
}
