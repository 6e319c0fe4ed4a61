// Beyond grows one store far past its memory, and shows what that does to the waits.
//
//	sudo go run ./bench/beyond
//
// It runs one site with one store, and an entry point, on this machine. Beside the
// benchmark's load it writes receipts as plain keys, leaves holds open, and goes
// back to old records of all kinds, evenly, so that no cache helps. Every answer is
// checked. The store is confined to a cgroup, or the kernel's cache would hold its
// files; that is what needs root.
//
// With -ids the store is first given that many settled ids directly, and starts with
// nothing in the kernel's cache. This is one of 16 stores under twice the peak, with two fifths of its ids:
//
//	sudo go run ./bench/beyond -ids 340000000 -memory 10240 -cache 2560 -writes 18750 -reads 75000 \
//	    -receipts 0 -holds 0 -retention 24h -duration 200s -every 10s -lapse-at 90s -crash-at 160s
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"sync"
	"syscall"
	"time"

	"holdout/internal/clock"
	"holdout/internal/lab/load"
)

type options struct {
	binary, dir         string
	port                int
	memoryMiB, cacheMiB int64
	logMemoryMiB        int64
	retention, every    time.Duration
	ids                 int64 // built before the start
	lapseAt, crashAt    time.Duration
	receipts, holds     float64 // made a second
	revisits            float64 // a second, of each kind
	load                load.Options
}

func main() {
	o := options{load: load.DefaultOptions()}
	flag.StringVar(&o.binary, "holdout", "", "the binary (default: build it)")
	flag.StringVar(&o.dir, "dir", "", "where to make the cluster's folder (default: the temporary folder)")
	flag.IntVar(&o.port, "port", 7000, "the first of 11 ports")
	flag.Int64Var(&o.memoryMiB, "memory", 512, "the store's budget, in MiB")
	flag.Int64Var(&o.cacheMiB, "cache", 256, "how many MiB more the store's cgroup has, for the kernel's cache; -1 makes no cgroup")
	flag.Int64Var(&o.logMemoryMiB, "log-memory", 4096, "the log's budget, in MiB; with 0 it stays cold, and asks the store about every id and account")
	flag.DurationVar(&o.load.Duration, "duration", 20*time.Minute, "how long to run")
	flag.DurationVar(&o.retention, "retention", 15*time.Minute, "how long ids are remembered")
	flag.DurationVar(&o.every, "every", time.Minute, "how often to print a row")
	flag.IntVar(&o.load.Accounts, "accounts", 2_500_000, "number of accounts")
	flag.Float64Var(&o.load.WriteRate, "writes", 50_000, "transfers and steps of holds a second")
	flag.Float64Var(&o.load.ReadRate, "reads", 40_000, "reads of balances a second")
	flag.Float64Var(&o.receipts, "receipts", 10_000, "new plain keys a second")
	flag.Float64Var(&o.holds, "holds", 2000, "holds a second that stay open")
	flag.Float64Var(&o.revisits, "revisits", 500, "old ids, expired ids, old keys and old holds a second, each")
	flag.Int64Var(&o.ids, "ids", 0, "settled ids to build the store with")
	flag.DurationVar(&o.lapseAt, "lapse-at", 2*time.Minute, "when the oldest fifth of those lapse")
	flag.DurationVar(&o.crashAt, "crash-at", 0, "when to kill the store, and start it again cold (default: never)")
	flag.Parse()

	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	defer stop()
	if err := run(ctx, o); err != nil {
		fmt.Fprintln(os.Stderr, "beyond:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context, o options) error {
	s, err := startSite(ctx, o)
	if err != nil {
		return err
	}
	defer s.close()
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	waits := newWaits()
	past := newPast(o, s.gateway(), waits, fail)
	var beside sync.WaitGroup
	o.load.Gateways, o.load.Warmup = []load.Gateway{{Entry: "door", Address: s.gateway()}}, 0
	o.load.Pipeline, o.load.Keys, o.load.Repeats = true, 0, 0 // it measures the stores, and asks about the past by itself
	o.load.Hooks.Attempt = func(r *load.Request) { waits.recordAttempt(r); past.remember(r) }
	o.load.Hooks.Began = func(began time.Time) {
		past.began = began
		beside.Go(func() { past.run(ctx) })
		beside.Go(func() {
			if o.crashAt > 0 && clock.Sleep(ctx, o.crashAt) {
				if err := s.crashStore(ctx); err != nil {
					fail(err)
				}
			}
		})
		beside.Go(func() { printRows(ctx, o, s, waits, began) })
	}
	report, err := load.Run(ctx, o.load)
	wrong := context.Cause(ctx)
	fail(nil)
	beside.Wait()
	if report != nil {
		fmt.Printf("\n%s%s", report, waits.summary())
	}
	return errors.Join(err, wrong)
}
