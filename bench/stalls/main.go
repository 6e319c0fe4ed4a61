// Stalls measures what a store that stalls now and then costs the writes of a running demo. It offers one load
// throughout, half from pools of ordinary clients and half from deep pipelines, and checks every answer.
// For one phase all is calm, and for the next the first store of the leader's site is stopped
// for a moment in each second. It prints each phase's latencies over the network's floor.
//
//	holdout demo --dir demo &
//	holdout store add chi --count 14 --dir demo      # for 16 stores at the leader's site
//	go run ./bench/stalls -holdout ./holdout -dir demo
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"holdout/internal/lab/demo"
	"holdout/internal/lab/load"
	"holdout/internal/lab/topology"
)

// warmup is long enough for the load to have begun repeating old ids, which only a store can answer.
const warmup = 11 * time.Second

var (
	binary      = flag.String("holdout", "./holdout", "the binary that runs the demo")
	dir         = flag.String("dir", "holdout-demo", "the demo's folder")
	stall       = flag.Duration("stall", 100*time.Millisecond, "how long the store is stopped in each second")
	phaseLength = flag.Duration("phase", 10*time.Second, "the length of each phase, in whole seconds")
)

type phase struct {
	name   string
	stalls bool

	writes [2]latencies // of ordinary clients, and of pipelines
}

type latencies struct {
	mu        sync.Mutex
	overFloor *hdrhistogram.Histogram // in microseconds
}

func main() {
	o := load.DefaultOptions()
	o.Day, o.Warmup = 0, warmup
	flag.IntVar(&o.Accounts, "accounts", 500_000, "number of accounts, for each kind of client")
	flag.Float64Var(&o.WriteRate, "writes", 15_000, "writes a second, for each kind of client")
	flag.Float64Var(&o.ReadRate, "reads", 0, "reads a second, for each kind of client")
	flag.Parse()
	phases := []*phase{{name: "calm"}, {name: "stalls", stalls: true}}
	if err := run(o, phases); err != nil {
		fmt.Println("FAILED:", err)
		os.Exit(1)
	}
}

func run(o load.Options, phases []*phase) error {
	manifest, err := demo.ReadManifest(*dir)
	if err != nil {
		return err
	}
	floor, err := floorOfDemo()
	if err != nil {
		return err
	}
	store := slices.IndexFunc(manifest.Processes, func(p demo.ProcessInfo) bool { return string(p.Name) == floor.Leader+"/store-0" })
	if store < 0 {
		return fmt.Errorf("the demo has no %s/store-0", floor.Leader)
	}
	for _, entry := range topology.Entries() {
		o.Gateways = append(o.Gateways, load.Gateway{Entry: entry, Address: manifest.Gateways[entry]})
	}
	o.Duration = time.Duration(len(phases)) * *phaseLength

	var opening, running sync.WaitGroup
	var failures [2]error
	opening.Add(len(failures))
	start := sync.OnceValue(func() time.Time {
		opening.Wait()
		return time.Now().Add(time.Second)
	})
	for kind, prefix := range []string{"pool:", "pipe:"} {
		o, opened := o, sync.OnceFunc(opening.Done)
		o.Prefix, o.Pipeline = prefix, kind == 1
		for _, p := range phases {
			p.writes[kind].overFloor = hdrhistogram.New(1, time.Hour.Microseconds(), 3)
		}
		o.Hooks.Start = func() (time.Time, error) {
			opened()
			return start(), nil
		}
		o.Hooks.Attempt = func(r *load.Request) {
			if n := int((r.Due - warmup) / *phaseLength); r.Due >= warmup && n < len(phases) && r.Kind.Writes() && r.Outcome < load.Unavailable {
				phases[n].writes[kind].record(r.Done - r.Due - time.Duration(floor.Writes[r.Entry]*float64(time.Millisecond)))
			}
		}
		running.Go(func() {
			defer opened() // if it fails before that
			failures[kind] = offer(o)
		})
	}
	play(start().Add(warmup), phases, manifest.Processes[store].PID)
	running.Wait()

	fmt.Println("phase: p50 p90 p99 p99.9 of a write in ms over the floor, for ordinary clients | for pipelines")
	for _, p := range phases {
		fmt.Printf("%s: %v | %v\n", p.name, &p.writes[0], &p.writes[1])
	}
	return errors.Join(failures[:]...)
}

func offer(o load.Options) error {
	report, err := load.Run(context.Background(), o)
	if err == nil && !report.Passed {
		return errors.New("an answer or a balance was wrong, or could not be checked")
	}
	return err
}

func (l *latencies) record(overFloor time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.overFloor.RecordValue(max(overFloor, 0).Microseconds())
}

func (l *latencies) String() string {
	at := func(percentile float64) float64 { return float64(l.overFloor.ValueAtPercentile(percentile)) / 1000 }
	return fmt.Sprintf("%.1f %.1f %.1f %.0f", at(50), at(90), at(99), at(99.9))
}

// floorOfDemo fails unless the best site leads, since the floor is that site's.
func floorOfDemo() (*load.Floor, error) {
	var status struct {
		Leader        string
		Voters, Panel []string
	}
	output, _ := exec.Command(*binary, "status", "--dir", *dir, "--json").Output() // it fails whenever a site is down
	if err := json.Unmarshal(output, &status); err != nil {
		return nil, fmt.Errorf("reading the status: %w", err)
	}
	floor := load.FloorOf(status.Voters, status.Panel, topology.Entries(), topology.RoundTrip)
	if floor == nil || floor.Leader != status.Leader {
		return nil, fmt.Errorf("%q leads, which is not the best of %v; wait for the lead to settle", status.Leader, status.Voters)
	}
	return floor, nil
}

// play stops the store in the middle of each second, so that no stall reaches into the next phase.
func play(start time.Time, phases []*phase, pid int) {
	for _, p := range phases {
		for end := start.Add(*phaseLength); start.Before(end); start = start.Add(time.Second) {
			if p.stalls {
				time.Sleep(time.Until(start.Add(300 * time.Millisecond)))
				syscall.Kill(pid, syscall.SIGSTOP)
				time.Sleep(*stall)
				syscall.Kill(pid, syscall.SIGCONT)
			}
		}
	}
}
