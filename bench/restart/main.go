// Restart kills a store of the only site under the peak load, just before its next flush, and starts it again.
// It prints how long after that start the store had opened, had replayed the log, and clients were on time again.
// It needs Linux, and runs inside bench/onesite. This gives the store four cores of its own:
//
//	STORES=2 SETTING='store_memory = "4GiB"' taskset -c 4-31 bench/onesite go run ./bench/restart -cores 0-3
//
// It fails if an answer or a balance is wrong.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"holdout/internal/lab/load"
)

func main() {
	var t trial
	o := load.DefaultOptions()
	o.Pipeline, o.Day, o.Warmup, o.Duration = true, 0, 0, 5*time.Minute
	o.Gateways = []load.Gateway{{Entry: "entry", Address: os.Getenv("GATEWAY")}}
	flag.IntVar(&o.Accounts, "accounts", 4_000_000, "number of accounts")
	flag.Float64Var(&o.WriteRate, "writes", 150_000, "writes a second")
	flag.Float64Var(&o.ReadRate, "reads", 600_000, "reads a second")
	flag.IntVar(&o.Connections, "connections", 36, "connections in all")
	flag.BoolVar(&o.Multiplex, "multiplex", false, "have clients send again after a second")
	flag.BoolVar(&o.Refs, "refs", true, "give each payment a REF")
	flag.BoolVar(&o.Limits, "limits", true, "open the accounts with limits")
	flag.StringVar(&t.store.cores, "cores", "", "the store's cores, as taskset takes them (default: those of this process)")
	flag.DurationVar(&t.calm, "calm", 10*time.Second, "how long to run, at least, before the kill")
	flag.DurationVar(&t.cycle, "cycle", 0, "the time between two flushes (default: measure it)")
	flag.DurationVar(&t.down, "down", 2*time.Second, "how long the store stays down")
	flag.DurationVar(&t.afterwards, "afterwards", 15*time.Second, "how long to run after the start")
	flag.BoolVar(&t.twice, "twice", false, "kill it again halfway through its replay, and time the start after that")
	flag.StringVar(&t.profile, "profile", "", "a file for a CPU profile of the store's first seconds")
	flag.IntVar(&t.profileSeconds, "profile-seconds", 2, "the length of that profile")
	flag.BoolVar(&t.verbose, "course", false, "also print each tenth of a second after the start")
	flag.Parse()
	if err := run(&t, o); err != nil {
		fmt.Println("FAILED:", err)
		os.Exit(1)
	}
}

func run(t *trial, o load.Options) error {
	ctx, endLoad := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer endLoad()
	if err := t.store.takeOver(ctx); err != nil {
		return err
	}
	defer t.store.kill()
	t.answers = make(answers, o.Duration/slot)
	played := make(chan error, 1)
	o.Hooks.Attempt = t.answers.record
	o.Hooks.Start = func() (time.Time, error) {
		err := t.store.awaitWarmLog(ctx)
		return time.Now(), err
	}
	o.Hooks.Began = func(began time.Time) {
		t.began = began
		go func() {
			played <- t.play(ctx)
			endLoad()
		}()
	}
	report, err := load.Run(ctx, o)
	if t.began.IsZero() {
		return err
	}
	endLoad()
	if err := errors.Join(err, <-played); err != nil {
		return err
	}
	t.print(report)
	return nil
}
