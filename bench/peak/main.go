// Peak takes a fresh demo from five sites to one and back, under the peak load from clients that
// send again after a timeout, and then kills the leader's site once more. The sites stay away until the log
// has been trimmed, so every store that returns needs a whole copy. It needs Linux, and about 32 cores and 64 GiB.
//
//	go build ./cmd/holdout && go run ./bench/peak -holdout ./holdout
//
// For each phase it prints how many writes waited over 2 s, and what the processes cost. It fails if an answer
// or a balance is wrong, a gateway goes 10 s without a write, or the sites do not all take a copy and vote again.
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
	var c cluster
	var s scenario
	o := load.DefaultOptions()
	o.Pipeline, o.Multiplex, o.Day, o.Warmup = true, true, 0, warmup
	flag.StringVar(&c.binary, "holdout", "./holdout", "the binary that runs the demo and its servers, of any release from 1.1.0 on")
	flag.IntVar(&c.basePort, "base-port", 7000, "the first of the demo's ports")
	flag.StringVar(&c.logSize, "log-size", "256MiB", "how much log a site keeps; less than is written while one site is alone")
	flag.IntVar(&o.Accounts, "accounts", 40_000_000, "number of accounts")
	flag.Float64Var(&o.WriteRate, "writes", 150_000, "writes a second")
	flag.Float64Var(&o.ReadRate, "reads", 600_000, "reads a second")
	flag.IntVar(&o.Connections, "connections", 36, "connections in all")
	flag.DurationVar(&o.Timeout, "timeout", o.Timeout, "how long a client waits before it sends again")
	flag.DurationVar(&s.calm, "calm", 20*time.Second, "how long to run before the first loss")
	flag.DurationVar(&s.lossGap, "loss-gap", 8*time.Second, "the time between two losses")
	flag.DurationVar(&s.alone, "alone", 20*time.Second, "how long the last site is alone")
	flag.DurationVar(&s.returnGap, "return-gap", 0, "the time between two returns")
	flag.DurationVar(&s.returnLimit, "return-limit", 150*time.Second, "how long to wait for all five sites to vote again")
	flag.DurationVar(&s.afterwards, "afterwards", 20*time.Second, "how long to run after the final loss")
	flag.BoolVar(&s.empty, "empty", false, "delete the stores' folders of each site that is lost")
	slice := flag.Duration("slice", time.Hour, "print a row for each stretch of this length in a phase")
	flag.StringVar(&c.keptLogs, "logs", "", "a new folder in which to keep the servers' logs")
	flag.Parse()
	if err := run(&c, &s, o, *slice); err != nil {
		fmt.Println("FAILED:", err)
		os.Exit(1)
	}
}

func run(c *cluster, s *scenario, o load.Options, slice time.Duration) error {
	ctx, endLoad := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer endLoad()
	defer c.remove()
	var err error
	if o.Gateways, err = c.create(); err != nil {
		return err
	}
	o.Duration = s.longest()
	answers := newAnswers(o.Entries(), o.Warmup+o.Duration)
	played := make(chan error, 1)
	o.Hooks.Attempt = answers.record
	o.Hooks.Began = func(began time.Time) {
		s.cluster, s.began = c, began
		go func() {
			played <- s.play(ctx)
			endLoad()
		}()
	}
	report, err := load.Run(ctx, o)
	if s.began.IsZero() {
		return err
	}
	endLoad()
	err = errors.Join(err, <-played)
	printPhases(s.samples, answers, slice)
	return errors.Join(err, printVerdict(report, answers))
}
