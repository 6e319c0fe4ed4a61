// Command etcd makes the same transfers on etcd and on Holdout, over the same
// simulated links, and prints both rates and their ratio. It is a module of its
// own so that the server does not depend on etcd. See docs/comparisons.md.
//
//	go run -C bench/etcd .
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"
	"time"

	"go.etcd.io/etcd/server/v3/etcdmain"
)

type options struct {
	dir              string
	traffics         []traffic
	basePort         int
	accounts         int
	warmup, duration time.Duration
	tunings          tunings
	firstRate        float64
	lastRate         float64
}

func main() {
	if becomeMember() {
		return
	}
	o := options{traffics: traffics, tunings: defaultTunings}
	flag.IntVar(&o.basePort, "base-port", 7000, "the first of 500 ports to use")
	flag.IntVar(&o.accounts, "accounts", 1_000_000, "number of accounts")
	flag.DurationVar(&o.warmup, "warmup", 2*time.Second, "how long each trial runs before measuring")
	flag.DurationVar(&o.duration, "duration", 10*time.Second, "how long each trial measures")
	flag.Var(&o.tunings, "etcd", "the `BATCHxCLIENTS,...` to try: transfers in a request, and under way at each entry point")
	flag.Float64Var(&o.firstRate, "from", 100_000, "the first rate to offer Holdout; each next is a quarter higher")
	flag.Float64Var(&o.lastRate, "to", 1_000_000, "offer Holdout no more than this")
	flag.Func("only", "run one `traffic`: even or hot", o.keepTraffic)
	flag.Parse()

	debug.SetGCPercent(gcPercent)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if err := compare(ctx, o); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func (o *options) keepTraffic(name string) error {
	for _, t := range traffics {
		if t.name == name {
			o.traffics = []traffic{t}
			return nil
		}
	}
	return errors.New("there is no such traffic")
}

// becomeMember runs etcd's own main function, if this process was started to.
func becomeMember() bool {
	if len(os.Args) < 2 || os.Args[1] != memberVerb {
		return false
	}
	os.Args = os.Args[1:]
	etcdmain.Main(os.Args)
	return true
}

func compare(ctx context.Context, o options) (err error) {
	if o.dir, err = os.MkdirTemp("", "holdout-etcd."); err != nil {
		return err
	}
	defer os.RemoveAll(o.dir)
	binary, err := buildHoldout(ctx, o.dir)
	if err != nil {
		return err
	}
	var results []comparison
	for _, t := range o.traffics {
		c := comparison{traffic: t}
		if c.etcd, err = tryEtcd(ctx, o, t); err != nil {
			return fmt.Errorf("etcd, %s: %w", t.name, err)
		}
		if c.holdout, err = tryHoldout(ctx, o, t, binary); err != nil {
			return fmt.Errorf("holdout, %s: %w", t.name, err)
		}
		results = append(results, c)
	}
	printSummary(os.Stdout, results)
	return nil
}
